package s3

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/requestlog"
	"photostore/internal/gateway/requesttrace"
	"photostore/internal/gateway/s3/apierror"
)

const (
	// maxLoggedTextSize bounds each field that a client controls. It holds every valid key.
	maxLoggedTextSize = model.MaxKeySize
	// maxLoggedSourceSize holds every valid x-amz-copy-source: a percent-encoded key, a bucket and a version.
	maxLoggedSourceSize = 3*model.MaxKeySize + 512
)

// logSubject is the object that one line of the request log describes, and what happened to it.
type logSubject struct {
	key, version, effect string
	err                  error
	// keyCount, unless zero, is the number of refused keys of DeleteObjects, of which key is the first.
	keyCount int
}

// describeDeletion tells a reversible deletion from a permanent one.
func describeDeletion(command *indexcmd.DeleteObject, result indexcmd.CommandResult) string {
	switch {
	case result.Version == 0:
		return "none"
	case !result.IsDeleteMarker:
		return "version_destroyed"
	case command.Version != model.LatestVersion:
		return "marker_removed"
	case result.IsNullVersion:
		return "null_version_replaced"
	}
	return "marker_added"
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

// describeSubject names the request in the usage metrics and in the log of slow requests.
func (r *request) describeSubject() {
	if trace := requesttrace.GetTrace(r.Context()); trace != nil {
		trace.Subject = requesttrace.Subject{
			RequestID: r.requestID, Operation: r.getOperationName(), Key: r.key[:min(len(r.key), maxLoggedTextSize)],
		}
		if r.bucket != nil {
			trace.Subject.Bucket = r.bucket.Name
		}
	}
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
		subjects = []logSubject{{key: r.key, version: version, effect: r.loggedEffect}}
	}
	var accessKeyID, copySource string
	sessionName := r.loggedSession
	if r.isAuthenticated {
		accessKeyID = r.accessKey.ID
		if r.token != nil {
			sessionName = cmp.Or(r.token.Subject, r.token.SessionName)
		}
	}
	if r.Method == http.MethodPut {
		copySource = r.getHeader(copySourceHeader)
	}
	duration := time.Since(startedAt)
	forwardedField, forwardedAddresses := h.trustedProxies.describeForwarding(r.Request)
	for _, subject := range subjects {
		fields := make([]slog.Attr, 0, 12)
		addText := func(name, text string) {
			if text != "" {
				fields = append(fields, slog.String(name, text[:min(len(text), maxLoggedTextSize)]))
			}
		}
		addText("access_key", accessKeyID)
		addText("session", sessionName)
		addText("bucket", r.bucketName)
		addText("key", subject.key)
		addText("version", subject.version)
		if subject.keyCount > 0 {
			fields = append(fields, slog.Int("key_count", subject.keyCount))
		}
		addText("effect", subject.effect)
		addText("acl", r.loggedACL)
		addText("lock", r.loggedLock)
		if copySource != "" {
			fields = append(fields, slog.String("copy_source", copySource[:min(len(copySource), maxLoggedSourceSize)]))
		}
		fields = append(fields, slog.Int("status", r.status))
		// A request that has changed nothing must not displace the record of a change.
		priority, isRefused := requestlog.LowPriority, false
		if failure := cmp.Or(subject.err, err); failure != nil {
			code, status := apierror.Classify(failure)
			addText("error", string(code))
			isRefused = status < http.StatusInternalServerError || status == http.StatusNotImplemented
		}
		if (r.isAuthenticated || r.requiredAccesses != nil) && r.isMutation() && !isRefused {
			priority = requestlog.HighPriority
		}
		addText("client", r.RemoteAddr)
		addText(forwardedField, forwardedAddresses)
		addText("request_id", r.requestID)
		fields = append(fields, slog.Int64("duration_ms", duration.Milliseconds()))
		h.requestLog.AddLine(priority, r.getOperationName(), fields...)
	}
}
