package s3

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/requestlog"
	"photostore/internal/gateway/s3/apierror"
)

// maxLoggedTextSize bounds each field that a client controls. It holds every valid key.
const maxLoggedTextSize = model.MaxKeySize

// logSubject is the object that one line of the request log describes, and what happened to it.
type logSubject struct {
	key, version string
	err          error
}

func (r *request) isMutation() bool {
	return r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodOptions
}

func (r *request) getOperationName() string {
	if r.operation == nil {
		return "Unknown"
	}
	return r.operation.name
}

// logRequest adds the lines of a finished request: one, or one for each key of DeleteObjects.
func (h *Handler) logRequest(r *request, startedAt time.Time, err error) {
	subjects := r.loggedDeletions
	if subjects == nil {
		version := r.query.GetValue("versionId")
		field := r.findField(versionHeader)
		if field != nil {
			version = field.Value
		}
		subjects = []logSubject{{key: r.key, version: version}}
	}
	// Anyone can send unsigned requests, so these must not displace the record of a change.
	priority, accessKeyID := requestlog.LowPriority, ""
	if r.isAuthenticated {
		accessKeyID = r.accessKey.ID
		if r.isMutation() {
			priority = requestlog.HighPriority
		}
	}
	duration := time.Since(startedAt)
	for _, subject := range subjects {
		fields := make([]slog.Attr, 0, 12)
		addText := func(name, text string) {
			if text != "" {
				fields = append(fields, slog.String(name, text[:min(len(text), maxLoggedTextSize)]))
			}
		}
		addText("access_key", accessKeyID)
		addText("bucket", r.bucketName)
		addText("key", subject.key)
		addText("version", subject.version)
		addText("copy_source", r.getHeader(copySourceHeader))
		fields = append(fields, slog.Int("status", r.status))
		if failure := cmp.Or(subject.err, err); failure != nil {
			code, _ := apierror.Classify(failure)
			addText("error", string(code))
		}
		addText("client", r.RemoteAddr)
		addText("forwarded_for", r.getHeader("X-Forwarded-For"))
		addText("request_id", r.requestID)
		fields = append(fields, slog.Int64("duration_ms", duration.Milliseconds()))
		h.requestLog.AddLine(priority, r.getOperationName(), fields...)
	}
}
