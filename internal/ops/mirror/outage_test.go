package mirror

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// logReadDuration keeps the number of synced writes in a simulated day low.
const logReadDuration = 5 * time.Minute

// mockPhotoSize is the size of an ordinary photo.
const mockPhotoSize = 256 << 10

var mockSourceBucket = &model.Bucket{ID: 1, Name: "photos"}

// mockSites is a source and a destination in memory.
type mockSites struct {
	mutex               sync.Mutex
	source, destination map[string]string // destination is nil if its bucket does not exist.
	log                 []model.LogEntry
	report              model.MirrorReport
	restores            indexquery.RestoreHistory
	isUnreachable       bool
	// writeStatus, unless zero, answers every write.
	writeStatus         int
	failsObjectRequests bool
	changeTimes         map[string]int64
	// logReadInterval, unless zero, replaces logReadDuration. beforePut may be nil. Both are constant.
	logReadInterval time.Duration
	beforePut       func()
	// editResolution, unless nil, runs under mutex for each lookup of an object that exists.
	editResolution func(*metaclient.Resolution)
	// interceptRequest, unless nil, runs under mutex and reports whether it has written the response.
	interceptRequest func(http.ResponseWriter, *http.Request) bool
	// clockOffset is the cluster time minus the host's time.
	clockOffset time.Duration
	clock       model.ClusterClock
	// configureMirror, unless nil, runs before each start.
	configureMirror       func(*mirror)
	lostVersionCount      int64
	isSourceBucketDeleted bool
	sourceLineage         model.Lineage
	// sourceGroup is the source's Raft group, whose log starts after logStart.
	sourceGroup uint64
	logStart    model.LogIndex
	versions    map[string]model.VersionID
	settings    model.Settings
	// normalizeKey, unless nil, gives the key that the destination uses. It also makes the mirror run its probes.
	normalizeKey func(string) string
}

func (s *mockSites) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// changeSource deletes the key if content is empty.
func (s *mockSites) changeSource(key, content string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.source[key] = content; content == "" {
		delete(s.source, key)
	}
	// The mirror reads only the kind and the key of a command.
	command := indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: 1, Key: key}}}
	if content != "" {
		command = indexcmd.Command{PutObject: &indexcmd.PutObject{Bucket: 1, Object: model.Object{Key: key}}}
	}
	s.changeTimes[key] = time.Now().UnixMilli()
	s.appendCommand(command)
	if s.versions == nil {
		s.versions = map[string]model.VersionID{}
	}
	s.versions[key] = model.VersionID(len(s.log))
}

// appendCommand needs mutex.
func (s *mockSites) appendCommand(command indexcmd.Command) {
	batch := indexcmd.Batch{Time: time.Now().UnixMilli(), Commands: []indexcmd.Command{command}}
	s.log = append(s.log, model.LogEntry{Proposal: codec.Marshal(batch)})
}

func (s *mockSites) Resolve(_ context.Context, _, _, key string, _ model.VersionID) (metaclient.Resolution, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	resolution := metaclient.Resolution{Bucket: mockSourceBucket, State: &indexquery.State{Format: model.NewestFormat}}
	resolution.State.Witness = model.Witness{Group: s.sourceGroup, Index: model.LogIndex(len(s.log))}
	resolution.State.LostVersionCount, resolution.State.Lineage = s.lostVersionCount, s.sourceLineage
	if s.isSourceBucketDeleted {
		resolution.Bucket = nil
	}
	if content, exists := s.source[key]; exists {
		resolution.Object = &model.Object{
			Key: content, Size: int64(len(content)), MD5: md5.Sum([]byte(content)), ModifiedAt: s.changeTimes[key],
			Version: s.versions[key],
		}
		if s.editResolution != nil {
			s.editResolution(&resolution)
		}
	}
	return resolution, nil
}

// openMockContent relies on Resolve, which returns the content as the key.
func openMockContent(_ context.Context, object *model.Object, _, _ int64) (io.ReadCloser, error) {
	return io.NopCloser(strings.NewReader(object.Key)), nil
}

func (s *mockSites) Query(context.Context, indexquery.Query) (indexquery.QueryResult, indexquery.State, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page := &indexquery.ObjectPage{}
	for _, key := range slices.Sorted(maps.Keys(s.source)) {
		page.Objects = append(page.Objects,
			indexquery.ListedObject{Key: key, ModifiedAt: s.changeTimes[key], Version: s.versions[key]})
	}
	return indexquery.QueryResult{
		Objects: page, Restores: new(s.restores), Settings: new(s.settings), LastID: uint64(len(s.log)),
		Clock: &model.ClusterClock{Time: s.readSourceTime(), ClockResets: s.clock.ClockResets},
	}, indexquery.State{}, nil
}

func (s *mockSites) Commit(_ context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report = command.UpdateMirror.Report.ApplyClockResets(s.clock.ClockResets)
	return indexcmd.CommandResult{}, nil
}

func (s *mockSites) ReadAfter(ctx context.Context, position model.Witness) (changelog.Page, error) {
	err := wait.Sleep(ctx, cmp.Or(s.logReadInterval, logReadDuration))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	end := model.Witness{Group: s.sourceGroup, Index: model.LogIndex(len(s.log))}
	if position.Group != end.Group || position.Index > end.Index {
		return changelog.Page{}, changelog.ErrOtherHistory
	} else if position.Index < s.logStart {
		return changelog.Page{}, changelog.ErrTruncated
	}
	return changelog.Page{Entries: s.log[position.Index:], End: end, IsCurrent: true}, err
}

func (s *mockSites) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	var body []byte
	if request.Body != nil {
		body, err = io.ReadAll(request.Body)
	}
	if s.beforePut != nil && request.Method == http.MethodPut {
		s.beforePut()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := httptest.NewRecorder()
	key, isObject := strings.CutPrefix(request.URL.Path, "/photos/")
	if s.normalizeKey != nil {
		key = s.normalizeKey(key)
	}
	content, exists := s.destination[key]
	query := request.URL.Query()
	switch {
	case s.isUnreachable, s.failsObjectRequests && isObject:
		return nil, errors.New("connection refused")
	case s.interceptRequest != nil && s.interceptRequest(response, request):
		if request.Method == http.MethodGet && query.Has("acl") && response.Body.Len() == 0 {
			fmt.Fprint(response, "<AccessControlPolicy/>")
		}
	case !isObject && request.Method == http.MethodPut:
		s.destination = map[string]string{}
	case s.destination == nil:
		response.WriteHeader(http.StatusNotFound)
		fmt.Fprint(response, "<Error><Code>NoSuchBucket</Code></Error>")
	case query.Has("publicAccessBlock"), query.Has("policy"):
		response.WriteHeader(http.StatusNotFound)
	case query.Has("versioning"):
		fmt.Fprint(response, "<VersioningConfiguration/>")
	case !isObject:
		s.writeListing(response, query.Get("prefix"))
	case request.Method == http.MethodGet && (len(query) == 0 || query.Get("x-id") == "GetObject"):
		if !exists {
			response.WriteHeader(http.StatusNotFound)
			content = "<Error><Code>NoSuchKey</Code></Error>"
		}
		fmt.Fprint(response, content)
	case request.Method == http.MethodGet:
		response.WriteHeader(http.StatusNotImplemented)
	case request.Method == http.MethodHead && !exists:
		response.WriteHeader(http.StatusNotFound)
	case request.Method == http.MethodHead:
		response.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))))
		response.Header().Set("Content-Type", model.DefaultContentType)
		response.Header().Set("Content-Length", fmt.Sprint(len(content)))
	case s.writeStatus != 0:
		response.WriteHeader(s.writeStatus)
	case request.Method == http.MethodPut:
		s.destination[key] = string(body)
		response.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	default:
		delete(s.destination, key)
	}
	return response.Result(), err
}

// writeListing omits every key unless the request has a prefix. Like a file system, it resolves the directories of
// prefix, and repeats them as they were given.
func (s *mockSites) writeListing(writer io.Writer, prefix string) {
	directory := prefix[:strings.LastIndex(prefix, "/")+1]
	storedDirectory := directory
	if s.normalizeKey != nil && directory != "" {
		storedDirectory = strings.TrimSuffix(s.normalizeKey(directory+"x"), "x")
	}
	fmt.Fprint(writer, "<ListBucketResult><EncodingType>url</EncodingType>")
	for _, key := range slices.Sorted(maps.Keys(s.destination)) {
		if name, isInside := strings.CutPrefix(key, storedDirectory); isInside && prefix != "" &&
			strings.HasPrefix(directory+name, prefix) {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", url.QueryEscape(directory+name))
		}
	}
	fmt.Fprint(writer, "</ListBucketResult>")
}

// startMockMirror runs a mirror in the caller's synctest bubble until stop is called.
func startMockMirror(t *testing.T, deleteDelay time.Duration) (s *mockSites, m *mirror, stop func()) {
	s = &mockSites{source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{}}
	m, stop = s.startMirror(t, t.TempDir(), deleteDelay)
	return s, m, stop
}

func (s *mockSites) startMirror(t *testing.T, directory string, deleteDelay time.Duration) (m *mirror, stop func()) {
	m = newMirror(Config{
		Directory: directory, Index: s, Log: s, OpenContent: openMockContent, DeleteDelay: deleteDelay,
		Destination: DestinationConfig{
			Endpoint: "http://127.0.0.1", Region: defaultRegion, AccessKeyID: "a", SecretAccessKey: "b",
		},
		Buckets: map[string]string{"photos": "photos"}, Concurrency: 4, Logger: slog.New(slog.DiscardHandler),
	})
	m.destination.httpClient.Transport = s
	if s.configureMirror != nil {
		s.configureMirror(m)
	}
	if s.normalizeKey == nil {
		updateProbes := []keyProbe{
			buildUpdateProbe(updateACL), buildUpdateProbe(updateTags), buildUpdateProbe(updateBySelfCopy),
		}
		m.destination.probeCache.results = map[bucketProbe]bool{}
		for _, bucket := range m.Buckets {
			for _, probe := range slices.Concat(listKeyProbes("X"), nestingProbes, updateProbes) {
				m.destination.probeCache.results[bucketProbe{bucket, probe}] = true
			}
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, m.run(ctx)) })
	synctest.Wait()
	return m, func() {
		cancel()
		running.Wait()
	}
}

func countTasks(m *mirror) (total int) {
	_, counts := m.queue.getState()
	for _, count := range counts.TaskCounts {
		total += int(count)
	}
	return total
}

func TestMirrorConvergesAfterALongOutage(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]struct {
		hourCount int
		begin     func(*mockSites)
	}{
		"unreachable": {24, func(s *mockSites) { s.isUnreachable = true }},
		"full":        {2, func(s *mockSites) { s.writeStatus = http.StatusServiceUnavailable }},
		"failing":     {2, func(s *mockSites) { s.writeStatus = http.StatusInternalServerError }},
		"over quota":  {2, func(s *mockSites) { s.writeStatus = http.StatusForbidden }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { testOutage(t, outage.hourCount, outage.begin) })
		})
	}
}

func testOutage(t *testing.T, hourCount int, beginOutage func(*mockSites)) {
	s, m, stop := startMockMirror(t, 0)
	defer stop()
	s.changeSource("deleted", "original")
	time.Sleep(2 * logReadDuration)
	s.runLocked(func() { beginOutage(s) })
	s.changeSource("deleted", "")
	for hour := range hourCount {
		s.changeSource(fmt.Sprint("photo", hour%8), fmt.Sprint("edit ", hour))
		time.Sleep(time.Hour)
		require.LessOrEqual(t, countTasks(m), hour+2, "the queue has more tasks than the source has had changes")
		s.runLocked(func() {
			isAlerting := s.report.FailedCount > 0 || time.Since(time.UnixMilli(s.report.CurrentAt)) >= time.Hour
			require.True(t, isAlerting, "%+v", s.report)
		})
	}
	s.runLocked(func() { s.isUnreachable, s.writeStatus = false, 0 })
	time.Sleep(time.Hour)
	require.Zero(t, countTasks(m))
	s.runLocked(func() { require.Equal(t, s.source, s.destination) })
}

func readQueueFiles(t *testing.T, m *mirror) string {
	synctest.Wait()
	paths, err := filepath.Glob(filepath.Join(m.Directory, "queue", "*"))
	require.NoError(t, err)
	var contents []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, content...)
	}
	return string(contents)
}

func TestErasureWaitsForADelayedDelete(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const key = "Qz7kX2wVb9Lm4RtY"
		s, m, stop := startMockMirror(t, time.Hour)
		defer stop()
		s.changeSource(key, "content")
		time.Sleep(2 * logReadDuration)
		s.changeSource(key, "")
		deletedAt := time.Now().UnixMilli()
		time.Sleep(time.Hour - time.Second)
		require.Contains(t, readQueueFiles(t, m), key)
		s.runLocked(func() {
			require.Contains(t, s.destination, key)
			require.LessOrEqual(t, s.report.ErasedUntil, deletedAt)
		})
		time.Sleep(4 * logReadDuration)
		require.NotContains(t, readQueueFiles(t, m), key)
		s.runLocked(func() {
			require.Empty(t, s.destination)
			require.Greater(t, s.report.ErasedUntil, deletedAt)
		})
	})
}
