package mirror

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

func respondNotFound(writer http.ResponseWriter, _ *http.Request) bool {
	writer.WriteHeader(http.StatusNotFound)
	return true
}

func TestNotFoundFromAProxyDoesNotDropADelete(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, time.Second)
		defer stop()
		s.changeAndWait("photo", "content")
		s.runLocked(func() { s.interceptRequest = respondNotFound })
		s.changeAndWait("photo", "")
		s.runLocked(func() { s.interceptRequest = nil })
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Empty(t, s.destination) })
	})
}

func TestACLSettingThatOnlyAWorkerHasReadIsCorrected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		var sentACLs []string
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) {
				resolution.Object.Attributes.IsPublic = true
				if len(sentACLs) == 0 {
					bucket := *mockSourceBucket
					bucket.Documents = map[model.DocumentKind][]byte{
						model.DocumentOwnership: []byte(model.BucketOwnerEnforced),
					}
					resolution.Bucket = &bucket
				}
			}
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				if request.Method == http.MethodPut {
					sentACLs = append(sentACLs, request.Header.Get("X-Amz-Acl"))
				}
				isACLRequest := request.URL.Query().Has("acl")
				if isACLRequest && request.Method == http.MethodGet {
					fmt.Fprint(writer, "<AccessControlPolicy/>")
				}
				return isACLRequest
			}
		})
		s.changeAndWait("photo", "content")
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Contains(t, sentACLs, "public-read") })
	})
}

func TestChangeWithAnEqualETagDoesNotReadTheCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		content, downloadCount := strings.Repeat("x", mockPhotoSize+1), 0
		s.changeAndWait("photo", content)
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isDownload := request.URL.Query().Get("x-id") == "GetObject"
				if isDownload {
					downloadCount++
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
				return isDownload
			}
		})
		s.changeAndWait("photo", content)
		s.runLocked(func() { require.Zero(t, downloadCount) })
		require.Zero(t, countTasks(m))
	})
}

func TestEmptiedDestinationIsNoticedDespiteACopyOfTheOldestObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("oldest", "content")
		s.changeAndWait("photo", "content")
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { s.destination = map[string]string{"oldest": "content"} })
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.Contains(t, s.destination, "photo") })
	})
}

func TestLongTagsNeedNoTaggingRequestIfTheHeaderIsAccepted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		var sentTags []string
		value := strings.Repeat("x", maxTagHeaderSize)
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) {
				resolution.Object.Attributes.Tags = []model.Pair{{Name: "caption", Value: value}}
			}
			s.interceptRequest = func(_ http.ResponseWriter, request *http.Request) bool {
				if request.Method == http.MethodPut {
					sentTags = append(sentTags, request.Header.Get("X-Amz-Tagging"))
				}
				return false
			}
		})
		s.changeAndWait("photo", "content")
		s.runLocked(func() { require.Equal(t, []string{"caption=" + value}, sentTags) })
	})
}

func TestEmptiedDestinationIsNoticedDespiteAFailedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				return request.Method == http.MethodPut && request.URL.Path == "/photos/failed" &&
					respondNotFound(writer, request)
			}
		})
		s.changeSource("failed", "content")
		s.changeAndWait("photo", "content")
		time.Sleep(logReadDuration)
		stored, _ := m.queue.getState()
		require.Equal(t, 1, stored.Buckets["photos"].Scan.Number, "the failed key has started a scan")
		s.runLocked(func() { clear(s.destination) })
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.Contains(t, s.destination, "photo") })
	})
}

func TestEmptiedDestinationIsNoticedDespiteARecheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		require.NoError(t, m.queue.updateTasks(func(u *update) {
			u.addTask(laneRechecks, time.Hour, task{Name: objectName{Bucket: "photos", Key: "other"}})
		}))
		s.runLocked(func() { clear(s.destination) })
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.Contains(t, s.destination, "photo") })
	})
}
