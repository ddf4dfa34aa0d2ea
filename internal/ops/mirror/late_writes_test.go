package mirror

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheUnansweredWriteHasALowerNumberThanItsRetry(t *testing.T) {
	t.Parallel()
	m, startedAt := &mirror{}, time.Unix(1e9, 0)
	getNumber := func(elapsed time.Duration, mayHaveLateWrite bool) (number int) {
		ctx := context.WithValue(t.Context(), keySyncKey{}, &keySync{mirror: m, mayHaveLateWrite: mayHaveLateWrite})
		request := httptest.NewRequest(http.MethodPut, "/photos/photo", nil)
		numberAttempt(ctx, request, startedAt.Add(elapsed))
		_, err := fmt.Sscanf(request.Header.Get("Amz-Sdk-Request"), "attempt=%d", &number)
		require.NoError(t, err)
		return number
	}
	require.Equal(t, 1, getNumber(0, false))
	retryNumber := getNumber(100*time.Millisecond, true)
	require.Greater(t, retryNumber, 1)
	require.Greater(t, getNumber(200*time.Millisecond, false), retryNumber, "a later write of the same second")
	require.Equal(t, 1, getNumber(time.Second, false))
}

func TestWriteAfterAnUnansweredOneHasAHigherNumberOrALaterDate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &keySync{mirror: &mirror{}, mayHaveLateWrite: true}
		ctx := context.WithValue(t.Context(), keySyncKey{}, s)
		var previousNumber uint16
		var previousDate int64
		for end := time.Now().Add(time.Hour); time.Now().Before(end); {
			request := httptest.NewRequest(http.MethodPut, "/photos/photo", nil)
			numberAttempt(ctx, request, time.Now())
			var number uint16
			_, err := fmt.Sscanf(request.Header.Get("Amz-Sdk-Request"), "attempt=%d", &number)
			require.NoError(t, err)
			require.True(t, number > 1 && (number > previousNumber || time.Now().Unix() > previousDate))
			previousNumber, previousDate = number, time.Now().Unix()
			require.Error(t, s.recordWrite(io.ErrUnexpectedEOF))
		}
	})
}
