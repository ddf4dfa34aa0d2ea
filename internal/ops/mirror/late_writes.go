package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"time"
)

const (
	// attemptNumberInterval is the least time between two writes of a key of which the later one supersedes the other.
	attemptNumberInterval = 50 * time.Millisecond
	// attemptNumberPeriod has fewer intervals than there are numbers. It ends with a second.
	attemptNumberPeriod = 54 * time.Minute
)

// keySyncKey is the context key of the *keySync that sends a request.
type keySyncKey struct{}

// numberAttempt presents all writes of a key as attempts of one SDK call. A photostore refuses an attempt once it
// has applied a later one with a higher number (invariant I6), so a write without a definite answer cannot undo
// the write that follows it. The number comes from the clock, so that it also grows across a restart. It wraps
// only between two seconds, whose dates decide from model.Format6 on. At any other store, the rechecks correct a late
// write.
func numberAttempt(ctx context.Context, request *http.Request, signingTime time.Time) {
	s, isForKey := ctx.Value(keySyncKey{}).(*keySync)
	if !isForKey || request.Method == http.MethodGet || request.Method == http.MethodHead ||
		request.URL.Query().Has("partNumber") { // Parts are concurrent, and change no object.
		return
	}
	number := int64(1) // The destination stores a row only for a higher one.
	if s.mayHaveLateWrite {
		s.lastRetrySecond.Store(signingTime.Unix())
	}
	// The destination would take a first attempt in the second of a retry for the late one.
	if s.mayHaveLateWrite || signingTime.Unix() == s.lastRetrySecond.Load() {
		number = 2 + int64(time.Duration(signingTime.UnixNano())%attemptNumberPeriod/attemptNumberInterval)
	}
	digest := sha256.Sum256([]byte(request.URL.Path))
	request.Header.Set("Amz-Sdk-Invocation-Id", fmt.Sprintf("%x", digest[:16]))
	request.Header.Set("Amz-Sdk-Request", fmt.Sprintf("attempt=%d", number))
}

// mustSupersedeWrite reports whether the key needs a write even if its copy is equal.
func (s *keySync) mustSupersedeWrite(isHolding bool) bool {
	return s.mayHaveLateWrite && !isHolding && !s.isForeign()
}

// recordWrite takes and returns the error of a write to the destination.
func (s *keySync) recordWrite(err error) error {
	if err != nil && !isRefusal(err) {
		s.mayHaveLateWrite = true
		time.Sleep(attemptNumberInterval) // The key's next write must get a higher number.
	}
	return err
}
