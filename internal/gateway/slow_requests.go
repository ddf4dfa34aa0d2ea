package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/requesttrace"
)

const (
	// A request is slow if the store takes slowRequestTime, and that again for each slowRequestBytes of its bodies.
	slowRequestTime  = 500 * time.Millisecond
	slowRequestBytes = 8 << 20
	// An outage makes every request slow, so the log has at most maxSlowLineBurst lines at once, and then one a second.
	maxSlowLineBurst = 10
)

func isSlowRequest(storeTime time.Duration, finished httpserver.Summary) bool {
	return storeTime >= slowRequestTime*time.Duration(1+(finished.ReceivedSize+finished.SentSize)/slowRequestBytes)
}

// slowRequestLog writes a line with the phases of a slow request.
type slowRequestLog struct {
	logger       *slog.Logger
	limiter      *rate.Limiter
	omittedCount atomic.Int64
}

func newSlowRequestLog(logger *slog.Logger) *slowRequestLog {
	return &slowRequestLog{logger: logger, limiter: rate.NewLimiter(1, maxSlowLineBurst)}
}

func (l *slowRequestLog) logRequest(
	trace *requesttrace.Trace, accessKey string, finished httpserver.Summary, duration time.Duration,
) {
	if !l.limiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	l.logger.LogAttrs(context.Background(), slog.LevelInfo, "slow request", append(trace.ListAttributes(),
		slog.String("access_key", accessKey), slog.Int("status", cmp.Or(finished.Status, http.StatusOK)),
		slog.Int64("duration_ms", duration.Milliseconds()), slog.Int64("omitted_lines", l.omittedCount.Swap(0)))...)
}

// tracedIndex records the waits for the metadata group in the request's trace.
type tracedIndex struct{ *metaclient.Client }

func (i tracedIndex) Resolve(
	ctx context.Context, accessKeyID, bucket, key string, version model.VersionID,
) (metaclient.Resolution, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Lookup, time.Now())
	return i.Client.Resolve(ctx, accessKeyID, bucket, key, version)
}

func (i tracedIndex) Query(
	ctx context.Context, query indexquery.Query,
) (indexquery.QueryResult, indexquery.State, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Query, time.Now())
	return i.Client.Query(ctx, query)
}

func (i tracedIndex) CommitFor(
	ctx context.Context, requester metaclient.Requester, command indexcmd.Command,
) (indexcmd.CommandResult, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Commit, time.Now())
	return i.Client.CommitFor(ctx, requester, command)
}

func (i tracedIndex) CommitAllFor(
	ctx context.Context, requester metaclient.Requester, commands []indexcmd.Command,
) ([]indexcmd.CommandResult, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Commit, time.Now())
	return i.Client.CommitAllFor(ctx, requester, commands)
}

// tracedBlobs records the waits for data nodes in the request's trace.
type tracedBlobs struct{ objects.Blobs }

func (b tracedBlobs) WriteBlob(
	ctx context.Context, label dataclient.Label, data *buffer.Buffer,
) (dataclient.StoredBlob, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Data, time.Now())
	return b.Blobs.WriteBlob(ctx, label, data)
}

func (b tracedBlobs) ReadBlob(
	ctx context.Context, blob model.BlobRef, seal model.Seal, offset, length int, mayBeCoded bool,
) (dataclient.Extent, error) {
	defer requesttrace.GetTrace(ctx).RecordWait(requesttrace.Data, time.Now())
	return b.Blobs.ReadBlob(ctx, blob, seal, offset, length, mayBeCoded)
}
