package mirror

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenamedObjectKeepsANameAtAFullDestination(t *testing.T) {
	t.Parallel()
	for _, queuedCount := range []int{0, takenTaskCount + 10} {
		synctest.Test(t, func(t *testing.T) {
			s, _, stop := startMockMirror(t, 0)
			defer stop()
			s.changeSource("obsolete", "obsolete content")
			s.changeAndWait("old-name", "renamed content")
			s.runLocked(func() {
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					if request.Method == http.MethodPut {
						writer.WriteHeader(http.StatusInsufficientStorage)
					}
					return request.Method == http.MethodPut
				}
			})
			for index := range queuedCount {
				s.changeSource(fmt.Sprint("photo-", index), "content")
			}
			s.changeSource("new-name", "renamed content")
			s.changeSource("old-name", "")
			s.changeAndWait("obsolete", "")
			time.Sleep(time.Minute)
			s.runLocked(func() {
				require.Equal(t, map[string]string{"old-name": "renamed content"}, s.destination)
				s.interceptRequest = nil
			})
			time.Sleep(2 * logReadDuration)
			s.runLocked(func() {
				require.Equal(t, s.source, s.destination)
				require.Zero(t, s.report.FailedCount)
			})
		})
	}
}
