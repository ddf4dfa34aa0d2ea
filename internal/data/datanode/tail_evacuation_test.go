package datanode

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/logtail"
)

var (
	errNoLeader      = errors.New("no leader")
	errNoWriteQuorum = errors.New(wire.WriteQuorumReason)
	errColdStart     = errors.New(wire.RollbackCheckReason)
)

// ssdHost runs the tail server of a node whose SSD can fail.
type ssdHost struct {
	*testing.T
	files vfs.FS
	// injectError, unless nil, sees each request to the SSD.
	injectError atomic.Pointer[func(errorfs.Op) error]
	format      model.Format
	tail        *tailServer
	stop        func()
}

func startSSDHost(t *testing.T) *ssdHost {
	h := &ssdHost{T: t, format: model.NewestFormat, stop: func() {}}
	h.files = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := h.injectError.Load(); inject != nil && strings.HasPrefix(operation.Path, "/ssd") {
			return (*inject)(operation)
		}
		return nil
	}))
	h.restart()
	t.Cleanup(func() { h.stop() })
	require.NoError(t, h.seal(1))
	return h
}

func (h *ssdHost) restart() {
	h.stop()
	n := &node{logger: slog.New(slog.DiscardHandler), queue: diskqueue.New()}
	var err error
	n.store, err = blobstore.Open(blobstore.Options{FS: h.files, Directory: "/data"})
	require.NoError(h, err)
	closeTail, err := n.openTail(&Config{FS: h.files, Directory: "/data", Log: LogConfig{Directory: "/ssd"}})
	require.NoError(h, err)
	ctx, cancel := context.WithCancel(h.Context())
	var background sync.WaitGroup
	background.Go(func() { n.tail.run(ctx) })
	synctest.Wait()
	h.tail, h.stop = n.tail, func() {
		cancel()
		background.Wait()
		require.NoError(h, errors.Join(closeTail(), n.store.Close()))
	}
}

func (h *ssdHost) failSSD() { h.injectError.Store(new(func(errorfs.Op) error { return syscall.EIO })) }

func (h *ssdHost) seal(epoch recoverylog.Epoch) error {
	_, err := callTail(h.Context(), h.tail, 7, &wire.SealTailRequest{Cluster: 7, Epoch: epoch}, (*tailFile).Seal)
	return err
}

// sendHeartbeat waits for the effect of a heartbeat that ends with err.
func (h *ssdHost) sendHeartbeat(err error) (report wire.NodeReport) {
	h.tail.observeHeartbeat(h.format, err)
	time.Sleep(2 * sampleInterval)
	h.tail.addReport(&report)
	return report
}

func TestTailStaysOnAFailedSSDWhileRelease050CanReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startSSDHost(t)
		h.format = model.Format5
		h.failSSD()
		time.Sleep(hungDuration + sampleInterval)
		for _, err := range []error{nil, errNoWriteQuorum, errColdStart} {
			require.True(t, h.sendHeartbeat(err).Tail.HasLogDirectory, err)
		}
		h.format = model.Format6
		require.False(t, h.sendHeartbeat(nil).Tail.HasLogDirectory)
	})
}

func TestTailLeavesAFailedOrHungSSDAndReturnsAtTheNextStart(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h, gate := startSSDHost(t), make(chan struct{})
			id := h.sendHeartbeat(nil).Tail.ID
			if h.failSSD(); hangs {
				h.injectError.Store(new(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileSyncData { // The page cache answers everything else.
						<-gate
					}
					return nil
				}))
			}
			time.Sleep(hungDuration + sampleInterval)
			require.NotEmpty(t, h.sendHeartbeat(errNoLeader).Tail.Error, "a restore may need the frames")

			report := h.sendHeartbeat(errColdStart).Tail
			require.Equal(t, []any{id, "", false}, []any{report.ID, report.Error, report.HasLogDirectory})
			require.NotEmpty(t, report.LogDirectoryError)
			require.NoError(t, h.seal(2))
			require.ErrorContains(t, h.tail.eraseFrames(t.Context()), "--log-dir may hold frames")

			h.failSSD()
			close(gate)
			h.restart()
			require.NoError(t, h.seal(3))
			h.injectError.Store(nil)
			h.restart()
			report = h.sendHeartbeat(nil).Tail
			require.Equal(t, []any{id, recoverylog.Epoch(3), true},
				[]any{report.ID, report.PromisedEpoch, report.HasLogDirectory})
			require.NoError(t, h.tail.eraseFrames(t.Context()))
		})
	}
}

func TestTailThatIsUnreadableAtTheStartIsGivenUpOnlyForAConfirmedLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startSSDHost(t)
		id := h.sendHeartbeat(nil).Tail.ID
		h.failSSD()
		h.restart()
		require.Zero(t, h.sendHeartbeat(errColdStart).Tail.ID)
		h.injectError.Store(nil)
		h.restart()
		require.Equal(t, id, h.sendHeartbeat(nil).Tail.ID)

		h.failSSD()
		h.restart()
		newID := h.sendHeartbeat(errNoWriteQuorum).Tail.ID
		require.NotContains(t, []recoverylog.TailID{0, id}, newID)
		h.injectError.Store(nil)
		h.restart()
		require.Equal(t, newID, h.sendHeartbeat(nil).Tail.ID)
	})
}

func TestTailLeavesAnSSDWithoutSpaceForARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startSSDHost(t)
		h.injectError.Store(new(func(operation errorfs.Op) error {
			return map[errorfs.OpKind]error{errorfs.OpFileWriteAt: syscall.ENOSPC}[operation.Kind]
		}))
		require.True(t, h.sendHeartbeat(nil).Tail.HasLogDirectory)
		require.Error(t, h.seal(2))
		require.Contains(t, h.sendHeartbeat(nil).Tail.LogDirectoryError, "no space")
		require.NoError(t, h.seal(2))
	})
}

func appendFirstFrame(t *testing.T, file *tailFile) {
	header := recoverylog.FrameHeader{Cluster: 7, Epoch: 1, Last: model.EntryID{Index: 1}}
	_, err := file.Append(&wire.AppendFrameRequest{Tail: file.GetStatus().ID, Frame: recoverylog.Frame{Header: header}})
	require.NoError(t, err)
}

func TestTailTakesItsFramesFromAnSSDThatCanStillBeRead(t *testing.T) {
	for _, writeErr := range []error{syscall.ENOSPC, syscall.EROFS} {
		synctest.Test(t, func(t *testing.T) {
			h := startSSDHost(t)
			appendFirstFrame(t, h.tail.file.Load())
			h.injectError.Store(new(func(operation errorfs.Op) error {
				return map[errorfs.OpKind]error{errorfs.OpFileWriteAt: writeErr}[operation.Kind]
			}))
			require.Error(t, h.seal(2))
			require.False(t, h.sendHeartbeat(nil).Tail.HasLogDirectory)
			page, err := h.tail.file.Load().Read(&wire.ReadTailRequest{Cluster: 7})
			require.NoError(t, err)
			require.Len(t, page.Frames, 1)
		})
	}
}

func TestSalvageOfFramesEndsWhenAReadHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, gate := startSSDHost(t), make(chan struct{})
		defer close(gate)
		// No maintenance runs for this file, because its wait for the mutex would stop the virtual clock.
		options := h.tail.diskOptions
		options.Directory, options.Queue = "/ssd-2", nil
		require.NoError(t, h.files.MkdirAll(options.Directory, 0o700))
		file := &tailFile{Tail: logtail.Open(options)}
		appendFirstFrame(t, file)
		h.injectError.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				<-gate
			}
			return nil
		}))
		require.NoError(t, salvageFrames(t.Context(), file))
		next, err := file.Evacuate(h.tail.diskOptions)
		require.NoError(t, err)
		require.EqualValues(t, 1, next.GetStatus().DroppedIndex)
	})
}

// stopCleanly leaves the host stopped until restart.
func (h *ssdHost) stopCleanly() {
	h.tail.saveStoppedCopy(h.format)
	h.stop()
	h.stop = func() {}
}

func TestTailSurvivesTheReplacementOfItsSSDOnlyAfterACleanStop(t *testing.T) {
	for name, test := range map[string]struct {
		stop    func(*ssdHost)
		keepsID bool
	}{
		"clean stop": {(*ssdHost).stopCleanly, true},
		"start without the SSD": {func(h *ssdHost) {
			h.stopCleanly()
			h.failSSD()
			h.restart()
			h.stopCleanly()
			h.injectError.Store(nil)
		}, true},
		"start without a leader": {func(h *ssdHost) {
			h.stopCleanly()
			h.restart()
			h.format = 0
			h.stopCleanly()
		}, true},
		"format 5": {func(h *ssdHost) {
			h.format = model.Format5
			h.stopCleanly()
		}, false},
		"crash after a clean stop": {func(h *ssdHost) {
			h.stopCleanly()
			h.restart()
			require.NoError(h, h.seal(2))
			h.stop()
			h.stop = func() {}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := startSSDHost(t)
				former := h.tail.file.Load().GetStatus()
				test.stop(h)
				require.NoError(t, h.files.RemoveAll("/ssd"))
				h.restart()
				file := h.tail.file.Load()
				require.True(t, file.isInLogDirectory)
				require.Equal(t, test.keepsID, file.GetStatus().ID == former.ID)
				require.Equal(t, test.keepsID, file.GetStatus().PromisedEpoch == former.PromisedEpoch)
				require.False(t, h.tail.getDataDirectory().HasStoppedCopy())
			})
		})
	}
}

func TestTailOnTheSSDOutranksTheCopyOfAnEarlierStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startSSDHost(t)
		h.stopCleanly()
		_, err := vfs.Clone(h.files, h.files, "/data", "/snapshot")
		require.NoError(t, err)
		h.restart()
		require.NoError(t, h.seal(2))
		h.stopCleanly()
		require.NoError(t, errors.Join(h.files.RemoveAll("/data"), h.files.Rename("/snapshot", "/data")))
		h.restart()
		require.EqualValues(t, 2, h.tail.file.Load().GetStatus().PromisedEpoch)
	})
}

// Each start finds the other of two log directories: the SSD, or the mount point that it hides.
func TestTailSurvivesStartsWithAnUnmountedSSD(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startSSDHost(t)
		id := h.tail.file.Load().GetStatus().ID
		require.NoError(t, h.files.MkdirAll("/hidden", 0o700))
		for epoch := recoverylog.Epoch(1); epoch <= 4; epoch++ {
			h.stopCleanly()
			require.NoError(t, errors.Join(h.files.Rename("/ssd", "/former"), h.files.Rename("/hidden", "/ssd"),
				h.files.Rename("/former", "/hidden")))
			h.restart()
			file := h.tail.file.Load()
			require.True(t, file.isInLogDirectory)
			require.Equal(t, id, file.GetStatus().ID)
			require.Equal(t, epoch, file.GetStatus().PromisedEpoch)
			require.NoError(t, h.seal(epoch+1))
		}
	})
}
