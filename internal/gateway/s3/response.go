package s3

import (
	"net/http"
	"strconv"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/s3/xmldoc"
)

// quotedETagSize holds the quotes, the digest and the part count.
const quotedETagSize = 48

const (
	// maxUnchargedDocumentSize belongs to the cost of a connection.
	maxUnchargedDocumentSize = 16 << 10
	// documentMemoryFactor covers the buffer that a document has outgrown, or the copy that is sent.
	documentMemoryFactor = 2
)

// response writes an HTTP response.
type response struct {
	writer         http.ResponseWriter
	status         int
	hasFailedWrite bool
	// fields are the headers other than those of CORS. fieldStorage holds those of a usual download.
	fields       []httpserver.Field
	fieldStorage [8]httpserver.Field
}

// setHeader sets a header under exactly the given name. S3 clients expect "ETag" and lower-case
// user metadata, and net/http recognizes the standard headers only in canonical form.
func (r *response) setHeader(name, value string) {
	field := r.findField(name)
	if field != nil {
		field.Value = value
		return
	}
	if r.fields == nil {
		r.fields = r.fieldStorage[:0]
	}
	r.fields = append(r.fields, httpserver.Field{Name: name, Value: value})
}

// findField returns nil if the header has not been set.
func (r *response) findField(name string) *httpserver.Field {
	for index := range r.fields {
		if r.fields[index].Name == name {
			return &r.fields[index]
		}
	}
	return nil
}

func (r *response) setCountHeader(name string, count int64) {
	r.setHeader(name, strconv.FormatInt(count, 10))
}

func (r *response) setTimeHeader(name string, unixMilliseconds int64) {
	r.setHeader(name, formatHTTPTime(time.UnixMilli(unixMilliseconds)))
}

// formatHTTPTime is instant.UTC().Format(http.TimeFormat), without interpreting a layout.
func formatHTTPTime(instant time.Time) string {
	instant = instant.UTC()
	year, month, day := instant.Date()
	if year < 0 || year > 9999 {
		return instant.Format(http.TimeFormat)
	}
	text := [len(http.TimeFormat)]byte([]byte(http.TimeFormat))
	putDigits := func(offset, number int) { text[offset], text[offset+1] = byte('0'+number/10), byte('0'+number%10) }
	hour, minute, second := instant.Clock()
	copy(text[:3], instant.Weekday().String())
	putDigits(5, day)
	copy(text[8:11], month.String())
	putDigits(12, year/100)
	putDigits(14, year%100)
	putDigits(17, hour)
	putDigits(20, minute)
	putDigits(23, second)
	return string(text[:])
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
	httpserver.WriteHeader(r.writer, status, r.fields)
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

// writeDocument fails only for a GET whose document has no memory in which to wait for a slow client.
// A mutation must not be refused after its commit, and maxDocumentMemory bounds those with large results.
func (r *request) writeDocument(document *xmldoc.Builder) error {
	defer document.Release()
	body := document.Finish()
	send := func() { r.writeBody(http.StatusOK, "application/xml", body) }
	if r.Method != http.MethodGet || len(body) <= maxUnchargedDocumentSize {
		send()
		return nil
	}
	if httpserver.HoldMemory(r.writer, documentMemoryFactor*len(body), send) != nil {
		return model.Errorf(model.CodeOverloaded, "the gateway has no memory for a response of %d bytes", len(body))
	}
	return nil
}

// writeStatus returns nil, so that an operation can end with it.
func (r *response) writeStatus(status int) error {
	r.setStatus(status)
	return nil
}

func formatETag(digest [16]byte, partCount int) string {
	return string(appendQuotedETag(make([]byte, 0, quotedETagSize), digest, partCount))
}

func appendQuotedETag(text []byte, digest [16]byte, partCount int) []byte {
	return append(model.AppendETag(append(text, '"'), digest, partCount), '"')
}
