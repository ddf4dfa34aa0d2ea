package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"time"

	"photostore/internal/cluster/model"
)

const (
	// maxSilentCopySize keeps the status of errors for the copies that take long only during a fault.
	maxSilentCopySize = 64 << 20
	keepAliveInterval = 100 * time.Millisecond
)

// newCopyKeepAlive returns a Payload.ReportProgress that keeps a client's read timeout from ending the copy of
// source. As S3 does, it sends status 200 early, and then spaces before the root element.
// It returns nil for HTTP/1.0, in which a client cannot detect an aborted response.
func (h *Handler) newCopyKeepAlive(r *request, source *model.Object) func() {
	if source.Size <= maxSilentCopySize || !r.ProtoAtLeast(1, 1) {
		return nil
	}
	sentAt := time.Now()
	return func() {
		if time.Since(sentAt) < keepAliveInterval {
			return
		}
		text := " "
		if !r.hasEarlyStatus {
			r.setHeader("Content-Type", "application/xml")
			r.setEncryptionHeader(h.objects.IsSealing())
			r.setStatus(http.StatusOK)
			r.hasEarlyStatus, text = true, xml.Header
		}
		// A failed write means that the client has left, which the commit detects.
		_, _ = io.WriteString(r.writer, text)
		_ = http.NewResponseController(r.writer).Flush()
		sentAt = time.Now()
	}
}

// finishEarlyResponse reports an error by aborting the response. S3 sends an Error document after status 200,
// which some clients, such as older versions of minio-go, take for a success.
func (r *response) finishEarlyResponse(status int, document []byte) {
	r.status = status
	if status != http.StatusOK {
		panic(http.ErrAbortHandler)
	}
	_, _ = r.writer.Write(document[len(xml.Header):])
}
