package mirror

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

// checkRenameAtFullDestination renames an object while the destination refuses every PUT.
func checkRenameAtFullDestination(t *testing.T, changeOldName func(*mockSites)) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("old-name", "content")
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				switch {
				case request.Method == http.MethodPut:
					writer.WriteHeader(http.StatusInsufficientStorage)
				case request.URL.Query().Has("tagging"):
					fmt.Fprint(writer, "<Tagging><TagSet/></Tagging>")
				default:
					return false
				}
				return true
			}
		})
		changeOldName(s)
		s.changeSource("new-name", "content")
		s.changeAndWait("old-name", "")
		s.runLocked(func() {
			if !maps.Equal(s.destination, map[string]string{"old-name": "content"}) {
				violation = fmt.Errorf("the destination has %v, expected old-name", s.destination)
			}
		})
	})
	return violation
}

func TestRenameAfterAPendingChangeKeepsTheOldName(t *testing.T) {
	t.Parallel()
	for name, changeOldName := range map[string]func(*mockSites){
		"no change":        func(*mockSites) {},
		"refused tags":     func(s *mockSites) { s.changeTags("old-name") },
		"refused upload":   func(s *mockSites) { s.changeAndWait("old-name", "content") },
		"in the same page": func(s *mockSites) { s.changeSource("old-name", "content") },
	} {
		assert.NoError(t, checkRenameAtFullDestination(t, changeOldName), name)
	}
}

func TestRenamedObjectKeepsANameAtAQuota(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer func() { stop() }()
		s.changeSource("obsolete", "obsolete content")
		s.changeAndWait("old-name", "content")
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				if request.Method == http.MethodPut {
					writer.WriteHeader(http.StatusForbidden)
				}
				return request.Method == http.MethodPut
			}
		})
		s.changeAndWait("new-name", "content")
		stop()
		s.changeSource("old-name", "")
		_, stop = s.startMirror(t, m.Directory, 0)
		s.changeAndWait("obsolete", "")
		s.runLocked(func() {
			require.Equal(t, map[string]string{"old-name": "content"}, s.destination)
			s.interceptRequest = nil
		})
		time.Sleep(2 * maxLaneRetryDelay)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}
