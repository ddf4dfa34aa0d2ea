package mirror

import (
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

func TestKnownBugMaintenancePageWithARequestIDCountsAsSuccess(t *testing.T) {
	sendUpload := func(requestID string) error {
		d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(requestIDHeader, requestID)
			fmt.Fprint(writer, "<html><body>Back soon</body></html>")
		})
		return d.sendPut(t.Context(), location{"photos", "photo"}, http.Header{},
			strings.NewReader("hello"), &model.Object{Size: 5})
	}
	require.ErrorIs(t, sendUpload(""), errUnconfirmedResponse)
	var violation error
	if sendUpload("1") == nil {
		violation = errors.New("an HTML page without an ETag has confirmed the upload")
	}
	knownbug.ExpectFailure(t, violation)
}

// checkGapRemovesHiddenGrant compares an object that became private in a gap of the log. Its copy is in a bucket that
// has disabled ACLs since, so only an upload removes the public grant. history is nil before format 4.
func checkGapRemovesHiddenGrant(t *testing.T, history *model.AttributeHistory) error {
	violation := errors.New("the comparison has not uploaded the object, so its copy keeps the hidden grant")
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		if history != nil {
			history.ChangedAt = time.Now().UnixMilli()
		}
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) { resolution.Object.History = history }
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				if isUpload(request) {
					violation = nil
				} else if request.Method == http.MethodPut {
					writer.WriteHeader(http.StatusBadRequest)
				}
				return request.URL.Query().Has("acl")
			}
		})
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(maxClockSkew + time.Minute)
	})
	return violation
}

func TestKnownBugGapBeforeFormat4KeepsAHiddenGrant(t *testing.T) {
	require.NoError(t, checkGapRemovesHiddenGrant(t, &model.AttributeHistory{}))
	knownbug.ExpectFailure(t, checkGapRemovesHiddenGrant(t, nil))
}

func TestDestinationWithoutRequestIDsGetsEveryChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		for _, content := range []string{"content", "changed", ""} {
			s.runLocked(func() {
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					writer.Header().Del(requestIDHeader)
					if isUpload(request) {
						writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))))
					}
					return false
				}
			})
			s.changeAndWait("photo", content)
			s.runLocked(func() {
				require.Equal(t, s.source, s.destination)
				require.Zero(t, s.report.FailedCount)
			})
		}
	})
}
