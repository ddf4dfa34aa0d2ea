package mirror

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// enforceQuota limits the number of objects at the destination. Its policy publishes the keys under public/.
func (s *mockSites) enforceQuota(objectCount int64, versioning string) {
	bucket := model.Bucket{Name: "photos", Quota: model.Footprint{Objects: objectCount}}
	s.runLocked(func() {
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			used := model.Footprint{Objects: int64(len(s.destination))}
			refusal := bucket.CheckQuota(used, model.Footprint{Objects: 1})
			switch query := request.URL.Query(); {
			case query.Has("policy"):
				fmt.Fprint(writer, `{"Statement": {"Effect": "Allow", "Principal": "*",
					"Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/public/*"}}`)
			case query.Has("versioning"):
				fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", versioning)
			case request.Method == http.MethodPut && !query.Has("acl") && refusal != nil:
				writer.WriteHeader(http.StatusForbidden)
				fmt.Fprintf(writer, "<Error><Code>QuotaExceeded</Code><Message>%s</Message></Error>",
					strings.TrimPrefix(refusal.Error(), "QuotaExceeded: "))
			default:
				return false
			}
			return true
		}
	})
}

func TestRenameAtAQuotaDeletesTheOldNameOnlyIfTheNewOneFitsOrAPolicyPublishesIt(t *testing.T) {
	t.Parallel()
	const renamedCount = 20
	for name, test := range map[string]struct {
		oldPrefix, versioning string
		quota                 int64
		waitingCount          int
		// expectedPrefix is empty if the destination must be empty.
		expectedPrefix string
	}{
		"at the quota":            {"old/", "", renamedCount, 0, "new/"},
		"behind waiting uploads":  {"old/", "", renamedCount, 50, "new/"},
		"above the quota":         {"old/", "", renamedCount - 1, 0, "old/"},
		"with versioning":         {"old/", "Enabled", renamedCount, 0, "old/"},
		"published, at the quota": {"public/", "", renamedCount, 0, "new/"},
		"published, above it":     {"public/", "", 1, 1, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _, stop := startMockMirror(t, 0)
			defer stop()
			expected := map[string]string{"other": "content"}
			for index := range renamedCount {
				s.changeSource(fmt.Sprint(test.oldPrefix, index), fmt.Sprint("content ", index))
				if test.expectedPrefix != "" {
					expected[fmt.Sprint(test.expectedPrefix, index)] = fmt.Sprint("content ", index)
				}
			}
			s.changeAndWait("other", "content")
			if test.expectedPrefix != "" {
				test.quota++
			}
			s.enforceQuota(test.quota, test.versioning)
			for index := range test.waitingCount {
				s.changeSource(fmt.Sprint("waiting/", index), "waiting content")
			}
			for index := range renamedCount {
				s.changeSource(fmt.Sprint("new/", index), fmt.Sprint("content ", index))
				s.changeSource(fmt.Sprint(test.oldPrefix, index), "")
			}
			s.changeAndWait("absent", "")
			s.runLocked(func() { require.Equal(t, expected, s.destination, name) })
		})
	}
}
