package mirror

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

func (s *mockSites) setTargetLineage(lineage string) {
	s.runLocked(func() {
		s.interceptRequest = func(writer http.ResponseWriter, _ *http.Request) bool {
			writer.Header().Set(model.LineageHeader, lineage)
			return false
		}
	})
}

func TestDelayedUploadDoesNotOverwriteARestoredDestination(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.setTargetLineage("1")
		s.changeAndWait("photo", "original")
		synctest.Wait()
		m.OpenContent = func(ctx context.Context, object *model.Object, offset, length int64) (io.ReadCloser, error) {
			s.setTargetLineage("2")
			time.Sleep(2 * lineageLifetime)
			return openMockContent(ctx, object, offset, length)
		}
		s.changeAndWait("photo", "overwritten")
		s.runLocked(func() { require.Equal(t, "original", s.destination["photo"]) })
	})
}

func TestRestoredDestinationReceivesOnlyNewObjectsDuringTheHold(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() { // A gateway with a fast clock has dated the objects.
			s.editResolution = func(resolution *metaclient.Resolution) {
				resolution.Object.ModifiedAt += time.Hour.Milliseconds()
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
		stored, _ := m.queue.getState()
		require.Equal(t, 2, stored.Buckets["photos"].Scan.Number)
		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(targetCheckInterval)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}

func TestHiddenACLIsResetAfterTheHold(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		accessBlockStatus int
		changesACL        bool
	}{"changed ACL": {http.StatusNotFound, true}, "unreadable settings": {http.StatusForbidden, false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				s.changeAndWait("photo", "content")
				isReset := false
				s.runLocked(func() {
					s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
						query := request.URL.Query()
						if query.Has("publicAccessBlock") {
							writer.WriteHeader(test.accessBlockStatus)
						}
						isReset = isReset || request.Method == http.MethodPut
						return query.Has("publicAccessBlock") || query.Has("acl")
					}
				})
				require.NoError(t, m.beginHold("a test"))
				if test.changesACL {
					s.runLocked(func() {
						s.appendCommand(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
							Target: indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: "photo"}, IsPublic: new(false),
						}})
					})
				} else {
					require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
				}
				time.Sleep(2 * logReadDuration)
				s.runLocked(func() {
					require.False(t, isReset)
					require.Equal(t, test.changesACL, s.report.HeldCount > 0)
				})
				require.NoError(t, AcceptSource(m.Directory))
				time.Sleep(targetCheckInterval)
				s.runLocked(func() { require.True(t, isReset) })
			})
		})
	}
}

// hangingTransport never answers its first request.
type hangingTransport struct {
	next         http.RoundTripper
	requestCount atomic.Int64
}

func (h *hangingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if h.requestCount.Add(1) > 1 {
		return h.next.RoundTrip(request)
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestLineageCheckDoesNotWaitForAHungConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.setTargetLineage("1")
		m.destination.httpClient.Transport = &hangingTransport{next: s}
		startedAt := time.Now()
		require.NoError(t, m.checkLineage(t.Context(), mockSourceBucket.Name))
		require.Less(t, time.Since(startedAt), time.Second)
	})
}

func TestRefusedLineageCheckPermitsNoWrite(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusTooManyRequests, http.StatusForbidden, http.StatusNotFound} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _, stop := startMockMirror(t, 0)
				defer stop()
				s.setTargetLineage("1")
				s.changeAndWait("photo", "original")
				s.runLocked(func() {
					s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
						isRefused := request.Method == http.MethodHead && request.URL.Path == "/photos"
						if isRefused {
							writer.WriteHeader(status)
						}
						return isRefused
					}
				})
				time.Sleep(2 * lineageLifetime)
				s.changeAndWait("photo", "overwritten")
				s.runLocked(func() { require.Equal(t, "original", s.destination["photo"]) })
				s.setTargetLineage("1")
				time.Sleep(2 * time.Minute)
				s.runLocked(func() { require.Equal(t, s.source, s.destination) })
			})
		})
	}
}
