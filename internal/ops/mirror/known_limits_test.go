package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/test/knownbug"
)

// countRevivedObjects writes an object through a gateway whose clock is fast by clockOffset, and restores
// the destination without it. It returns the number of objects at the destination during the hold.
func countRevivedObjects(t *testing.T, clockOffset time.Duration) (objectCount int) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) {
				resolution.Object.ModifiedAt += clockOffset.Milliseconds()
			}
		})
		s.setTargetLineage("1")
		s.changeAndWait("deleted", "content")
		s.setTargetLineage("2")
		s.runLocked(func() { clear(s.destination) })
		time.Sleep(2 * targetCheckInterval)
		s.runLocked(func() {
			objectCount = len(s.destination)
			require.EqualValues(t, 1-objectCount, s.report.HeldCount)
		})
	})
	return objectCount
}

func TestKnownBugRestoredDestinationReceivesAFastGatewaysOldObject(t *testing.T) {
	require.Zero(t, countRevivedObjects(t, 0))
	var violation error
	if countRevivedObjects(t, time.Hour) > 0 {
		violation = errors.New("the mirror uploaded an object that is older than the hold")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugLagOmitsAnOverloadedRetryAfterAnotherError(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		startedAt := time.Now().UnixMilli()
		require.NoError(t, m.beginHold("a test"))
		s.runLocked(func() { s.source["photo"], s.writeStatus = "content", http.StatusServiceUnavailable })
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(logReadDuration + time.Second)
		s.runLocked(func() { require.LessOrEqual(t, s.report.CurrentAt, startedAt) })
		for _, status := range []int{http.StatusForbidden, http.StatusServiceUnavailable} {
			s.runLocked(func() { s.writeStatus = status })
			time.Sleep(logReadDuration)
		}
		s.runLocked(func() {
			require.Empty(t, s.destination)
			require.EqualValues(t, 1, s.report.FailedCount)
			if s.report.CurrentAt > startedAt {
				violation = fmt.Errorf("CurrentAt is %d ms after the waiting change", s.report.CurrentAt-startedAt)
			}
		})
	})
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugDelayedCopyStaysPublic(t *testing.T) {
	require.False(t, isDelayedCopyPublic(t, "ACL"))
	for _, scenario := range []string{"promoted version", "disabled ACLs"} {
		t.Run(scenario, func(t *testing.T) {
			var violation error
			if isDelayedCopyPublic(t, scenario) {
				violation = errors.New("the copy is public, although its object was private before the delete")
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}

// isDelayedCopyPublic makes a public object private as scenario says, and deletes it before the mirror reads it.
func isDelayedCopyPublic(t *testing.T, scenario string) bool {
	isPublic := true
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 4*logReadDuration)
		defer stop()
		s.changeAndWait("photo", "content")
		synctest.Wait() // One page of the log must have both changes.
		hasDisabledACLs := scenario == "disabled ACLs"
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				switch {
				case !request.URL.Query().Has("acl"):
					return false
				case request.Method == http.MethodPut && hasDisabledACLs:
					writer.WriteHeader(http.StatusBadRequest)
					fmt.Fprint(writer, "<Error><Code>AccessControlListNotSupported</Code></Error>")
				case request.Method == http.MethodPut:
					isPublic = request.Header.Get("X-Amz-Acl") != "private"
				case isPublic && !hasDisabledACLs:
					fmt.Fprint(writer, "<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>", allUsersURI,
						"</URI></Grantee></Grant></AccessControlList></AccessControlPolicy>")
				}
				return true
			}
			switch target := (indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: "photo"}); scenario {
			case "promoted version": // The removal of the public version promotes a private one.
				s.appendCommand(indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{Target: target, Version: 1000}})
			case "ACL", "disabled ACLs":
				change := &indexcmd.UpdateObject{Target: target, IsPublic: new(false)}
				s.appendCommand(indexcmd.Command{UpdateObject: change})
			}
		})
		s.changeSource("photo", "")
		time.Sleep(logReadDuration + time.Minute)
		s.runLocked(func() { hasDisabledACLs = false })
		time.Sleep(time.Minute)
		s.runLocked(func() {
			require.EqualValues(t, 1, s.report.DelayedCount)
			require.Equal(t, "content", s.destination["photo"])
		})
	})
	return isPublic
}
