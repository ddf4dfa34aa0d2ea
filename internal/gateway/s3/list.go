package s3

import (
	"encoding/base64"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/xmldoc"
)

// listedEntrySize is the usual size of the XML for one entry of a listing, without its key.
const listedEntrySize = 256

// listing holds the parameters that all listings of a bucket share.
type listing struct {
	indexquery.ListRange
	bucketName   string
	limitName    string
	isURLEncoded bool
}

// parseListing reads the shared parameters. limitParameter and limitElement name the page size.
func (r *request) parseListing(after, limitParameter, limitElement string) (l listing, err error) {
	l = listing{bucketName: r.bucketName, limitName: limitElement}
	l.Bucket, l.After = r.bucket.ID, after
	l.Prefix, l.Delimiter = r.query.GetValue("prefix"), r.query.GetValue("delimiter")
	if size := max(len(l.Prefix), len(l.Delimiter), len(after)); size > 2*model.MaxKeySize {
		return l, model.Errorf(model.CodeInvalidArgument,
			"a prefix, delimiter or marker has %d bytes, and the limit is %d", size, 2*model.MaxKeySize)
	}
	encoding := r.query.GetValue("encoding-type")
	l.isURLEncoded = strings.EqualFold(encoding, "url")
	if encoding != "" && !l.isURLEncoded {
		return l, model.Errorf(model.CodeInvalidArgument, "encoding-type must be url, not %.64q", encoding)
	}
	l.Limit, err = parseCount(limitParameter, r.query.GetValue(limitParameter), model.MaxListCount, model.MaxListCount)
	return l, err
}

// addKey appends an element that contains a key or a part of one.
func (l *listing) addKey(document *xmldoc.Builder, name, key string) {
	if l.isURLEncoded {
		key = escapeKey(key)
	}
	document.AddText(name, key)
}

// startDocument writes the elements that all listings share.
func (l *listing) startDocument(
	root, bucketElement string, entryCount int, commonPrefixes []string, isTruncated bool,
) *xmldoc.Builder {
	document := xmldoc.NewBuilder(root, entryCount*(listedEntrySize+len(l.Prefix)))
	document.AddText(bucketElement, l.bucketName)
	l.addKey(document, "Prefix", l.Prefix)
	if l.Delimiter != "" {
		l.addKey(document, "Delimiter", l.Delimiter)
	}
	document.AddInteger(l.limitName, int64(l.Limit))
	if l.isURLEncoded {
		document.AddText("EncodingType", "url")
	}
	document.AddBool("IsTruncated", isTruncated)
	for _, prefix := range commonPrefixes {
		document.Open("CommonPrefixes")
		l.addKey(document, "Prefix", prefix)
		document.Close("CommonPrefixes")
	}
	return document
}

// addObjectFields writes the elements of an object or a delete marker, other than its version.
func (l *listing) addObjectFields(document *xmldoc.Builder, object *indexquery.ListedObject, includesOwner bool) {
	l.addKey(document, "Key", object.Key)
	document.AddTime("LastModified", object.ModifiedAt)
	if !object.IsDeleteMarker {
		document.AddMarkupElement("ETag",
			appendQuotedETag(make([]byte, 0, quotedETagSize), object.MD5, object.PartCount))
		document.AddInteger("Size", object.Size)
		document.AddText("StorageClass", object.StorageClass.String())
	}
	if includesOwner {
		document.AddMarkup("<Owner>" + ownerMarkup + "</Owner>")
	}
}

func (l *listing) addContents(document *xmldoc.Builder, page *indexquery.ObjectPage, includesOwner bool) {
	for index := range page.Objects {
		document.Open("Contents")
		l.addObjectFields(document, &page.Objects[index], includesOwner)
		document.Close("Contents")
	}
}

func (h *Handler) queryObjects(r *request, query indexquery.ListObjectsQuery) (*indexquery.ObjectPage, error) {
	if query.Range.Limit == 0 {
		return &indexquery.ObjectPage{}, nil
	}
	for {
		result, err := h.queryRows(r, indexquery.Query{ListObjects: &query})
		if err == nil {
			for index, class := range result.Objects.Classes {
				result.Objects.Objects[index].StorageClass = class
			}
			err = metaclient.ForbidBackdating(r.Context(), h.index, r.requester, result.Objects.OvertakenUploads)
		}
		if model.CodeOf(err) != model.CodeNoSuchUpload {
			return result.Objects, err
		}
	}
}

func (h *Handler) listObjectsV1(r *request) error {
	l, err := r.parseListing(r.query.GetValue("marker"), "max-keys", "MaxKeys")
	if err != nil {
		return err
	}
	page, err := h.queryObjects(r, indexquery.ListObjectsQuery{Range: l.ListRange})
	if err != nil {
		return err
	}
	document := l.startDocument("ListBucketResult", "Name", len(page.Objects), page.CommonPrefixes, page.IsTruncated)
	l.addKey(document, "Marker", l.After)
	if page.IsTruncated {
		l.addKey(document, "NextMarker", page.NextKey)
	}
	l.addContents(document, page, true)
	return r.writeDocument(document)
}

// listObjectsV2 uses the last key of a page as the continuation token, so any gateway can continue.
func (h *Handler) listObjectsV2(r *request) error {
	if listType := r.query.GetValue("list-type"); listType != "2" {
		return model.Errorf(model.CodeInvalidArgument, "list-type must be 2, not %.64q", listType)
	}
	startAfter := r.query.GetValue("start-after")
	after := startAfter
	token, hasToken := r.query.FindValue("continuation-token")
	if token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "the continuation token %.64q is not valid", token)
		}
		after = string(decoded)
	}
	l, err := r.parseListing(after, "max-keys", "MaxKeys")
	if err != nil {
		return err
	}
	page, err := h.queryObjects(r, indexquery.ListObjectsQuery{Range: l.ListRange})
	if err != nil {
		return err
	}
	document := l.startDocument("ListBucketResult", "Name", len(page.Objects), page.CommonPrefixes, page.IsTruncated)
	document.AddInteger("KeyCount", int64(len(page.Objects)+len(page.CommonPrefixes)))
	if startAfter != "" {
		l.addKey(document, "StartAfter", startAfter)
	}
	if hasToken {
		document.AddText("ContinuationToken", token)
	}
	if page.IsTruncated {
		document.AddText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(page.NextKey)))
	}
	l.addContents(document, page, strings.EqualFold(r.query.GetValue("fetch-owner"), "true"))
	return r.writeDocument(document)
}

// resolveVersionMarker returns the position in a key's history that a version-id-marker names.
func (h *Handler) resolveVersionMarker(r *request, key, marker string) (model.VersionID, error) {
	if marker == "" {
		return 0, nil
	}
	if key == "" {
		return 0, model.Errorf(model.CodeInvalidArgument, "version-id-marker needs a key-marker")
	}
	version, err := parseVersionID(r.getIDCodec(), marker)
	if err != nil || version != model.NullVersion {
		return version, err
	}
	resolution, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), r.bucketName, key, version)
	if resolution.Object == nil {
		// The position is unknown, so listVersions refuses a page that would have a version of this key.
		return model.UnassignedID, err
	}
	return resolution.Object.Version, nil
}

func (h *Handler) listVersions(r *request) error {
	l, err := r.parseListing(r.query.GetValue("key-marker"), "max-keys", "MaxKeys")
	if err != nil {
		return err
	}
	marker := r.query.GetValue("version-id-marker")
	afterVersion, err := h.resolveVersionMarker(r, l.After, marker)
	if err != nil {
		return err
	}
	query := indexquery.ListObjectsQuery{Range: l.ListRange, AllVersions: true, AfterVersion: afterVersion}
	page, err := h.queryObjects(r, query)
	if err != nil {
		return err
	}
	if afterVersion == model.UnassignedID && marker == "null" && len(page.Objects) > 0 &&
		page.Objects[0].Key == l.After {
		return model.Errorf(model.CodeInvalidArgument, "version-id-marker=null names no position, because the "+
			"key-marker has no null version; continue at the NextVersionIdMarker of the previous page")
	}
	if marker == "null" && page.HasMovedNullVersion {
		return model.Errorf(model.CodeInvalidArgument, "version-id-marker=null is ambiguous, because the key-marker "+
			"may have had an older null version; continue at the NextVersionIdMarker of the previous page")
	}
	document := l.startDocument("ListVersionsResult",
		"Name", 2*len(page.Objects), page.CommonPrefixes, page.IsTruncated)
	l.addKey(document, "KeyMarker", l.After)
	document.AddText("VersionIdMarker", marker)
	if page.IsTruncated {
		l.addKey(document, "NextKeyMarker", page.NextKey)
		// The marker is a position, never "null", so it stays valid when its version is deleted.
		if page.NextVersion != 0 {
			document.AddText("NextVersionIdMarker", r.formatVersionID(page.NextVersion, false))
		}
	}
	for index := range page.Objects {
		object, element := &page.Objects[index], "Version"
		if object.IsDeleteMarker {
			element = "DeleteMarker"
		}
		document.Open(element)
		l.addObjectFields(document, object, true)
		document.AddText("VersionId", r.formatVersionID(object.Version, object.IsNullVersion))
		document.AddBool("IsLatest", object.IsLatest)
		document.Close(element)
	}
	return r.writeDocument(document)
}

func (h *Handler) listUploads(r *request) error {
	l, err := r.parseListing(r.query.GetValue("key-marker"), "max-uploads", "MaxUploads")
	if err != nil {
		return err
	}
	marker := r.query.GetValue("upload-id-marker")
	query := &indexquery.ListUploadsQuery{Range: l.ListRange}
	if l.After != "" && marker != "" {
		query.AfterUpload = r.parseUploadID(marker)
		if query.AfterUpload == 0 {
			return model.Errorf(model.CodeInvalidArgument, "the upload-id-marker %.64q is not valid", marker)
		}
	}
	result := indexquery.QueryResult{Uploads: &indexquery.UploadPage{}}
	if l.Limit > 0 {
		result, err = h.queryRows(r, indexquery.Query{ListUploads: query})
		if err != nil {
			return err
		}
	}
	page := result.Uploads
	document := l.startDocument("ListMultipartUploadsResult", "Bucket",
		len(page.Uploads), page.CommonPrefixes, page.IsTruncated)
	l.addKey(document, "KeyMarker", l.After)
	document.AddText("UploadIdMarker", marker)
	if page.IsTruncated {
		l.addKey(document, "NextKeyMarker", page.NextKey)
		if page.NextUpload != 0 {
			document.AddText("NextUploadIdMarker", r.formatUploadID(page.NextUpload))
		}
	}
	for index := range page.Uploads {
		upload := &page.Uploads[index]
		document.Open("Upload")
		l.addKey(document, "Key", upload.Key)
		document.AddTime("Initiated", upload.CreatedAt)
		r.addUploadFields(document, upload)
		document.Close("Upload")
	}
	return r.writeDocument(document)
}
