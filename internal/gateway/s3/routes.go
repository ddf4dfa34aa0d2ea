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
	name      string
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
	reader, writer := requireRight(model.RightRead), requireRight(model.RightWrite)
	owner := requireRight(model.RightOwner)
	// Clients probe a bucket and resume their uploads whichever right they hold.
	const anyRight = model.RightRead | model.RightWrite
	lister := requireListRight(model.RightRead, policy.ListBucket)
	version := []string{"versionId"}
	listing := func(names ...string) []string { return append(names, "prefix", "delimiter", "encoding-type") }

	table := operationTable{
		{serviceLevel, get, ""}: {name: "ListBuckets", authorize: requireSignature, serve: (*Handler).listBuckets,
			parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},

		{bucketLevel, put, ""}: {name: "CreateBucket", authorize: owner,
			serve: (*Handler).createBucket, createsBucket: true, constraints: bodyConstraints},
		{bucketLevel, del, ""}: {name: "DeleteBucket", authorize: owner, serve: (*Handler).deleteBucket},
		{bucketLevel, head, ""}: {name: "HeadBucket", authorize: requireMembership(policy.ListBucket),
			serve: (*Handler).headBucket},
		{bucketLevel, post, ""}: {name: "PostObject", authorize: refuseSignature, serve: (*Handler).postObject,
			constraints: writeConstraints},
		{bucketLevel, get, ""}: {name: "ListObjects", authorize: lister, serve: (*Handler).listObjectsV1,
			parameters: listing("max-keys", "marker")},
		{bucketLevel, get, "list-type"}: {name: "ListObjectsV2", authorize: lister, serve: (*Handler).listObjectsV2,
			parameters: listing("max-keys", "continuation-token", "start-after", "fetch-owner")},
		{bucketLevel, get, "versions"}: {name: "ListObjectVersions",
			authorize: requireListRight(model.RightRead, policy.NoAction),
			serve:     (*Handler).listVersions, parameters: listing("max-keys", "key-marker", "version-id-marker")},
		{bucketLevel, get, "uploads"}: {name: "ListMultipartUploads",
			authorize: requireListRight(anyRight, policy.NoAction),
			serve:     (*Handler).listUploads, parameters: listing("max-uploads", "key-marker", "upload-id-marker")},
		{bucketLevel, post, "delete"}: {name: "DeleteObjects", authorize: requireDeleteRight,
			serve: (*Handler).deleteObjects, constraints: bodyConstraints},

		{bucketLevel, get, "location"}: {name: "GetBucketLocation",
			authorize: requireMembership(policy.GetBucketLocation),
			serve:     (*Handler).getLocation},
		{bucketLevel, get, "versioning"}: {name: "GetBucketVersioning", authorize: requireMembership(policy.NoAction),
			serve: (*Handler).getVersioning},
		{bucketLevel, put, "versioning"}: {name: "PutBucketVersioning", authorize: owner,
			serve: (*Handler).putVersioning, constraints: bodyConstraints},
		{bucketLevel, get, "acl"}: {name: "GetBucketAcl", authorize: owner, serve: (*Handler).getBucketACL},
		{bucketLevel, put, "acl"}: {name: "PutBucketAcl", authorize: owner, serve: (*Handler).putBucketACL,
			constraints: bodyConstraints},
		{bucketLevel, get, "policy"}: {name: "GetBucketPolicy", authorize: owner,
			serve: getDocument(model.DocumentPolicy, apierror.NoSuchBucketPolicy)},
		{bucketLevel, put, "policy"}: {name: "PutBucketPolicy", authorize: owner, serve: (*Handler).putPolicy,
			constraints: bodyConstraints},
		{bucketLevel, del, "policy"}: {name: "DeleteBucketPolicy", authorize: owner,
			serve: deleteDocument(model.DocumentPolicy)},
		{bucketLevel, get, "cors"}: {name: "GetBucketCors", authorize: owner,
			serve: getDocument(model.DocumentCORS, apierror.NoSuchCORSConfiguration)},
		{bucketLevel, put, "cors"}: {name: "PutBucketCors", authorize: owner, serve: (*Handler).putCORS,
			constraints: bodyConstraints},
		{bucketLevel, del, "cors"}: {name: "DeleteBucketCors", authorize: owner,
			serve: deleteDocument(model.DocumentCORS)},
		{bucketLevel, get, "lifecycle"}: {name: "GetBucketLifecycle", authorize: owner,
			serve: (*Handler).getLifecycle},
		{bucketLevel, put, "lifecycle"}: {name: "PutBucketLifecycle", authorize: owner,
			serve: (*Handler).putLifecycle, constraints: bodyConstraints},
		{bucketLevel, del, "lifecycle"}: {name: "DeleteBucketLifecycle", authorize: owner,
			serve: deleteDocument(model.DocumentLifecycle)},
		{bucketLevel, get, "tagging"}: {name: "GetBucketTagging", authorize: owner,
			serve: getDocument(model.DocumentTags, apierror.NoSuchTagSet)},
		{bucketLevel, put, "tagging"}: {name: "PutBucketTagging", authorize: owner,
			serve: (*Handler).putBucketTags, constraints: bodyConstraints},
		{bucketLevel, del, "tagging"}: {name: "DeleteBucketTagging", authorize: owner,
			serve: deleteDocument(model.DocumentTags)},

		{bucketLevel, get, "encryption"}: {name: "GetBucketEncryption", authorize: requireMembership(policy.NoAction),
			serve: (*Handler).getBucketEncryption},
		{bucketLevel, put, "encryption"}: {name: "PutBucketEncryption", authorize: owner,
			serve: (*Handler).putBucketEncryption, constraints: bodyConstraints},
		{bucketLevel, del, "encryption"}: {name: "DeleteBucketEncryption", authorize: owner,
			serve: (*Handler).deleteBucketEncryption},
		{bucketLevel, get, "policyStatus"}: {name: "GetBucketPolicyStatus", authorize: owner,
			serve: (*Handler).getPolicyStatus},
		{bucketLevel, get, "publicAccessBlock"}: {name: "GetPublicAccessBlock", authorize: owner,
			serve: getDocument(model.DocumentPublicAccessBlock, apierror.NoSuchPublicAccessBlock)},
		{bucketLevel, put, "publicAccessBlock"}: {name: "PutPublicAccessBlock", authorize: owner,
			serve: (*Handler).putPublicAccessBlock, constraints: bodyConstraints},
		{bucketLevel, del, "publicAccessBlock"}: {name: "DeletePublicAccessBlock", authorize: owner,
			serve: deleteDocument(model.DocumentPublicAccessBlock)},
		{bucketLevel, get, "ownershipControls"}: {name: "GetBucketOwnershipControls", authorize: owner,
			serve: (*Handler).getOwnership},
		{bucketLevel, put, "ownershipControls"}: {name: "PutBucketOwnershipControls", authorize: owner,
			serve: (*Handler).putOwnership, constraints: bodyConstraints},
		{bucketLevel, del, "ownershipControls"}: {name: "DeleteBucketOwnershipControls", authorize: owner,
			serve: deleteDocument(model.DocumentOwnership)},

		{objectLevel, get, ""}: {name: "GetObject", authorize: requireReadableObject,
			serve: (*Handler).getObject, readsObject: true, constraints: readConstraints},
		{objectLevel, head, ""}: {name: "HeadObject", authorize: requireReadableObject,
			serve: (*Handler).getObject, readsObject: true, constraints: readConstraints},
		{objectLevel, put, ""}: {name: "PutObject", authorize: writer, serve: (*Handler).putObject,
			constraints:     uploadConstraints,
			copyConstraints: writeConstraints | constraintCopySource | constraintChecksumAlgorithm},
		{objectLevel, del, ""}: {name: "DeleteObject", authorize: requireDeleteRight,
			serve: (*Handler).deleteObject, parameters: version, constraints: constraintIfMatch},

		{objectLevel, get, "attributes"}: {name: "GetObjectAttributes", authorize: reader,
			serve: (*Handler).getObjectAttributes, parameters: version, readsObject: true,
			constraints: readConstraints},
		{objectLevel, get, "acl"}: {name: "GetObjectAcl", authorize: reader,
			serve: (*Handler).getObjectACL, parameters: version, readsObject: true},
		{objectLevel, put, "acl"}: {name: "PutObjectAcl", authorize: writer,
			serve: (*Handler).putObjectACL, parameters: version, constraints: bodyConstraints},
		{objectLevel, get, "tagging"}: {name: "GetObjectTagging", authorize: reader,
			serve: (*Handler).getObjectTags, parameters: version, readsObject: true},
		{objectLevel, put, "tagging"}: {name: "PutObjectTagging", authorize: requireTagRight,
			serve: (*Handler).putObjectTags, parameters: version, constraints: bodyConstraints},
		{objectLevel, del, "tagging"}: {name: "DeleteObjectTagging", authorize: requireTagRight,
			serve: (*Handler).deleteObjectTags, parameters: version},

		{objectLevel, post, "uploads"}: {name: "CreateMultipartUpload", authorize: writer,
			serve:       (*Handler).createUpload,
			constraints: writeConstraints | constraintChecksumAlgorithm | constraintChecksumType},
		{objectLevel, put, "uploadId"}: {name: "UploadPart", authorize: writer,
			serve: (*Handler).uploadPart, parameters: []string{"partNumber"},
			constraints:     bodyConstraints | constraintChecksumType,
			copyConstraints: constraintCopySource | constraintCopyRange},
		{objectLevel, post, "uploadId"}: {name: "CompleteMultipartUpload", authorize: writer,
			serve: (*Handler).completeUpload, constraints: uploadConstraints | constraintObjectSize},
		{objectLevel, del, "uploadId"}: {name: "AbortMultipartUpload", authorize: writer,
			serve: (*Handler).abortUpload},
		{objectLevel, get, "uploadId"}: {name: "ListParts", authorize: requireRight(anyRight),
			serve: (*Handler).listParts, parameters: []string{"max-parts", "part-number-marker", "encoding-type"}},
	}
	for selector, entry := range table {
		entry.subresource = selector.subresource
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
	if r.isQueryAPICall() {
		return nil, apierror.Unsupported("the IAM or STS API")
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
