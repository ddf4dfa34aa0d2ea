package mirror

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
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

// checkRenamesAtQuota renames the object "first" to "second", whose upload is refused, and then to "third".
func checkRenamesAtQuota(t *testing.T, renamesTwice bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		const content = "renamed content"
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
			configureMirror: func(m *mirror) { m.Concurrency = 1 }, // The tasks run in the order of the log.
		}
		_, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		s.changeAndWait("first", content)
		s.enforceQuota(1, "")
		s.changeAndWait("second", content)
		s.changeSource("first", "")
		s.changeSource("waiting", "waiting content")
		if renamesTwice {
			s.changeSource("third", content)
			s.changeSource("second", "")
		}
		s.changeAndWait("absent", "")
		s.runLocked(func() {
			if !slices.Contains(slices.Collect(maps.Values(s.destination)), content) {
				violation = fmt.Errorf("the destination has %v, expected a key with %q", s.destination, content)
			}
		})
	})
	return violation
}

func TestKnownBugObjectRenamedTwiceAtAQuotaLosesEveryName(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRenamesAtQuota(t, false))
	knownbug.ExpectFailure(t, checkRenamesAtQuota(t, true))
}
