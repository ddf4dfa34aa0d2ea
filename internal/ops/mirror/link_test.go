package mirror

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// sharedLink carries one PUT a second, and divides that rate equally among the concurrent ones.
type sharedLink struct {
	next http.RoundTripper
	slot chan struct{}
}

func (l sharedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	const packetCount = 10
	for index := 0; index < packetCount && request.Method == http.MethodPut; index++ {
		l.slot <- struct{}{}
		err := wait.Sleep(request.Context(), time.Second/packetCount)
		<-l.slot
		if err != nil {
			return nil, err
		}
	}
	return l.next.RoundTrip(request)
}

func TestFirstCopyConvergesOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 60
		s := &mockSites{source: map[string]string{}, destination: map[string]string{}}
		for index := range objectCount {
			s.source[fmt.Sprint("photo", index)] = "content"
		}
		s.configureMirror = func(m *mirror) {
			m.Concurrency = objectCount * backgroundDivisor
			m.destination.httpClient.Transport = sharedLink{s, make(chan struct{}, 1)}
		}
		_, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		time.Sleep(2 * objectCount * time.Second)
		s.runLocked(func() { require.Len(t, s.destination, objectCount) })
	})
}

func TestRefusedBucketDoesNotStopAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{},
			configureMirror: func(m *mirror) { m.Buckets["avatars"] = "avatars" },
		}
		m, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		s.runLocked(func() {
			s.source["photo"] = "content" // Both source buckets list it.
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isRefused := strings.HasPrefix(request.URL.Path, "/avatars")
				if isRefused {
					writer.WriteHeader(http.StatusForbidden)
				}
				return isRefused
			}
		})
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(time.Minute)
		s.runLocked(func() {
			require.Equal(t, s.source, s.destination)
			require.EqualValues(t, 1, s.report.FailedCount)
		})
	})
}

func TestFailedPartIsRepeatedWithinItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		var methods []string
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) {
				resolution.Object.PartCount = 1
				resolution.Object.Parts = []model.PartSummary{{Size: resolution.Object.Size}}
			}
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				if query := request.URL.Query(); !query.Has("uploads") && !query.Has("uploadId") {
					return false
				}
				if methods = append(methods, request.Method); len(methods) == 2 {
					writer.WriteHeader(http.StatusBadGateway)
				}
				fmt.Fprint(writer, "<Result><UploadId>1</UploadId></Result>")
				return true
			}
		})
		s.changeSource("video", "content")
		time.Sleep(logReadDuration + time.Minute)
		s.runLocked(func() { require.Equal(t, []string{"POST", "PUT", "PUT", "POST"}, methods) })
	})
}
