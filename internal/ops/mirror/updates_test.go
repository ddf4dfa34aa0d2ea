package mirror

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedCopyIsPrivate(t *testing.T) {
	t.Parallel()
	for refusalCode, expectedFailedCount := range map[string]int64{
		"": 0, "AccessControlListNotSupported": 0, "AccessDenied": 1,
	} {
		t.Run(refusalCode, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { testDelayedCopyACL(t, refusalCode, expectedFailedCount) })
		})
	}
}

// testDelayedCopyACL answers PutObjectAcl with refusalCode, unless that is empty.
func testDelayedCopyACL(t *testing.T, refusalCode string, expectedFailedCount int64) {
	const deleteDelay = 4 * logReadDuration
	s, _, stop := startMockMirror(t, deleteDelay)
	defer stop()
	s.changeAndWait("photo", "content")
	isPublic := true
	s.runLocked(func() {
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			switch {
			case request.Header.Get("X-Amz-Copy-Source") == "photos/photo" && refusalCode != "AccessDenied":
				isPublic = false
				fmt.Fprint(writer, "<CopyObjectResult/>")
			case !request.URL.Query().Has("acl") && request.Header.Get("X-Amz-Copy-Source") == "":
				return false
			case request.Method == http.MethodPut && refusalCode != "":
				writer.WriteHeader(http.StatusBadRequest)
				fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", refusalCode)
			case request.Method == http.MethodPut:
				isPublic = request.Header.Get("X-Amz-Acl") != "private"
			case isPublic && refusalCode != "AccessControlListNotSupported":
				fmt.Fprint(writer, "<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>", allUsersURI,
					"</URI></Grantee></Grant></AccessControlList></AccessControlPolicy>")
			}
			return true
		}
	})
	s.changeAndWait("photo", "")
	s.runLocked(func() {
		require.Equal(t, expectedFailedCount, s.report.FailedCount)
		require.Equal(t, expectedFailedCount > 0, isPublic)
		require.Equal(t, "content", s.destination["photo"])
	})
	time.Sleep(deleteDelay)
	s.runLocked(func() { require.Empty(t, s.destination) })
}

func TestDelayedDeleteWithSkipsACLsNeedsNoACLPermission(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{}}
		s.configureMirror = func(m *mirror) { m.SkipsACLs = true }
		_, stop := s.startMirror(t, t.TempDir(), 4*logReadDuration)
		defer stop()
		s.changeAndWait("photo", "content")
		synctest.Wait() // One page of the log must have both of the following changes.
		aclRequestCount := 0
		s.runLocked(func() {
			s.interceptRequest = func(_ http.ResponseWriter, request *http.Request) bool {
				if request.URL.Query().Has("acl") {
					aclRequestCount++
				}
				return false
			}
		})
		s.changeSource("photo", "new content")
		s.changeAndWait("photo", "")
		time.Sleep(time.Minute)
		s.runLocked(func() {
			require.Equal(t, "content", s.destination["photo"])
			require.Zero(t, aclRequestCount)
		})
	})
}

func TestRetryWithSkipsACLsChecksTheDelayedCopy(t *testing.T) {
	t.Parallel()
	d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
	})
	s := keySync{
		mirror: &mirror{
			Config: Config{SkipsACLs: true, Buckets: map[string]string{"a": "a"}}, destination: d, queue: &queue{},
		},
		name: objectName{Bucket: "a", Key: "photo"}, mayContinueScan: true,
	}
	require.Equal(t, http.StatusForbidden, getStatus(s.resetDelayedACL(t.Context())))
}
