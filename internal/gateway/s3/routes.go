package s3

import (
	"net/http"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
)

// level is the kind of resource that a URL names.
type level uint8

const (
	serviceLevel level = iota
	bucketLevel
	objectLevel
)

// route selects an operation. subresource is a query parameter, or empty.
type route struct {
	level       level
	method      string
	subresource string
}

type step func(*Handler, *request) error

type operation struct {
	name string
	// action is what the caller must be allowed. laterFacts are those of its access that the header does not tell.
	// serve authorizes it again once it knows them.
	action     policy.Action
	laterFacts policy.Facts
	// authorize, unless nil, replaces the authorization of action.
	authorize step
	serve     step
	// subresource equals that of the operation's route.
	subresource string
	// parameters are the query parameters that the operation takes besides its subresource.
	parameters []string
	// constraints are those that serve applies. copyConstraints replaces them if the request names a copy source.
	constraints, copyConstraints constraintSet
	// readsObject includes the object in the request's lookup.
	readsObject   bool
	createsBucket bool
}

type operationTable map[route]*operation

func newOperationTable() operationTable {
	const get, head = http.MethodGet, http.MethodHead
	const put, post, del = http.MethodPut, http.MethodPost, http.MethodDelete
	// CreateMultipartUpload has authorized the attributes of an upload.
	const uploadFacts = policy.NewHeaders | policy.NewTags
	version := []string{"versionId"}
	listing := func(names ...string) []string { return append(names, "prefix", "delimiter", "encoding-type") }

	table := operationTable{
		{serviceLevel, get, ""}: {name: "ListBuckets", action: policy.ListAllMyBuckets, serve: (*Handler).listBuckets,
			parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},

		{bucketLevel, put, ""}: {name: "CreateBucket", action: policy.CreateBucket, serve: (*Handler).createBucket,
			createsBucket: true, constraints: bodyConstraints},
		{bucketLevel, del, ""}:  {name: "DeleteBucket", action: policy.DeleteBucket, serve: (*Handler).deleteBucket},
		{bucketLevel, head, ""}: {name: "HeadBucket", action: policy.HeadBucket, serve: (*Handler).headBucket},
		{bucketLevel, post, ""}: {name: "PostObject", action: policy.PutObject, authorize: refuseSignature,
			serve: (*Handler).postObject, constraints: writeConstraints},
		{bucketLevel, get, ""}: {name: "ListObjects", action: policy.ListBucket, serve: (*Handler).listObjectsV1,
			parameters: listing("max-keys", "marker")},
		{bucketLevel, get, "list-type"}: {name: "ListObjectsV2", action: policy.ListBucket,
			serve:      (*Handler).listObjectsV2,
			parameters: listing("max-keys", "continuation-token", "start-after", "fetch-owner")},
		{bucketLevel, get, "versions"}: {name: "ListObjectVersions", action: policy.ListBucketVersions,
			serve: (*Handler).listVersions, parameters: listing("max-keys", "key-marker", "version-id-marker")},
		{bucketLevel, get, "uploads"}: {name: "ListMultipartUploads", action: policy.ListBucketMultipartUploads,
			serve: (*Handler).listUploads, parameters: listing("max-uploads", "key-marker", "upload-id-marker")},
		{bucketLevel, post, "delete"}: {name: "DeleteObjects", action: policy.DeleteObject,
			laterFacts: policy.ObjectKey, authorize: authorizeDeleteObjects, serve: (*Handler).deleteObjects,
			constraints: bodyConstraints},

		{bucketLevel, get, "location"}: {name: "GetBucketLocation", action: policy.GetBucketLocation,
			serve: (*Handler).getLocation},
		{bucketLevel, get, "versioning"}: {name: "GetBucketVersioning", action: policy.GetBucketVersioning,
			serve: (*Handler).getVersioning},
		{bucketLevel, put, "versioning"}: {name: "PutBucketVersioning", action: policy.PutBucketVersioning,
			serve: (*Handler).putVersioning, constraints: bodyConstraints},
		{bucketLevel, get, "acl"}: {name: "GetBucketAcl", action: policy.GetBucketACL, serve: (*Handler).getBucketACL},
		{bucketLevel, put, "acl"}: {name: "PutBucketAcl", action: policy.PutBucketACL, laterFacts: policy.NewHeaders,
			serve: (*Handler).putBucketACL, constraints: bodyConstraints},
		{bucketLevel, get, "policy"}: {name: "GetBucketPolicy", action: policy.GetBucketPolicy,
			serve: getDocument(model.DocumentPolicy, apierror.NoSuchBucketPolicy)},
		{bucketLevel, put, "policy"}: {name: "PutBucketPolicy", action: policy.PutBucketPolicy,
			serve: (*Handler).putPolicy, constraints: bodyConstraints},
		{bucketLevel, del, "policy"}: {name: "DeleteBucketPolicy", action: policy.DeleteBucketPolicy,
			serve: deleteDocument(model.DocumentPolicy)},
		{bucketLevel, get, "cors"}: {name: "GetBucketCors", action: policy.GetBucketCORS,
			serve: getDocument(model.DocumentCORS, apierror.NoSuchCORSConfiguration)},
		{bucketLevel, put, "cors"}: {name: "PutBucketCors", action: policy.PutBucketCORS, serve: (*Handler).putCORS,
			constraints: bodyConstraints},
		{bucketLevel, del, "cors"}: {name: "DeleteBucketCors", action: policy.PutBucketCORS,
			serve: deleteDocument(model.DocumentCORS)},
		{bucketLevel, get, "lifecycle"}: {name: "GetBucketLifecycle", action: policy.GetLifecycleConfiguration,
			serve: (*Handler).getLifecycle},
		{bucketLevel, put, "lifecycle"}: {name: "PutBucketLifecycle", action: policy.PutLifecycleConfiguration,
			serve: (*Handler).putLifecycle, constraints: bodyConstraints},
		{bucketLevel, del, "lifecycle"}: {name: "DeleteBucketLifecycle", action: policy.PutLifecycleConfiguration,
			serve: deleteDocument(model.DocumentLifecycle)},
		{bucketLevel, get, "notification"}: {name: "GetBucketNotificationConfiguration",
			action: policy.GetBucketNotification, serve: (*Handler).getNotifications},
		{bucketLevel, put, "notification"}: {name: "PutBucketNotificationConfiguration",
			action: policy.PutBucketNotification, serve: (*Handler).putNotifications, constraints: bodyConstraints},
		{bucketLevel, get, "tagging"}: {name: "GetBucketTagging", action: policy.GetBucketTagging,
			serve: getDocument(model.DocumentTags, apierror.NoSuchTagSet)},
		{bucketLevel, put, "tagging"}: {name: "PutBucketTagging", action: policy.PutBucketTagging,
			serve: (*Handler).putBucketTags, constraints: bodyConstraints},
		{bucketLevel, del, "tagging"}: {name: "DeleteBucketTagging", action: policy.PutBucketTagging,
			serve: deleteDocument(model.DocumentTags)},

		{bucketLevel, get, "encryption"}: {name: "GetBucketEncryption", action: policy.GetEncryptionConfiguration,
			serve: (*Handler).getBucketEncryption},
		{bucketLevel, put, "encryption"}: {name: "PutBucketEncryption", action: policy.PutEncryptionConfiguration,
			serve: (*Handler).putBucketEncryption, constraints: bodyConstraints},
		{bucketLevel, del, "encryption"}: {name: "DeleteBucketEncryption", action: policy.PutEncryptionConfiguration,
			serve: (*Handler).deleteBucketEncryption},
		{bucketLevel, get, "policyStatus"}: {name: "GetBucketPolicyStatus", action: policy.GetBucketPolicyStatus,
			serve: (*Handler).getPolicyStatus},
		{bucketLevel, get, "publicAccessBlock"}: {name: "GetPublicAccessBlock",
			action: policy.GetBucketPublicAccessBlock,
			serve:  getDocument(model.DocumentPublicAccessBlock, apierror.NoSuchPublicAccessBlock)},
		{bucketLevel, put, "publicAccessBlock"}: {name: "PutPublicAccessBlock",
			action: policy.PutBucketPublicAccessBlock, serve: (*Handler).putPublicAccessBlock,
			constraints: bodyConstraints},
		{bucketLevel, del, "publicAccessBlock"}: {name: "DeletePublicAccessBlock",
			action: policy.PutBucketPublicAccessBlock, serve: deleteDocument(model.DocumentPublicAccessBlock)},
		{bucketLevel, get, "ownershipControls"}: {name: "GetBucketOwnershipControls",
			action: policy.GetBucketOwnershipControls, serve: (*Handler).getOwnership},
		{bucketLevel, put, "ownershipControls"}: {name: "PutBucketOwnershipControls",
			action: policy.PutBucketOwnershipControls, serve: (*Handler).putOwnership, constraints: bodyConstraints},
		{bucketLevel, del, "ownershipControls"}: {name: "DeleteBucketOwnershipControls",
			action: policy.PutBucketOwnershipControls, serve: deleteDocument(model.DocumentOwnership)},
		{bucketLevel, get, "object-lock"}: {name: "GetObjectLockConfiguration",
			action: policy.GetBucketObjectLockConfiguration, serve: (*Handler).getBucketLock},
		{bucketLevel, put, "object-lock"}: {name: "PutObjectLockConfiguration",
			action: policy.PutBucketObjectLockConfiguration, serve: (*Handler).putBucketLock,
			constraints: bodyConstraints},
		{bucketLevel, get, "inventory"}: {name: "GetBucketInventoryConfiguration",
			action: policy.GetInventoryConfiguration, serve: (*Handler).getInventory,
			parameters: []string{"id", "continuation-token"}},
		{bucketLevel, put, "inventory"}: {name: "PutBucketInventoryConfiguration",
			action: policy.PutInventoryConfiguration, serve: (*Handler).putInventory, parameters: []string{"id"},
			constraints: bodyConstraints},
		{bucketLevel, del, "inventory"}: {name: "DeleteBucketInventoryConfiguration",
			action: policy.PutInventoryConfiguration, serve: (*Handler).deleteInventory, parameters: []string{"id"}},

		{objectLevel, get, ""}: {name: "GetObject", action: policy.GetObject, authorize: authorizeDownload,
			serve: (*Handler).getObject, readsObject: true, constraints: readConstraints},
		{objectLevel, head, ""}: {name: "HeadObject", action: policy.GetObject, authorize: authorizeDownload,
			serve: (*Handler).getObject, readsObject: true, constraints: readConstraints},
		{objectLevel, put, ""}: {name: "PutObject", action: policy.PutObject, laterFacts: policy.NewTags,
			serve: (*Handler).putObject, constraints: uploadConstraints | constraintLock,
			copyConstraints: writeConstraints | constraintCopySource | constraintChecksumAlgorithm | constraintLock},
		{objectLevel, del, ""}: {name: "DeleteObject", action: policy.DeleteObject, serve: (*Handler).deleteObject,
			parameters: version, constraints: constraintIfMatch},

		{objectLevel, get, "attributes"}: {name: "GetObjectAttributes", action: policy.GetObjectAttributes,
			authorize: authorizeAttributes, serve: (*Handler).getObjectAttributes, parameters: version,
			readsObject: true, constraints: readConstraints},
		{objectLevel, get, "acl"}: {name: "GetObjectAcl", action: policy.GetObjectACL, serve: (*Handler).getObjectACL,
			parameters: version, readsObject: true},
		{objectLevel, put, "acl"}: {name: "PutObjectAcl", action: policy.PutObjectACL,
			laterFacts: policy.NewHeaders | policy.ExistingTags, serve: (*Handler).putObjectACL, parameters: version,
			constraints: bodyConstraints},
		{objectLevel, get, "tagging"}: {name: "GetObjectTagging", action: policy.GetObjectTagging,
			serve: (*Handler).getObjectTags, parameters: version, readsObject: true},
		{objectLevel, put, "tagging"}: {name: "PutObjectTagging", action: policy.PutObjectTagging,
			laterFacts: policy.NewTags | policy.ExistingTags, serve: (*Handler).putObjectTags, parameters: version,
			constraints: bodyConstraints},
		{objectLevel, del, "tagging"}: {name: "DeleteObjectTagging", action: policy.DeleteObjectTagging,
			laterFacts: policy.ExistingTags, serve: (*Handler).deleteObjectTags, parameters: version},
		{objectLevel, get, "retention"}: {name: "GetObjectRetention", action: policy.GetObjectRetention,
			serve: (*Handler).getObjectRetention, parameters: version, readsObject: true},
		{objectLevel, put, "retention"}: {name: "PutObjectRetention", action: policy.PutObjectRetention,
			laterFacts: policy.NewHeaders, serve: (*Handler).putObjectRetention, parameters: version,
			constraints: bodyConstraints},
		{objectLevel, get, "legal-hold"}: {name: "GetObjectLegalHold", action: policy.GetObjectLegalHold,
			serve: (*Handler).getObjectLegalHold, parameters: version, readsObject: true},
		{objectLevel, put, "legal-hold"}: {name: "PutObjectLegalHold", action: policy.PutObjectLegalHold,
			laterFacts: policy.NewHeaders, serve: (*Handler).putObjectLegalHold, parameters: version,
			constraints: bodyConstraints},

		{objectLevel, post, "uploads"}: {name: "CreateMultipartUpload", action: policy.PutObject,
			laterFacts: policy.NewTags, serve: (*Handler).createUpload,
			constraints: writeConstraints | constraintChecksumAlgorithm | constraintChecksumType | constraintLock},
		{objectLevel, put, "uploadId"}: {name: "UploadPart", action: policy.PutObject, laterFacts: uploadFacts,
			serve: (*Handler).uploadPart, parameters: []string{"partNumber"},
			constraints:     bodyConstraints | constraintChecksumType,
			copyConstraints: constraintCopySource | constraintCopyRange},
		{objectLevel, post, "uploadId"}: {name: "CompleteMultipartUpload", action: policy.PutObject,
			laterFacts: uploadFacts, serve: (*Handler).completeUpload,
			constraints: uploadConstraints | constraintObjectSize},
		{objectLevel, del, "uploadId"}: {name: "AbortMultipartUpload", action: policy.AbortMultipartUpload,
			serve: (*Handler).abortUpload},
		{objectLevel, get, "uploadId"}: {name: "ListParts", action: policy.ListMultipartUploadParts,
			serve: (*Handler).listParts, parameters: []string{"max-parts", "part-number-marker", "encoding-type"}},
	}
	for selector, entry := range table {
		entry.subresource = selector.subresource
		if entry.authorize == nil {
			entry.authorize = authorizeRoute
		}
	}
	return table
}

// findOperation never falls through: a query parameter that the operation does not take is
// refused, so that PUT ?retention, or a subresource that S3 adds later, overwrites no object.
// A download may carry unknown parameters, which applications add to bypass caches. Any other read
// may carry those with a value, such as Version=2006-03-01, since a subresource has none.
func (t operationTable) findOperation(r *request) (*operation, error) {
	selected := route{level: objectLevel, method: r.Method}
	if r.bucketName == "" {
		selected.level = serviceLevel
	} else if r.key == "" {
		selected.level = bucketLevel
	}
	for _, parameter := range r.query {
		if candidate := (route{selected.level, r.Method, parameter.Name}); parameter.Name != "" && t[candidate] != nil {
			selected = candidate
			break
		}
	}
	found := t[selected]
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	isDownload := found != nil && found.readsObject && selected.subresource == ""
	for _, parameter := range r.query {
		switch name := parameter.Name; {
		case name == selected.subresource, isProtocolParameter(name):
		case classifyParameter(name, parameter.Value) != 0: // checkConstraints decides.
		case isDownload && !isObjectSubresource(name):
		case isRead && parameter.Value != "" && !isObjectSubresource(name) && !isSelectionParameter(name):
		case found == nil || !slices.Contains(found.parameters, name):
			return nil, apierror.Unsupported("%.16s with the query parameter %.64q", r.Method, name)
		}
	}
	if found == nil {
		return nil, model.Errorf(model.CodeMethodNotAllowed,
			"the method %.16s is not allowed on this resource", r.Method)
	}
	return found, nil
}

// isProtocolParameter reports whether a query parameter belongs to a presigned URL or to an SDK.
func isProtocolParameter(name string) bool {
	switch name {
	case "", "AWSAccessKeyId", "Signature", "Expires":
		return true
	}
	return hasPrefixFold(name, "x-") || isUploadHeader(name)
}

// isSelectionParameter reports whether a parameter asks this or another store to narrow a listing. A client that
// got the whole listing instead might delete all of it.
func isSelectionParameter(name string) bool {
	switch strings.ToLower(name) {
	case "prefix", "delimiter", "marker", "key-marker", "start-after", "continuation-token", "end_marker",
		"suffix", "filter", "search", "query", "tags", "events":
		return true
	}
	return false
}

func isObjectSubresource(name string) bool {
	switch name {
	case "acl", "attributes", "encryption", "legal-hold", "restore",
		"retention", "select", "tagging", "torrent", "uploadId", "uploads":
		return true
	}
	return strings.HasPrefix(name, "annotation")
}
