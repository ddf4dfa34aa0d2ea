package mirror

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// The object became private in a gap of the log, before format 4 recorded such changes. Its copy is in a bucket that
// has disabled ACLs since, so only an upload removes the public grant.
func TestGapBeforeFormat4RemovesAHiddenGrantOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		s.changeAndWait("photo", "content")
		stop()
		copiedAt, uploadCount := time.Now(), 0
		time.Sleep(time.Hour)
		s.changeSource("other", "")
		s.logStart, s.settings.Format4UpgradedAt = model.LogIndex(len(s.log)), time.Now().UnixMilli()
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			if isUpload(request) {
				copiedAt, uploadCount = time.Now(), uploadCount+1
			} else if request.Method == http.MethodPut {
				writer.WriteHeader(http.StatusBadRequest)
			}
			writer.Header().Set("Last-Modified", copiedAt.UTC().Format(http.TimeFormat))
			return request.URL.Query().Has("acl")
		}
		time.Sleep(time.Hour)
		m, stop = s.startMirror(t, m.Directory, 0)
		defer stop()
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.Equal(t, 1, uploadCount) })
		require.NoError(t, m.queue.updateState(func(edited *state, u *update) { edited.restartScan(u, "photos", 0) }))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, 1, uploadCount) })
	})
}

func TestOnlyARestoreWithALossStartsAHold(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		editSource    func(s *mockSites)
		expectsHold   bool
		expectedScans int
	}{
		"exact, with the log":    {func(*mockSites) {}, false, 1},
		"exact, without the log": {func(s *mockSites) { s.logStart = model.LogIndex(len(s.log)) }, false, 2},
		"new lineage":            {func(s *mockSites) { s.sourceLineage++ }, true, 2},
		"shorter log":            {func(s *mockSites) { s.log = nil }, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				s.changeAndWait("photo", "first")
				stop()
				s.changeSource("photo", "second")
				s.sourceGroup++
				test.editSource(s)
				m, stop = s.startMirror(t, m.Directory, 0)
				defer stop()
				time.Sleep(3 * logReadDuration)
				stored, _ := m.queue.getState()
				require.Equal(t, test.expectsHold, stored.HoldReason != "")
				require.Equal(t, test.expectedScans, stored.Buckets["photos"].Scan.Number)
				s.runLocked(func() { require.Equal(t, test.expectsHold, s.destination["photo"] == "first") })
			})
		})
	}
}
