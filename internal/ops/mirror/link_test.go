package mirror

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
				s.destination["video"] = "content"
				writeMultipartResponse(writer, request)
				return true
			}
		})
		s.changeSource("video", "content")
		time.Sleep(logReadDuration + time.Minute)
		s.runLocked(func() { require.Equal(t, []string{"POST", "PUT", "PUT", "POST"}, methods) })
	})
}

func TestMissingBucketReceivesNoFurtherBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{},
			configureMirror: func(m *mirror) { m.Buckets["avatars"] = "avatars" },
		}
		m, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		uploadCount := 0
		s.runLocked(func() {
			s.source["photo"] = "content"
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				if request.Method == http.MethodPut && request.URL.Path == "/photos/photo" {
					uploadCount++
				}
				return strings.HasPrefix(request.URL.Path, "/photos") && respondNoSuchBucket(writer, request)
			}
		})
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(time.Minute / 2)
		s.runLocked(func() {
			require.Equal(t, 1, uploadCount)
			s.interceptRequest = nil
		})
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}

func TestTransferLimitRecoversFromTimeouts(t *testing.T) {
	t.Parallel()
	const transferCount = 4000
	for name, test := range map[string]struct {
		latency   time.Duration
		isDropped func(index int) bool
	}{
		"sporadic timeouts":       {time.Second, func(index int) bool { return index%10 == 0 }},
		"outage and high latency": {6 * time.Second, func(index int) bool { return index < 400 }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				content := sourceContent{bytes: semaphore.NewWeighted(1), transfers: &transferLimiter{}}
				var running sync.WaitGroup
				var lastDelay time.Duration
				for index := range transferCount {
					queuedAt := time.Now()
					running.Go(func() {
						_ = content.streamRange(t.Context(), 0, 0, func(ctx context.Context, _ io.Reader) error {
							if index == transferCount-1 {
								lastDelay = time.Since(queuedAt)
							}
							if test.isDropped(index) {
								return wait.Sleep(ctx, time.Hour)
							}
							return wait.Sleep(ctx, test.latency)
						})
					})
					time.Sleep(time.Second / 20)
				}
				running.Wait()
				require.Zero(t, lastDelay)
			})
		})
	}
}

func TestObjectAboveThePutLimitIsCopiedInParts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{source: map[string]string{"video": "content"}, destination: map[string]string{}}
		s.configureMirror = func(m *mirror) {
			m.destination.maxPutSize = 4
			m.OpenContent = func(_ context.Context, object *model.Object, offset, length int64) (io.ReadCloser, error) {
				return io.NopCloser(strings.NewReader(object.Key[offset : offset+length])), nil
			}
			m.destination.httpClient.Transport = &multipartTransport{sites: s, partsByNumber: map[string]string{}}
		}
		m, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
		for expectedCount, content := range []string{"content", "changed"} {
			s.runLocked(func() { s.destination["video"] = content })
			require.NoError(t, m.beginHold("a test"))
			require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
			time.Sleep(time.Minute)
			s.runLocked(func() { require.EqualValues(t, expectedCount, s.report.HeldCount) })
		}
	})
}

// multipartTransport accepts the object "video" only in two parts, and gives it the ETag of a multipart upload.
type multipartTransport struct {
	sites         *mockSites
	partsByNumber map[string]string
}

func (m *multipartTransport) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	query, writer := request.URL.Query(), httptest.NewRecorder()
	switch {
	case query.Has("uploads"):
	case query.Has("partNumber"):
		var body []byte
		body, err = io.ReadAll(request.Body)
		m.sites.runLocked(func() { m.partsByNumber[query.Get("partNumber")] = string(body) })
	case query.Has("uploadId"):
		m.sites.runLocked(func() { m.sites.destination["video"] = m.partsByNumber["1"] + m.partsByNumber["2"] })
	case request.Method == http.MethodPut:
		writer.WriteHeader(http.StatusBadRequest)
	default:
		response, err := m.sites.RoundTrip(request)
		if err == nil {
			response.Header.Set("ETag", `"digest-2"`)
		}
		return response, err
	}
	writeMultipartResponse(writer, request)
	return writer.Result(), err
}

func writeMultipartResponse(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("ETag", `"part"`)
	if request.URL.Query().Has("uploads") {
		fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	} else {
		fmt.Fprint(writer, "<CompleteMultipartUploadResult/>")
	}
}
