package mirror

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestMirrorConvergesThroughFaultsUnderLoad(t *testing.T) {
	s, second := startSites(t, harness.Options{DataNodeCount: 4, GatewayCount: 1, PartitionCount: 16})
	// The listing has more than one page.
	load := s.source.StartLoad(harness.LoadOptions{Mix: "put:6,delete:3", Sizes: "2KB", Photos: 1100})
	s.startMirror("load")
	for _, injectFault := range []func() (heal func()){
		func() func() {
			s.killMirror()
			return func() { s.startMirror("load") }
		},
		func() func() {
			second.KillAll()
			load.WaitForRequests(100)
			s.killMirror()
			s.startMirror("load")
			return second.StartAll
		},
		func() func() {
			leader := s.source.GetStatus().Leader
			s.source.Kill(leader, "data-1")
			return func() { s.source.Start(leader, "data-1") }
		},
		func() func() {
			second.Pause("meta-1")
			return func() { second.Resume("meta-1") }
		},
	} {
		load.WaitForRequests(150)
		heal := injectFault()
		load.WaitForRequests(150)
		heal()
	}
	load.Stop()
	s.requireConvergence("load")
}

func TestLatePutDoesNotUndoItsDelete(t *testing.T) {
	s, second := startSites(t, smallCluster)
	bucket := s.source.CreateBucket("photos")
	target, err := url.Parse(s.endpoint)
	require.NoError(t, err)
	forwarder, latePutStatus := httputil.NewSingleHostReverseProxy(target), make(chan int, 1)
	var delayedPut atomic.Pointer[http.Request]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/late") {
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			delayed := request.Clone(context.WithoutCancel(request.Context()))
			delayed.Body = io.NopCloser(bytes.NewReader(body))
			delayedPut.Store(delayed)
			assert.NoError(t, bucket.DeleteObject(request.Context(), "late"))
			writer.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		forwarder.ServeHTTP(writer, request)
		if request.Method != http.MethodDelete {
			return
		}
		if delayed := delayedPut.Swap(nil); delayed != nil {
			response := httptest.NewRecorder()
			forwarder.ServeHTTP(response, delayed)
			latePutStatus <- response.Code
		}
	}))
	t.Cleanup(proxy.Close)
	s.endpoint = proxy.URL
	s.startMirror("photos")
	s.source.WaitForMirror(harness.IsMirrorComplete)

	bucket.PutRandomObject("late", 100)
	require.NotEqual(t, http.StatusOK, <-latePutStatus)
	_, err = second.OpenBucket("photos", "gateway-1").GetObject(t.Context(), "late")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
}

// requireHeldChanges takes a part of each line that the mirror must have recorded.
func (s *sites) requireHeldChanges(lines ...string) {
	s.t.Helper()
	status := s.source.WaitForMirror(func(mirror statusapi.MirrorStatus) bool {
		return mirror.HoldReason != "" && mirror.FailedCount == 0
	})
	held, err := os.ReadFile(filepath.Join(s.directory, "held.jsonl"))
	require.NoError(s.t, err)
	require.EqualValues(s.t, len(lines), status.Mirrors[0].HeldCount, string(held))
	for _, line := range lines {
		require.Contains(s.t, string(held), line)
	}
	require.Contains(s.t, s.source.Run("status"), "photostore mirror accept --dir")
	require.EqualValues(s.t, len(lines), s.source.ReadMetric("meta-1", "photostore_mirror_held_changes"))
}

func TestRestoreOfTheSourceDestroysNothingWithoutTheOperator(t *testing.T) {
	s, second := startSites(t, smallCluster)
	bucket, mirrored := s.source.CreateBucket("photos"), second.OpenBucket("photos", "gateway-1")
	bucket.PutRandomObject("edited", 100)
	backup := filepath.Join(t.TempDir(), "backup")
	s.source.Run("backup", backup)
	s.startMirror("photos")
	// The acceptance of the first restore must not cover the second.
	for range 2 {
		newer := map[string][]byte{
			"edited": bucket.PutRandomObject("edited", 100), "added": bucket.PutRandomObject("added", 100),
		}
		s.requireConvergence("photos")
		s.source.Wipe("meta-1")
		s.source.Start("meta-1")
		s.source.Run("restore", "--accept-loss", "--open", backup)
		s.source.WaitUntilSettled()

		s.requireHeldChanges(`"replace","bucket":"photos","key":"edited"`, `"delete","bucket":"photos","key":"added"`)
		s.killMirror()
		s.startMirror("photos")
		newer["after"] = bucket.PutRandomObject("after", 100)
		bucket.PutRandomObject("edited", 100)
		s.requireHeldChanges(`"key":"edited"`, `"key":"added"`)
		mirrored.RequireObjects(newer)

		s.source.Run("mirror", "accept", "--dir", s.directory)
		require.NoError(t, bucket.DeleteObject(t.Context(), "after"))
		s.requireConvergence("photos")
	}
}

func TestDeleteIsHeldBeforeItIsDelayed(t *testing.T) {
	s, second := startSites(t, smallCluster)
	s.source.CreateBucket("photos")
	mirrored := second.CreateBucket("photos")
	objects := map[string][]byte{"only-copy": mirrored.PutRandomObject("only-copy", 100)}
	s.startMirror("photos", "--delete-delay", "24h")
	s.requireHeldChanges(`"delete","bucket":"photos","key":"only-copy"`)

	s.source.Run("mirror", "accept", "--dir", s.directory)
	s.source.WaitForMirror(func(mirror statusapi.MirrorStatus) bool {
		return mirror.HeldCount == 0 && mirror.DelayedCount == 1
	})
	mirrored.RequireObjects(objects)

	// Before a planned failover, the operator sends the delayed deletes.
	s.killMirror()
	s.startMirror("photos")
	waitUntilAbsent(t, mirrored, "only-copy")
}
