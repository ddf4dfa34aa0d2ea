package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// checkRetryOrder signs two writes of a key after one without an answer. A photostore refuses the first after the
// second only if its attempt number is lower.
func checkRetryOrder(t *testing.T, firstTime time.Time, interval time.Duration) error {
	ctx := context.WithValue(t.Context(), keySyncKey{}, &keySync{mirror: &mirror{}, mayHaveLateWrite: true})
	var numbers [2]int
	for index, signingTime := range []time.Time{firstTime, firstTime.Add(interval)} {
		request := httptest.NewRequest(http.MethodPut, "/photos/photo", nil)
		numberAttempt(ctx, request, signingTime)
		_, err := fmt.Sscanf(request.Header.Get("Amz-Sdk-Request"), "attempt=%d", &numbers[index])
		require.NoError(t, err)
	}
	if numbers[1] <= numbers[0] {
		return fmt.Errorf("attempt %d follows attempt %d after %s", numbers[1], numbers[0], interval)
	}
	return nil
}

func TestKnownBugMirrorRetryLacksAHigherAttemptNumber(t *testing.T) {
	t.Parallel()
	wrapTime := time.Unix(0, 0).Add(500_000 * (math.MaxUint16 - 1) * attemptNumberInterval)
	require.NoError(t, checkRetryOrder(t, wrapTime, 2*time.Second))
	t.Run("within 50 ms", func(t *testing.T) {
		knownbug.ExpectFailure(t, checkRetryOrder(t, wrapTime, 40*time.Millisecond))
	})
	t.Run("across the wrap", func(t *testing.T) {
		knownbug.ExpectFailure(t, checkRetryOrder(t, wrapTime.Add(-time.Second), 2*time.Second))
	})
}

// checkRevertedDelete restores a foreign destination to its state before the last delete.
func checkRevertedDelete(t *testing.T, restartsMirror bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer func() { stop() }()
		s.changeAndWait("dir/photo", "content")
		s.changeAndWait("dir/photo", "")
		if restartsMirror {
			stop()
			_, stop = s.startMirror(t, m.Directory, 0)
			time.Sleep(2 * logReadDuration)
		}
		s.runLocked(func() {
			require.Empty(t, s.destination)
			s.destination["dir/photo"] = "content"
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isFullListing := request.URL.Query().Has("list-type") && !request.URL.Query().Has("prefix")
				if isFullListing {
					s.writeListing(writer, "dir/")
				}
				return isFullListing
			}
		})
		time.Sleep(time.Hour)
		s.runLocked(func() {
			if len(s.destination) > 0 {
				violation = errors.New("the destination has the deleted key an hour after its restore")
			}
		})
	})
	return violation
}

// changeTags gives every object of the source one tag, and returns when the mirror has read that change of key.
func (s *mockSites) changeTags(key string) {
	tags := []model.Pair{{Name: "album", Value: "summer"}}
	s.runLocked(func() {
		s.editResolution = func(resolution *metaclient.Resolution) { resolution.Object.Attributes.Tags = tags }
		s.appendCommand(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: key}, SetTags: true, Tags: tags,
		}})
	})
	time.Sleep(2 * logReadDuration)
}

// checkRevertedTags restores a foreign destination to its state before the last change of tags.
func checkRevertedTags(t *testing.T, losesObject bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		hasTag := false
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isTagging := request.URL.Query().Has("tagging")
				switch {
				case request.Method == http.MethodPut:
					hasTag = hasTag || isTagging || request.Header.Get("X-Amz-Tagging") != ""
				case isTagging && hasTag:
					fmt.Fprint(writer,
						"<Tagging><TagSet><Tag><Key>album</Key><Value>summer</Value></Tag></TagSet></Tagging>")
				case isTagging:
					fmt.Fprint(writer, "<Tagging><TagSet/></Tagging>")
				case hasTag:
					writer.Header().Set("X-Amz-Tagging-Count", "1")
				}
				return isTagging
			}
		})
		s.changeTags("photo")
		s.runLocked(func() {
			require.True(t, hasTag)
			require.Zero(t, s.report.FailedCount)
			if hasTag = false; losesObject {
				clear(s.destination)
			}
		})
		time.Sleep(time.Hour)
		s.runLocked(func() {
			if !hasTag {
				violation = errors.New("the copy lacks its tag an hour after the restore of the destination")
			}
		})
	})
	return violation
}

func TestKnownBugMirrorMissesARestoreOfAForeignDestination(t *testing.T) {
	t.Parallel()
	t.Run("tags", func(t *testing.T) {
		require.NoError(t, checkRevertedTags(t, true))
		knownbug.ExpectFailure(t, checkRevertedTags(t, false))
	})
	t.Run("delete before a restart", func(t *testing.T) {
		require.NoError(t, checkRevertedDelete(t, false))
		knownbug.ExpectFailure(t, checkRevertedDelete(t, true))
	})
}

// checkRenameAtFullDestination renames an object while the destination refuses every PUT.
func checkRenameAtFullDestination(t *testing.T, hasPendingChange bool) (violation error) {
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
		if hasPendingChange {
			s.changeTags("old-name")
		}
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

func TestKnownBugRenameAfterAPendingChangeLosesBothNames(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRenameAtFullDestination(t, false))
	knownbug.ExpectFailure(t, checkRenameAtFullDestination(t, true))
}

// checkDelayedCopyUnderPolicy deletes an object whose copy a bucket policy publishes.
func checkDelayedCopyUnderPolicy(t *testing.T, versioning string) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, time.Hour)
		defer stop()
		s.changeAndWait("photo", "content")
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				switch query := request.URL.Query(); {
				case query.Has("policy"):
					fmt.Fprint(writer, `{"Statement": {"Effect": "Allow", "Principal": "*",
						"Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}}`)
				case query.Has("versioning"):
					fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>",
						versioning)
				default:
					return false
				}
				return true
			}
		})
		s.changeAndWait("photo", "")
		response, err := s.RoundTrip(httptest.NewRequest(http.MethodGet, "/photos/photo", nil))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			violation = errors.New("an anonymous GET of the deleted object succeeds at the destination")
		}
	})
	return violation
}

func TestKnownBugPolicyPublishesADelayedCopy(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkDelayedCopyUnderPolicy(t, "Enabled"))
	knownbug.ExpectFailure(t, checkDelayedCopyUnderPolicy(t, ""))
}
