package mirror

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
)

func TestDelayedCopyIsPrivateIfItsObjectMayHaveBeen(t *testing.T) {
	for name, expectsPublic := range map[string]bool{
		"plain delete": true, "tags": true, "later scan": true, "refused ACL": true,
		"ACL": false, "overwrite": false, "ignored ACLs": false,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { testDelayedCopyACL(t, name, expectsPublic) })
		})
	}
}

func testDelayedCopyACL(t *testing.T, scenario string, expectsPublic bool) {
	const deleteDelay = 4 * logReadDuration
	s, m, stop := startMockMirror(t, deleteDelay)
	defer stop()
	s.changeAndWait("photo", "content")
	synctest.Wait() // One page of the log must have all of the following changes.
	isPublic := true
	s.runLocked(func() {
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			switch query := request.URL.Query(); {
			case query.Has("list-type"):
				fmt.Fprint(writer, "<ListBucketResult><Contents><Key>photo</Key></Contents></ListBucketResult>")
			case !query.Has("acl"):
				return false
			case request.Method == http.MethodPut && scenario == "refused ACL":
				writer.WriteHeader(http.StatusForbidden)
			case request.Method == http.MethodPut:
				isPublic = request.Header.Get("X-Amz-Acl") != "private"
			case isPublic:
				fmt.Fprint(writer, "<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>", allUsersURI,
					"</URI></Grantee></Grant></AccessControlList></AccessControlPolicy>")
			}
			return true
		}
		change := &indexcmd.UpdateObject{Target: indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: "photo"}}
		if scenario == "ACL" || scenario == "refused ACL" {
			change.IsPublic = new(false)
		}
		if change.IsPublic != nil || scenario == "tags" {
			s.appendCommand(indexcmd.Command{UpdateObject: change})
		}
	})
	if scenario == "overwrite" {
		s.changeSource("photo", "private content")
	}
	s.changeAndWait("photo", "")
	require.NoError(t, m.queue.updateState(func(edited *state, u *update) {
		edited.recordACLSetting(u, "photos", scenario == "ignored ACLs")
		if scenario == "later scan" {
			edited.restartScan(u, "photos", edited.FollowedAt)
		}
	}))
	time.Sleep(time.Minute)
	s.runLocked(func() {
		require.Equal(t, expectsPublic, isPublic)
		require.Equal(t, "content", s.destination["photo"])
	})
	time.Sleep(deleteDelay)
	s.runLocked(func() { require.Empty(t, s.destination) })
}

func TestDelayedDeleteWithSkipsACLsNeedsNoACLPermission(t *testing.T) {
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
	d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
	})
	s := keySync{
		mirror: &mirror{Config: Config{SkipsACLs: true, Buckets: map[string]string{"a": "a"}}, destination: d},
		name:   objectName{Bucket: "a", Key: "photo"}, mayRevokeAccess: true, mayContinueScan: true,
	}
	require.Equal(t, http.StatusForbidden, getStatus(s.restrictDelayedCopy(t.Context(), state{})))
}
