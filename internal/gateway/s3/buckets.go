package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/cors"
	"photostore/internal/gateway/s3/lifecycle"
	"photostore/internal/gateway/s3/xmldoc"
)

const (
	// region is reported for every bucket. Signatures for any region are accepted.
	region             = "us-east-1"
	maxBucketListCount = 10000

	transitionSizeHeader = "X-Amz-Transition-Default-Minimum-Object-Size"
)

// ValidateBucketName applies the naming rules of S3.
func ValidateBucketName(name string) error {
	isValid := len(name) >= 3 && len(name) <= maxBucketNameSize
	for label := range strings.SplitSeq(name, ".") {
		isValid = isValid && label != "" && label[0] != '-' && label[len(label)-1] != '-' &&
			!strings.ContainsFunc(label, func(c rune) bool {
				return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-'
			})
	}
	if isValid && strings.Count(name, ".") == 3 {
		_, err := netip.ParseAddr(name)
		isValid = err != nil
	}
	if !isValid {
		return model.Errorf(apierror.InvalidBucketName,
			"the bucket name %.64q must be a DNS name of 3 to %d lower-case letters, digits, hyphens and dots, "+
				"and not an IP address", name, maxBucketNameSize)
	}
	return nil
}

func (h *Handler) listBuckets(r *request) error {
	limit, err := parseCount("max-buckets", r.query.GetValue("max-buckets"), maxBucketListCount, maxBucketListCount)
	if err != nil {
		return err
	}
	prefix, lastName := r.query.GetValue("prefix"), r.query.GetValue("continuation-token")
	var buckets []model.Bucket
	if requestedRegion := r.query.GetValue("bucket-region"); requestedRegion == "" || requestedRegion == region {
		if buckets, err = h.queryVisibleBuckets(r, prefix, lastName, limit+1); err != nil {
			return err
		}
	}
	document := xmldoc.NewBuilder("ListAllMyBucketsResult", 0)
	document.AddMarkup("<Owner>" + ownerMarkup + "</Owner><Buckets>")
	isTruncated := len(buckets) > limit
	for _, bucket := range buckets[:min(limit, len(buckets))] {
		lastName = bucket.Name
		document.Open("Bucket")
		document.AddText("Name", bucket.Name)
		document.AddTime("CreationDate", bucket.CreatedAt)
		document.Close("Bucket")
	}
	document.Close("Buckets")
	if isTruncated {
		document.AddText("ContinuationToken", lastName)
	}
	document.AddOptionalText("Prefix", prefix)
	return r.writeDocument(document)
}

// queryVisibleBuckets returns, from one view of the index, the first count buckets that ListBuckets shows. Few requests
// need more than one page, so only those are charged for more.
func (h *Handler) queryVisibleBuckets(r *request, prefix, after string, count int) ([]model.Bucket, error) {
	for limit := min(count, model.MaxListCount); ; limit += max(limit, model.MaxBucketCount) {
		selected := &indexquery.BucketRange{Prefix: prefix, After: after, Limit: limit}
		result, err := h.queryRows(r, indexquery.Query{ListBuckets: true, BucketRange: selected})
		if err != nil {
			return nil, err
		}
		var visible []model.Bucket
		for _, bucket := range result.Buckets {
			if len(visible) < count && bucket.Name > after && strings.HasPrefix(bucket.Name, prefix) &&
				r.isBucketVisible(bucket.Name) {
				visible = append(visible, bucket)
			}
		}
		if len(visible) == count || len(result.Buckets) < limit {
			return visible, nil
		}
	}
}

// bucketConfiguration is the body of CreateBucket.
type bucketConfiguration struct {
	XMLName            xml.Name `xml:"CreateBucketConfiguration"`
	LocationConstraint string
	Tags               tagSet
	Other              *xmldoc.Unsupported `xml:",any"`
}

// buildBucketDocuments returns the settings that CreateBucket asks for.
func (r *request) buildBucketDocuments(configuration *bucketConfiguration) (map[model.DocumentKind][]byte, error) {
	documents := map[model.DocumentKind][]byte{}
	isPublic, err := parseCannedACL(r.getHeader("X-Amz-Acl"))
	if err != nil {
		return nil, err
	}
	if isPublic {
		documents[model.DocumentACL] = []byte(publicRead)
	}
	tags, err := configuration.Tags.listTags(maxBucketTagCount)
	if err != nil {
		return nil, err
	}
	if len(tags) > 0 {
		documents[model.DocumentTags] = buildTagDocument(tags).Finish()
	}
	if ownership := r.getHeader("X-Amz-Object-Ownership"); ownership != "" {
		err = r.addOwnership(documents, ownership)
	}
	return documents, err
}

func (h *Handler) createBucket(r *request) error {
	data, err := h.readDocument(r, maxSettingsSize)
	if err != nil {
		return err
	}
	var configuration bucketConfiguration
	if len(data) > 0 {
		if err := xmldoc.Parse(data, &configuration); err != nil {
			return err
		}
	}
	bucket := &model.Bucket{Name: r.bucketName, Creator: r.accessKey.ID}
	bucket.Documents, err = r.buildBucketDocuments(&configuration)
	if err != nil {
		return err
	}
	if err := h.applyLockHeader(r, bucket); err != nil {
		return err
	}
	if err := r.authorizeNewBucket(bucket); err != nil {
		return err
	}
	// Each repetition follows another request's DeleteBucket.
	for err = errBucketDeleted; errors.Is(err, errBucketDeleted); {
		err = h.commitCommand(r, indexcmd.Command{CreateBucket: bucket})
		if model.CodeOf(err) == model.CodeBucketExists {
			err = h.checkRepeatedCreation(r, bucket, configuration.LocationConstraint)
		}
	}
	if err != nil {
		return err
	}
	r.setHeader("Location", "/"+r.bucketName)
	return r.writeStatus(http.StatusOK)
}

var errBucketDeleted = errors.New("the bucket was deleted during the request")

// checkRepeatedCreation decides the answer to CreateBucket for a bucket that exists.
//
// In us-east-1, S3 answers with 200 and replaces the ACL. Here a bucket never changes by this route,
// so a request for other settings gets the other regions' answer.
func (h *Handler) checkRepeatedCreation(r *request, requested *model.Bucket, location string) error {
	// r.bucket predates the commit, and so misses a bucket that a concurrent request created.
	resolution, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), r.bucketName, "", model.LatestVersion)
	if err != nil {
		return err
	}
	if resolution.Bucket == nil {
		return errBucketDeleted
	}
	existing := resolution.Bucket.Documents
	hasSameSettings := bytes.Equal(requested.Documents[model.DocumentACL], existing[model.DocumentACL])
	for kind, document := range requested.Documents {
		hasSameSettings = hasSameSettings && bytes.Equal(document, existing[kind])
	}
	hasSameRegion := location == "" || location == region
	lacksLock := requested.Lock.IsEnabled && !resolution.Bucket.Lock.IsEnabled
	if !hasSameSettings || !hasSameRegion || lacksLock {
		return model.Errorf(apierror.BucketAlreadyOwnedByYou, "the bucket %q already exists", r.bucketName)
	}
	return nil
}

func (h *Handler) deleteBucket(r *request) error {
	// The leader holds a proposed deletion against delayed writes to the bucket, even if the index refuses it.
	page, err := h.queryObjects(r,
		indexquery.ListObjectsQuery{Range: indexquery.ListRange{Bucket: r.bucket.ID, Limit: 1}, AllVersions: true})
	if err != nil {
		return err
	}
	if len(page.Objects) > 0 {
		return model.NewBucketNotEmptyError(r.bucketName)
	}
	command := indexcmd.Command{DeleteBucket: new(r.bucket.ID), DeletedBucketName: r.bucketName}
	if err := h.commitCommand(r, command); err != nil {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

func (h *Handler) headBucket(r *request) error {
	r.setHeader("x-amz-bucket-region", region)
	r.setHeader(model.LineageHeader, strconv.FormatUint(uint64(r.configVersion.lineage), 10))
	r.setHeader(model.CreationTimeHeader, strconv.FormatInt(r.bucket.CreatedAt, 10))
	return r.writeStatus(http.StatusOK)
}

func (h *Handler) getLocation(r *request) error {
	// An empty constraint means us-east-1.
	return r.writeDocument(xmldoc.NewBuilder("LocationConstraint", 0))
}

func (h *Handler) getVersioning(r *request) error {
	document := xmldoc.NewBuilder("VersioningConfiguration", 0)
	switch r.bucket.Versioning {
	case model.VersioningEnabled:
		document.AddText("Status", "Enabled")
	case model.VersioningSuspended:
		document.AddText("Status", "Suspended")
	}
	return r.writeDocument(document)
}

func (h *Handler) putVersioning(r *request) error {
	var configuration struct {
		XMLName           xml.Name `xml:"VersioningConfiguration"`
		Status, MfaDelete string
		Other             *xmldoc.Unsupported `xml:",any"`
	}
	if err := h.readXML(r, maxSettingsSize, &configuration); err != nil {
		return err
	}
	update := &indexcmd.UpdateBucket{Bucket: r.bucket.ID}
	switch {
	case configuration.MfaDelete == "Enabled":
		return apierror.Unsupported("MfaDelete")
	case configuration.Status == "Enabled":
		update.Versioning = model.VersioningEnabled
	case configuration.Status == "Suspended":
		update.Versioning = model.VersioningSuspended
	default:
		return model.Errorf(apierror.MalformedXML,
			"the versioning Status must be Enabled or Suspended, not %.64q", configuration.Status)
	}
	return h.updateBucket(r, update, http.StatusOK)
}

func (h *Handler) putCORS(r *request) error {
	data, err := h.readDocument(r, cors.MaxSize)
	if err != nil {
		return err
	}
	if _, err := cors.Parse(data); err != nil {
		return err
	}
	return h.storeDocument(r, model.DocumentCORS, data, http.StatusOK)
}

func (h *Handler) putLifecycle(r *request) error {
	data, err := h.readDocument(r, lifecycle.MaxSize)
	if err != nil {
		return err
	}
	update := &indexcmd.UpdateBucket{Bucket: r.bucket.ID, SetLifecycle: true, DocumentKind: model.DocumentLifecycle}
	update.Lifecycle, update.Document, err = lifecycle.Parse(data, r.getHeader(transitionSizeHeader))
	if err != nil {
		return err
	}
	for _, rule := range update.Lifecycle {
		if len(rule.Transitions) == 0 {
			continue
		}
		if err := h.requireFormat6("a lifecycle transition"); err != nil {
			return err
		}
	}
	r.setHeader(transitionSizeHeader, lifecycle.GetTransitionSize(update.Document))
	return h.updateBucket(r, update, http.StatusOK)
}

func (h *Handler) getLifecycle(r *request) error {
	stored := r.bucket.Documents[model.DocumentLifecycle]
	r.setHeader(transitionSizeHeader, lifecycle.GetTransitionSize(stored))
	if stored == nil {
		return r.newMissingDocumentError(model.DocumentLifecycle, apierror.NoSuchLifecycleConfiguration)
	}
	document, err := h.settings.getSettings(r.bucket).getLifecycleDocument()
	if err != nil {
		return err
	}
	r.writeBody(http.StatusOK, "application/xml", document)
	return nil
}

func (r *request) newMissingDocumentError(kind model.DocumentKind, code model.Code) error {
	return model.Errorf(code, "the bucket %q has no %s configuration", r.bucketName, kind)
}

// getDocument returns the operation that reads a bucket document, or fails with missingCode.
func getDocument(kind model.DocumentKind, missingCode model.Code) step {
	contentType := "application/xml"
	if kind == model.DocumentPolicy {
		contentType = "application/json"
	}
	return func(_ *Handler, r *request) error {
		document := r.bucket.Documents[kind]
		if document == nil {
			return r.newMissingDocumentError(kind, missingCode)
		}
		r.writeBody(http.StatusOK, contentType, document)
		return nil
	}
}

func deleteDocument(kind model.DocumentKind) step {
	return func(h *Handler, r *request) error {
		update := &indexcmd.UpdateBucket{
			Bucket: r.bucket.ID, DocumentKind: kind, SetLifecycle: kind == model.DocumentLifecycle,
		}
		return h.updateBucket(r, update, http.StatusNoContent)
	}
}

func (h *Handler) storeDocument(r *request, kind model.DocumentKind, document []byte, status int) error {
	return h.updateBucket(r,
		&indexcmd.UpdateBucket{Bucket: r.bucket.ID, DocumentKind: kind, Document: document}, status)
}

func (h *Handler) updateBucket(r *request, update *indexcmd.UpdateBucket, status int) error {
	if err := h.commitCommand(r, indexcmd.Command{UpdateBucket: update}); err != nil {
		return err
	}
	return r.writeStatus(status)
}
