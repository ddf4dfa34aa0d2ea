package mirror

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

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
						fmt.Fprint(writer, "<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>", allUsersURI,
							"</URI></Grantee></Grant></AccessControlList></AccessControlPolicy>")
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
