package mirror

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

const publicACL = "<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>" + allUsersURI +
	"</URI></Grantee></Grant></AccessControlList></AccessControlPolicy>"

func TestCopyBecomesPrivateAlthoughItsUploadFails(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadRequest, http.StatusInsufficientStorage} {
		synctest.Test(t, func(t *testing.T) {
			s, _, stop := startMockMirror(t, 0)
			defer stop()
			s.changeAndWait("photo", "public content")
			isPublic := true
			s.runLocked(func() {
				s.writeStatus = status
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					if !request.URL.Query().Has("acl") {
						return false
					}
					if request.Method == http.MethodPut {
						isPublic = request.Header.Get("X-Amz-Acl") != "private"
					} else if isPublic {
						fmt.Fprint(writer, publicACL)
					}
					return true
				}
			})
			s.changeAndWait("photo", "private content")
			s.runLocked(func() { require.False(t, isPublic) })
		})
	}
}

func TestDelayedCopyThatAPolicyPublishesIsHiddenOrReported(t *testing.T) {
	t.Parallel()
	const refererCondition = `, "Condition": {"StringLike": {"aws:Referer": "https://example.com/*"}}`
	for _, test := range []struct {
		resource, condition, versioning string
		isKept                          bool
		expectedFailedCount             int64
	}{
		{"photos/*", "", "Enabled", false, 0},
		{"photos/*", refererCondition, "Enabled", false, 0},
		{"photos/*", "", "Suspended", true, 1},
		{"photos/public/*", "", "Enabled", true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _, stop := startMockMirror(t, 4*logReadDuration)
			defer stop()
			s.changeAndWait("photo", "content")
			s.runLocked(func() {
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					switch query := request.URL.Query(); {
					case query.Has("policy"):
						fmt.Fprintf(writer, `{"Statement": {"Effect": "Allow", "Principal": "*",
							"Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s"%s}}`, test.resource, test.condition)
					case query.Has("versioning"):
						fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>",
							test.versioning)
					case query.Has("uploads"): // Then nothing can both hide and keep the copy.
						writer.WriteHeader(http.StatusNotImplemented)
					case request.Header.Get("Authorization") == "" && test.condition != "":
						writer.WriteHeader(http.StatusForbidden)
					default:
						return false
					}
					return true
				}
			})
			s.changeAndWait("photo", "")
			s.runLocked(func() {
				require.Equal(t, test.isKept, s.destination["photo"] != "", test)
				require.Equal(t, test.expectedFailedCount, s.report.FailedCount, test)
			})
			time.Sleep(5 * logReadDuration)
			s.runLocked(func() { require.Empty(t, s.destination, test) })
		})
	}
}

// serveNoncurrentCopy lists one noncurrent version of each key, and passes the requests for its ACL to serveACL.
func (s *mockSites) serveNoncurrentCopy(serveACL http.HandlerFunc) {
	s.runLocked(func() {
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			switch query := request.URL.Query(); {
			case query.Has("versions"):
				fmt.Fprintf(writer, "<ListVersionsResult><Version><Key>%s</Key><VersionId>1</VersionId></Version>"+
					"</ListVersionsResult>",
					query.Get("prefix"))
			case query.Has("versionId"):
				serveACL(writer, request)
			default:
				return false
			}
			return true
		}
	})
}

func TestDeleteSucceedsAtAStoreThatIgnoresTheVersionOfAnACL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		s.serveNoncurrentCopy(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, "<Error><Code>NoSuchKey</Code></Error>")
		})
		s.changeAndWait("photo", "")
		s.runLocked(func() { require.Zero(t, s.report.FailedCount) })
		require.Zero(t, countTasks(m))
	})
}

func TestNoncurrentCopyIsRestrictedAlthoughTheMirrorLags(t *testing.T) {
	t.Parallel()
	for name, changeKey := range map[string]func(*mockSites, *mirror){
		"upload after a delete": func(s *mockSites, _ *mirror) {
			s.changeSource("photo", "")
			s.changeSource("photo", "second")
		},
		"expiry of a version": func(s *mockSites, _ *mirror) {
			s.runLocked(func() {
				s.appendCommand(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
					ExpireVersion: &indexcmd.ExpireVersion{Target: indexcmd.ObjectKey{Bucket: 1, Key: "photo"}},
				}})
			})
		},
		"delete of a noncurrent version during a hold": func(s *mockSites, m *mirror) {
			assert.NoError(t, m.beginHold("the test"))
			s.runLocked(func() {
				s.appendCommand(indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{
					Target: indexcmd.ObjectKey{Bucket: 1, Key: "photo"}, Version: 1,
				}})
			})
		},
		"task that an earlier sync has covered": func(s *mockSites, m *mirror) {
			m.keys.recordSync(objectName{Bucket: "photos", Key: "photo"}, math.MaxUint64)
			s.runLocked(func() {
				s.appendCommand(indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{
					Target: indexcmd.ObjectKey{Bucket: 1, Key: "photo"}, Version: 1,
				}})
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				s.changeAndWait("photo", "first")
				var writtenACL string
				s.serveNoncurrentCopy(func(writer http.ResponseWriter, request *http.Request) {
					if request.Method == http.MethodPut {
						writtenACL = request.Header.Get("X-Amz-Acl")
						return
					}
					fmt.Fprint(writer, publicACL)
				})
				synctest.Wait()
				changeKey(s, m)
				time.Sleep(2 * logReadDuration)
				s.runLocked(func() { assert.Equal(t, "private", writtenACL) })
			})
		})
	}
}

func TestChangesOutsideTheLogLeaveNoPublicNoncurrentCopy(t *testing.T) {
	t.Parallel()
	for _, isHeld := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, m, stop := startMockMirror(t, 0)
			defer stop()
			s.runLocked(func() {
				s.editResolution = func(resolution *metaclient.Resolution) {
					resolution.Bucket = &model.Bucket{ID: 1, Name: "photos", Versioning: model.VersioningEnabled}
				}
			})
			s.changeAndWait("photo", "first")
			restrictedPaths := map[string]bool{}
			s.serveNoncurrentCopy(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut {
					restrictedPaths[request.URL.Path] = s.destination["photo"] == "second"
				} else {
					fmt.Fprint(writer, publicACL)
				}
			})
			s.runLocked(func() {
				serveVersions := s.interceptRequest
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					writer.Header().Set("X-Amz-Version-Id", "2")
					if query := request.URL.Query(); !query.Has("versions") || query.Has("prefix") {
						return serveVersions(writer, request)
					}
					fmt.Fprint(writer, "<ListVersionsResult><DeleteMarker><Key>deleted</Key><IsLatest>true</IsLatest>"+
						"</DeleteMarker></ListVersionsResult>")
					return true
				}
			})
			if isHeld {
				require.NoError(t, m.beginHold("the test"))
				s.changeAndWait("photo", "second")
				require.NoError(t, AcceptSource(m.Directory))
			} else {
				s.changeSource("photo", "second")
				s.runLocked(func() { s.logStart = model.LogIndex(len(s.log)) })
			}
			time.Sleep(3 * logReadDuration)
			s.runLocked(func() {
				require.True(t, restrictedPaths["/photos/photo"], "held: %v", isHeld)
				require.Contains(t, restrictedPaths, "/photos/deleted", "held: %v", isHeld)
			})
		})
	}
}

func TestRefusedACLOfAVersionIsReportedWithItsRights(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		s.serveNoncurrentCopy(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusForbidden)
		})
		s.changeAndWait("photo", "")
		require.Contains(t, m.lastFailure.Load().message, "s3:GetObjectVersionAcl")
	})
}
