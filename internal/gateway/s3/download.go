package s3

import (
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/xmldoc"
)

const (
	versionHeader      = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
)

// checkExists returns the error for a version that is missing or a delete marker.
func checkExists(object *model.Object, key string, version model.VersionID) error {
	switch {
	case object != nil && !object.IsDeleteMarker:
		return nil
	case version == model.LatestVersion:
		return model.Errorf(model.CodeNoSuchKey, "the key %q does not exist", key)
	case object == nil:
		return model.Errorf(model.CodeNoSuchVersion, "the key %q has no such version", key)
	default:
		return model.Errorf(model.CodeMethodNotAllowed, "this version of the key %q is a delete marker", key)
	}
}

// requireObject names the version that the lookup found, and fails unless it is an object.
func (r *request) requireObject() error {
	if r.object != nil {
		r.setVersionHeader(versionHeader, r.bucket, r.object.Version, r.object.IsNullVersion)
		if r.object.IsDeleteMarker {
			r.setHeader(deleteMarkerHeader, "true")
		}
		// The 404 for a key whose newest version is a marker has no date, from which caches would derive a lifetime.
		if r.object.IsDeleteMarker && r.version != model.LatestVersion {
			r.setTimeHeader("Last-Modified", r.object.ModifiedAt)
			r.setHeader("Allow", http.MethodDelete)
		}
	}
	return checkExists(r.object, r.key, r.version)
}

// evaluateReadConditions answers with status 304 itself, and then returns false.
func (r *request) evaluateReadConditions(overrides []model.Pair) (isModified bool, err error) {
	isModified, err = readConditions{
		ifMatch:           getCondition(r.Header, "If-Match"),
		ifNoneMatch:       getCondition(r.Header, "If-None-Match"),
		ifModifiedSince:   r.getHeader("If-Modified-Since"),
		ifUnmodifiedSince: r.getHeader("If-Unmodified-Since"),
		isLatest:          r.version == model.LatestVersion,
		deletedDates:      r.index.GetState().DeletedDates,
	}.evaluate(r.object)
	if isModified || err != nil {
		return isModified, err
	}
	r.setValidators(r.object)
	for _, header := range slices.Concat(r.object.Attributes.Headers, overrides) {
		if name := getContentHeaderName(header.Name); name == "Cache-Control" || name == "Expires" {
			r.setHeader(name, header.Value)
		}
	}
	return false, r.writeStatus(http.StatusNotModified)
}

func (r *response) setValidators(object *model.Object) {
	r.setHeader("ETag", formatETag(object.MD5, object.PartCount))
	r.setTimeHeader("Last-Modified", object.ModifiedAt)
}

// selection is the part of an object that a download asks for.
type selection struct {
	byteRange
	// checksum covers exactly the range, or has no value.
	checksum model.Checksum
	isPart   bool
}

func (r *request) selectBytes() (selected selection, err error) {
	rangeText := r.getHeader("Range")
	_, selected.isPart = r.query.FindValue("partNumber")
	if selected.isPart {
		number, err := r.parsePartNumber()
		if err != nil {
			return selected, err
		}
		if rangeText != "" {
			return selected, model.Errorf(model.CodeInvalidRequest, "the request has both Range and partNumber")
		}
		selected.byteRange, selected.checksum, err = locatePart(r.object, number)
		return selected, err
	}
	// A client that resumes a download of an older version gets the whole new one (promise P3).
	// A date never matches, because two versions can be written in one second.
	validator := getCondition(r.Header, "If-Range")
	if validator != "" && unquoteETag(validator) != r.object.FormatETag() {
		rangeText = ""
	}
	selected.byteRange, err = parseRange(rangeText, r.object.Size)
	if err != nil {
		r.setHeader("Content-Range", "bytes */"+strconv.FormatInt(r.object.Size, 10))
	} else if selected.length == r.object.Size {
		selected.checksum = r.object.Checksum
	}
	return selected, err
}

// getObject serves GET and HEAD.
func (h *Handler) getObject(r *request) error {
	overrides, err := r.parseHeaderOverrides()
	if err != nil {
		return err
	}
	if err := r.requireObject(); err != nil {
		return err
	}
	if isModified, err := r.evaluateReadConditions(overrides); !isModified {
		return err
	}
	selected, err := r.selectBytes()
	if err != nil {
		return err
	}
	var reader *objects.Reader
	if r.Method == http.MethodGet && selected.length > 0 {
		// The first blob is verified before the status line (invariant I7).
		reader, err = h.objects.OpenReaderInto(
			r.Context(), &r.readerStorage, r.object, selected.offset, selected.length)
		if err != nil {
			return err
		}
		defer reader.Close()
		reader.FollowRewrites(r.bucket.Name)
	}
	h.setLockHeaders(r)
	r.writeObjectHeaders(selected, overrides)
	if reader == nil {
		return nil
	}
	r.object = reader.GetObject()
	h.sendObjectBytes(r, reader)
	return nil
}

// sendObjectBytes sends the body of a download, whose header is complete.
func (h *Handler) sendObjectBytes(r *request, source io.WriterTo) {
	if _, err := source.WriteTo(&r.response); err != nil {
		// A failed write means that the client has left, which is no fault of the cluster.
		if !r.hasFailedWrite {
			h.logRequestFailure(r, slog.LevelError, err)
		}
		// Closing the connection short of Content-Length is the only way left to report the error.
		panic(http.ErrAbortHandler)
	}
}

func (r *request) writeObjectHeaders(selected selection, overrides []model.Pair) {
	object := r.object
	r.setValidators(object)
	r.setHeader("Accept-Ranges", "bytes")
	r.setCountHeader("Content-Length", selected.length)
	r.setStoredHeaders(&object.Attributes)
	r.setStorageClassHeader(object.StorageClass)
	r.setEncryptionHeader(object.IsSealed())
	for _, override := range overrides {
		r.setHeader(override.Name, override.Value)
	}
	tagCount := len(object.Attributes.Tags)
	if tagCount > 0 && r.mayReadTags(r.bucket, object, r.version == model.LatestVersion) {
		r.setCountHeader("x-amz-tagging-count", int64(tagCount))
	}
	if r.version == model.LatestVersion {
		r.setExpirationHeader(object)
	}
	partCount := object.PartCount
	if selected.isPart && partCount > 0 {
		r.setCountHeader("x-amz-mp-parts-count", int64(partCount))
		partCount = 0
	}
	if strings.EqualFold(r.getHeader("X-Amz-Checksum-Mode"), "ENABLED") {
		r.setChecksumHeaders(selected.checksum, partCount)
	}
	status := http.StatusOK
	if selected.isPartial {
		status = http.StatusPartialContent
		r.setHeader("Content-Range", selected.formatContentRange(object.Size))
	}
	r.setStatus(status)
}

func (h *Handler) getObjectAttributes(r *request) error {
	if err := r.requireObject(); err != nil {
		return err
	}
	if isModified, err := r.evaluateReadConditions(nil); !isModified {
		return err
	}
	object := r.object
	document := xmldoc.NewBuilder("GetObjectAttributesResponse", 0)
	isAdded := map[string]bool{}
	for name := range strings.SplitSeq(strings.Join(r.Header["X-Amz-Object-Attributes"], ","), ",") {
		name = strings.TrimSpace(name)
		if isAdded[name] {
			continue
		}
		isAdded[name] = true
		switch name {
		case "ETag":
			document.AddText(name, object.FormatETag())
		case "ObjectSize":
			document.AddInteger(name, object.Size)
		case "StorageClass":
			document.AddText(name, object.StorageClass.String())
		case "Checksum":
			if object.Checksum.Value != nil {
				document.Open(name)
				addChecksum(document, object.Checksum, 0) // Unlike the header, this value has no part count.
				addChecksumType(document, object.Checksum)
				document.Close(name)
			}
		case "ObjectParts":
			if err := r.addObjectParts(document); err != nil {
				return err
			}
		default:
			return model.Errorf(model.CodeInvalidArgument,
				"x-amz-object-attributes names the unknown attribute %.64q", name)
		}
	}
	r.setTimeHeader("Last-Modified", object.ModifiedAt)
	return r.writeDocument(document)
}

func (r *request) addObjectParts(document *xmldoc.Builder) error {
	page, err := parsePartRange(r.getHeader("X-Amz-Max-Parts"), r.getHeader("X-Amz-Part-Number-Marker"))
	if err != nil || r.object.PartCount == 0 {
		return err
	}
	document.Open("ObjectParts")
	document.AddInteger("PartsCount", int64(r.object.PartCount))
	lastNumber, count, isTruncated := page.afterNumber, 0, false
	// An object's parts are numbered by position, as in partNumber, whatever numbers they were uploaded with.
	for _, part := range r.object.Parts[min(page.afterNumber, len(r.object.Parts)):] {
		if count == page.limit {
			isTruncated = true
			break
		}
		lastNumber, count = lastNumber+1, count+1
		document.Open("Part")
		document.AddInteger("PartNumber", int64(lastNumber))
		document.AddInteger("Size", part.Size)
		addChecksum(document, model.Checksum{Algorithm: r.object.Checksum.Algorithm, Value: part.Checksum}, 0)
		document.Close("Part")
	}
	page.addMarkers(document, lastNumber, isTruncated)
	document.Close("ObjectParts")
	return nil
}
