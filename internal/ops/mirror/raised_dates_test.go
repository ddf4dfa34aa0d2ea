package mirror

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
)

func TestRestoredDestinationReceivesNoOldObjectWithARaisedDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) {
				if object := resolution.Object; object != nil {
					object.Origin.TimeOffset = time.Hour.Milliseconds()
					object.ModifiedAt += object.Origin.TimeOffset
				}
			}
		})
		s.setTargetLineage("1")
		s.changeAndWait("deleted", "content")
		s.setTargetLineage("2")
		s.runLocked(func() { clear(s.destination) })
		time.Sleep(2 * targetCheckInterval)
		s.changeAndWait("new", "content")
		s.runLocked(func() {
			require.Equal(t, map[string]string{"new": "content"}, s.destination)
			require.EqualValues(t, 1, s.report.HeldCount)
		})
	})
}
