package s3

import (
	"net/http"
	"strconv"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/xmldoc"
)

// response writes an HTTP response.
type response struct {
	writer         http.ResponseWriter
	status         int
	hasFailedWrite bool
	// values backs the one-element slices of the header map, which saves an allocation for each.
	values     [9]string
	valueCount int
}

// setHeader sets a header under exactly the given name. S3 clients expect "ETag" and lower-case
// user metadata, and net/http recognizes the standard headers only in canonical form.
func (r *response) setHeader(name, value string) {
	if r.valueCount == len(r.values) {
		r.writer.Header()[name] = []string{value}
		return
	}
	r.values[r.valueCount] = value
	r.valueCount++
	r.writer.Header()[name] = r.values[r.valueCount-1 : r.valueCount : r.valueCount]
}

func (r *response) setCountHeader(name string, count int64) {
	r.setHeader(name, strconv.FormatInt(count, 10))
}

func (r *response) setTimeHeader(name string, unixMilliseconds int64) {
	r.setHeader(name, time.UnixMilli(unixMilliseconds).UTC().Format(http.TimeFormat))
}

// setVersionHeader names a version, unless the bucket has never had versioning.
func (r *request) setVersionHeader(name string, bucket *model.Bucket, version model.VersionID, isNull bool) {
	if !isNull || bucket.Versioning != model.VersioningOff {
		r.setHeader(name, r.formatVersionID(version, isNull))
	}
}

// setStatus completes the header.
func (r *response) setStatus(status int) {
	r.status = status
	r.writer.WriteHeader(status)
}

// Write sends a part of the body.
func (r *response) Write(data []byte) (int, error) {
	count, err := r.writer.Write(data)
	r.hasFailedWrite = r.hasFailedWrite || err != nil
	return count, err
}

// writeBody ignores write errors, which mean that the client has disconnected.
func (r *response) writeBody(status int, contentType string, body []byte) {
	r.setHeader("Content-Type", contentType)
	r.setCountHeader("Content-Length", int64(len(body)))
	r.setStatus(status)
	_, _ = r.writer.Write(body)
}

// writeDocument and writeStatus return nil, so that an operation can end with them.
func (r *response) writeDocument(document *xmldoc.Builder) error {
	r.writeBody(http.StatusOK, "application/xml", document.Finish())
	return nil
}

func (r *response) writeStatus(status int) error {
	r.setStatus(status)
	return nil
}

func formatETag(digest [16]byte, partCount int) string {
	object := model.Object{MD5: digest, PartCount: partCount}
	return `"` + object.FormatETag() + `"`
}
