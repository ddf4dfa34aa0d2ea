package mirror

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

// checkRetryOrder signs two writes of a key after one without an answer. A photostore refuses the first after the
// second only if its attempt number is lower.
func checkRetryOrder(t *testing.T, firstTime time.Time, interval time.Duration) error {
	ctx := context.WithValue(t.Context(), keySyncKey{}, &keySync{mirror: &mirror{}, mayHaveLateWrite: true})
	var numbers [2]int
	for index, signingTime := range []time.Time{firstTime, firstTime.Add(interval)} {
		request := httptest.NewRequest(http.MethodPut, "/photos/photo", nil)
		numberAttempt(ctx, request, signingTime)
		_, err := fmt.Sscanf(request.Header.Get("Amz-Sdk-Request"), "attempt=%d", &numbers[index])
		require.NoError(t, err)
	}
	if numbers[1] <= numbers[0] {
		return fmt.Errorf("attempt %d follows attempt %d after %s", numbers[1], numbers[0], interval)
	}
	return nil
}

func TestKnownBugMirrorRetryLacksAHigherAttemptNumber(t *testing.T) {
	t.Parallel()
	wrapTime := time.Unix(0, 0).Add(500_000 * (math.MaxUint16 - 1) * attemptNumberInterval)
	require.NoError(t, checkRetryOrder(t, wrapTime, 2*time.Second))
	t.Run("within 50 ms", func(t *testing.T) {
		knownbug.ExpectFailure(t, checkRetryOrder(t, wrapTime, 40*time.Millisecond))
	})
	t.Run("across the wrap", func(t *testing.T) {
		knownbug.ExpectFailure(t, checkRetryOrder(t, wrapTime.Add(-time.Second), 2*time.Second))
	})
}
