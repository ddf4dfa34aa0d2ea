package mirror

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

func isUpload(request *http.Request) bool {
	return request.Method == http.MethodPut && request.URL.RawQuery == ""
}

func TestComparisonRenewsACopyThatPrecedesItsSource(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isRestored, hasExpiry bool
		expectedUploadCount   int
	}{"scan": {false, false, 1}, "hold with expiry": {true, true, 1}, "hold without expiry": {true, false, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				s.changeAndWait("photo", "content")
				copiedAt, uploadCount := time.Now(), 0
				time.Sleep(time.Minute)
				s.runLocked(func() {
					s.changeTimes["photo"] = time.Now().UnixMilli()
					s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
						if isUpload(request) {
							copiedAt, uploadCount = time.Now(), uploadCount+1
						}
						if test.hasExpiry {
							writer.Header().Set("X-Amz-Expiration", `rule-id="all"`)
						}
						writer.Header().Set("Last-Modified", copiedAt.UTC().Format(http.TimeFormat))
						return false
					}
				})
				for range 2 {
					require.NoError(t, m.restartAtEndOfLog(t.Context(), test.isRestored))
					time.Sleep(time.Minute)
				}
				s.runLocked(func() { require.Equal(t, test.expectedUploadCount, uploadCount) })
				require.Zero(t, countTasks(m))
			})
		})
	}
}

func TestHiddenPublicACLIsRemoved(t *testing.T) {
	t.Parallel()
	for _, aclStatus := range []int{http.StatusOK, http.StatusBadRequest} {
		t.Run(fmt.Sprint(aclStatus), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				s.changeAndWait("photo", strings.Repeat("x", mockPhotoSize+1))
				storedACL := "public-read"
				s.runLocked(func() {
					s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
						isACLRequest := request.URL.Query().Has("acl")
						if isUpload(request) || request.Method == http.MethodPut && aclStatus == http.StatusOK {
							storedACL = request.Header.Get("X-Amz-Acl")
						} else if request.Method == http.MethodPut {
							writer.WriteHeader(aclStatus)
						}
						return isACLRequest
					}
					s.appendCommand(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
						Target: indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: "photo"}, IsPublic: new(false),
					}})
				})
				time.Sleep(2 * logReadDuration)
				s.runLocked(func() { require.NotEqual(t, "public-read", storedACL) })
				require.Zero(t, countTasks(m))
			})
		})
	}
}

func TestExpiryAtTheDestinationStartsNoScan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		bucket := *mockSourceBucket
		bucket.Lifecycle = []model.LifecycleRule{{IsEnabled: true, ExpirationDate: time.Now().UnixMilli()}}
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) { resolution.Bucket = &bucket }
			clear(s.destination)
		})
		time.Sleep(4 * logReadDuration)
		stored, _ := m.queue.getState()
		require.Equal(t, 1, stored.Buckets["photos"].Scan.Number)
	})
}

func TestRestoredDestinationIsComparedAgain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		statusBeforeRestore int
		hasQueuedChange     bool
	}{
		"unreachable":       {http.StatusServiceUnavailable, false},
		"after a fail-over": {http.StatusForbidden, false},
		"queued change":     {http.StatusForbidden, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				lineage, status := "1", 0
				s.runLocked(func() {
					s.interceptRequest = func(writer http.ResponseWriter, _ *http.Request) bool {
						writer.Header().Set("X-Photostore-Lineage", lineage)
						if status != 0 {
							writer.WriteHeader(status)
						}
						return status != 0
					}
				})
				s.changeAndWait("photo", "source")
				s.runLocked(func() { status = test.statusBeforeRestore })
				if test.hasQueuedChange {
					s.changeAndWait("photo", "source")
				}
				time.Sleep(2*targetCheckInterval + time.Second)
				s.runLocked(func() { lineage, status, s.destination["photo"] = "2", 0, "restored" })
				time.Sleep(2 * targetCheckInterval)
				s.runLocked(func() {
					require.Equal(t, "restored", s.destination["photo"])
					require.EqualValues(t, 1, s.report.HeldCount)
				})
				require.NoError(t, AcceptSource(m.Directory))
				time.Sleep(2 * targetCheckInterval)
				s.runLocked(func() { require.Equal(t, "source", s.destination["photo"]) })
			})
		})
	}
}

func TestHoldKeepsAHiddenPublicACL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		require.NoError(t, m.beginHold("a test"))
		storedACL := "public-read"
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				query := request.URL.Query()
				if query.Has("publicAccessBlock") {
					fmt.Fprint(writer, "<PublicAccessBlockConfiguration>",
						"<IgnorePublicAcls>true</IgnorePublicAcls></PublicAccessBlockConfiguration>")
				} else if request.Method == http.MethodPut {
					storedACL = request.Header.Get("X-Amz-Acl")
				}
				return query.Has("publicAccessBlock") || query.Has("acl")
			}
			s.appendCommand(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
				Target: indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: "photo"}, IsPublic: new(false),
			}})
		})
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.Equal(t, "public-read", storedACL) })
		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.NotEqual(t, "public-read", storedACL) })
	})
}

func TestHeldFileListsAKeyWhoseComparisonFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		require.NoError(t, m.beginHold("a test"))
		s.runLocked(func() { s.failsObjectRequests = true })
		s.changeAndWait("photo", "")
		s.runLocked(func() { s.failsObjectRequests = false })
		time.Sleep(maxLaneRetryDelay)
		lines, err := os.ReadFile(filepath.Join(m.Directory, HeldKeysFile))
		require.NoError(t, err)
		require.Equal(t, `{"action":"unknown","bucket":"photos","key":"photo"}`+"\n"+
			`{"action":"delete","bucket":"photos","key":"photo"}`+"\n", string(lines))
	})
}

func TestRestartDoesNotMultiplyPendingRechecks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		require.NoError(t, m.queue.updateTasks(func(u *update) {
			u.addTask(laneRechecks, time.Minute, task{Name: objectName{Bucket: "photos", Key: "photo"}})
		}))
		stop()
		m, stop = s.startMirror(t, m.Directory, 0)
		defer stop()
		time.Sleep(2 * time.Minute)
		require.Zero(t, countTasks(m))
	})
}

func TestLatin1MetadataEqualsItsEncodedForm(t *testing.T) {
	t.Parallel()
	require.Equal(t, normalizeHeader(http.Header{"X-Amz-Meta-Title": {"Kes\xe4"}}),
		normalizeHeader(http.Header{"X-Amz-Meta-Title": {"=?UTF-8?b?S2Vzw6Q=?="}}))
}

func TestKeyProbeDeletesItsVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		var deletedVersions []string
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				writer.Header().Set("X-Amz-Version-Id", "1")
				if request.Method == http.MethodDelete {
					deletedVersions = append(deletedVersions, request.URL.Query().Get("versionId"))
				}
				return false
			}
		})
		require.NoError(t, m.destination.requireProbes(t.Context(), "photos", listKeyProbes("a+b")))
		require.Equal(t, []string{"1"}, deletedVersions)
	})
}

// countUploadsAfterGap compares an object whose attributes changed changeAge ago, at a bucket with ACLs disabled.
func countUploadsAfterGap(t *testing.T, changeAge time.Duration, isHolding bool) (uploadCount int) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		history := &model.AttributeHistory{ChangedAt: time.Now().Add(-changeAge).UnixMilli()}
		s.runLocked(func() {
			s.editResolution = func(resolution *metaclient.Resolution) { resolution.Object.History = history }
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				if isUpload(request) {
					uploadCount++
				} else if request.Method == http.MethodPut {
					writer.WriteHeader(http.StatusBadRequest)
				}
				return request.URL.Query().Has("acl")
			}
		})
		require.NoError(t, m.restartAtEndOfLog(t.Context(), isHolding))
		time.Sleep(maxClockSkew + time.Minute)
		if isHolding {
			require.NoError(t, AcceptSource(m.Directory))
			time.Sleep(time.Minute)
		}
	})
	return uploadCount
}

func TestGapUploadsAChangedObjectIfACLsAreDisabled(t *testing.T) {
	t.Parallel()
	for _, isHolding := range []bool{false, true} {
		require.Equal(t, 1, countUploadsAfterGap(t, 0, isHolding))
		require.Zero(t, countUploadsAfterGap(t, time.Hour, isHolding))
	}
}
