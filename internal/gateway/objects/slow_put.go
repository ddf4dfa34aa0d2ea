package objects

import (
	"context"
	"time"

	"photostore/internal/cluster/model"
)

// slowBodyTime leaves room for a commit within the second that separates two signatures whose dates differ by 2 s.
const slowBodyTime = 500 * time.Millisecond

// createUploadIfSlow gives a PUT its internal upload if its first blob has not arrived after slowBodyTime. The
// attempt rule (invariant I6) can then backdate it to before its client's later change, instead of refusing it.
// The caller may only receive that blob until it has called finish.
func (t *transfer) createUploadIfSlow(ctx context.Context) (finish func()) {
	isFirstOfPut := t.uploadID == 0 && t.sealer.common.PartNumber == 0 && !t.isCopy()
	if !isFirstOfPut || t.store.index.GetState().Format < model.Format6 {
		return func() {}
	}
	finished := make(chan struct{})
	timer := time.AfterFunc(slowBodyTime, func() {
		defer close(finished)
		if !t.requester.GetTiming().Signing.SignedAt.IsZero() {
			_ = t.ensureUpload(ctx) // The PUT can succeed without it, and otherwise meets the same error again.
		}
	})
	return func() {
		if !timer.Stop() {
			<-finished
		}
	}
}
