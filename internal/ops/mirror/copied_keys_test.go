package mirror

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The mock's listing of the destination omits every key.
func TestScanDeletesAKeyThatMinIODoesNotList(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const key = "Qz7kX2wV/b9Lm4RtY"
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, _ *http.Request) bool {
				writer.Header().Set("Server", "nginx")
				return false
			}
		})
		s.changeSource("kept/thumbnail", "content")
		s.changeAndWait(key, "content")
		s.runLocked(func() { delete(s.source, key) })
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(4 * logReadDuration)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
		require.NotContains(t, readQueueFiles(t, m), key)
	})
}

func TestUpgradedMirrorRecordsItsCopiedKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		s.changeAndWait("photo/thumbnail", "content")
		require.NoError(t, m.queue.updateState(func(stored *state, u *update) {
			u.deleteCopiedKeys("photos")
			stored.HasCopiedKeys = false
		}))
		stop()
		m, stop = s.startMirror(t, m.Directory, 0)
		defer stop()
		s.runLocked(func() { clear(s.source) })
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Empty(t, s.destination) })
	})
}
