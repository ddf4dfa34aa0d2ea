package datanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/logdir"
	"photostore/internal/data/logtail"
)

const (
	defaultLogBytes = 1 << 30
	minLogBytes     = 16 << 20
	// The tail file takes at most 1/logShareDivisor of LogConfig.SizeBytes, or else 1/diskShareDivisor of the data
	// disk, which is well within the headroom that the blobs leave.
	logShareDivisor  = 4
	diskShareDivisor = 64
	// tailErasureInterval is long, so that new frames overwrite most dropped ones first.
	tailErasureInterval = time.Minute
	// tailRetryInterval follows a failure to open the file, which may have read all of it.
	tailRetryInterval = 15 * time.Second
	// tailErasurePause follows each step of an erasure, and so bounds its share of a hard disk's time.
	tailErasurePause = 100 * time.Millisecond
)

// LogConfig configures the durable directory on an SSD. The zero value means none.
type LogConfig struct {
	Directory string
	// SizeBytes defaults to defaultLogBytes.
	SizeBytes int64
}

func (c LogConfig) validate() error {
	switch {
	case c.SizeBytes != 0 && c.Directory == "":
		return fmt.Errorf("--log-size is %d bytes, but --log-dir is missing", c.SizeBytes)
	case c.SizeBytes != 0 && c.SizeBytes < minLogBytes:
		return fmt.Errorf("--log-size is %d bytes, and must be at least %s", c.SizeBytes, humanize.IBytes(minLogBytes))
	}
	return nil
}

func (c LogConfig) getSizeBytes() int64 { return cmp.Or(c.SizeBytes, defaultLogBytes) }

func (c LogConfig) getTailBytes() int64 {
	return min(c.getSizeBytes()/logShareDivisor, logtail.MaxSizeBytes)
}

// tailServer serves the node's part of the recovery log. It depends on no metadata node.
type tailServer struct {
	node            *node
	file            *logtail.Tail
	hasLogDirectory bool
	// slot keeps all requests but one from waiting for a stalled disk. The others end when their senders give up.
	slot *semaphore.Weighted
	// hasNewFrame is set by each accepted frame, and cleared by saveWitness.
	hasNewFrame atomic.Bool
	// release is wire.HeartbeatReply.TailRelease of the last reply.
	release atomic.Pointer[recoverylog.Position]
}

// openTail sets n.tail and n.logFS.
func (n *node) openTail(config *Config) (closeTail func() error, err error) {
	disk := n.store.GetIdentity().DiskID
	if config.Log.Directory != "" && config.Log.Directory == config.Flash.Directory {
		return nil, fmt.Errorf("--log-dir and --flash-dir are both %s; use two directories", config.Log.Directory)
	}
	n.logFS = config.FS
	lock, err := logdir.Open(logdir.Options{
		FS: config.FS, DataDirectory: config.Directory, Disk: disk, Path: config.Log.Directory, Logger: n.logger,
		MoveFiles: func(source, destination string) error {
			if err := n.drainFormerUploadLog(config, source); err != nil {
				return err
			}
			return logtail.Move(config.FS, source, destination)
		},
	})
	if errors.Is(err, logdir.ErrUnavailable) {
		// Twelve disks must not stay down with their SSD. Its files stay as they are, in case it returns.
		n.logger.Error("running without the log directory; restart the node when it is back", "error", err)
		cause := errors.New(err.Error()) // It must not pass for a missing file.
		n.logFS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(errorfs.Op) error { return cause }))
		lock = io.NopCloser(nil)
	} else if err != nil {
		return nil, err
	}
	options := logtail.Options{
		FS: n.logFS, Directory: config.Log.Directory, Disk: disk, Logger: n.logger, DrawID: model.DrawID,
		MaxSizeBytes: config.Log.getTailBytes(),
	}
	if options.Directory == "" {
		options.Directory, options.Queue = config.Directory, n.queue
		if usage, err := config.FS.GetDiskUsage(config.Directory); err == nil {
			options.MaxSizeBytes = min(options.MaxSizeBytes, int64(usage.TotalBytes/diskShareDivisor))
		}
	}
	n.tail = &tailServer{
		node: n, file: logtail.Open(options), hasLogDirectory: config.Log.Directory != "",
		slot: semaphore.NewWeighted(1),
	}
	return func() error { return errors.Join(n.tail.file.Close(), lock.Close()) }, nil
}

// restoreWitness raises the saved witness to the stored entry that the newest frame names. A group that was rolled
// back to before its first log nodes reads no tail file, and learns of the frames only from the heartbeats.
func (s *tailServer) restoreWitness() {
	state := s.node.meta.GetState()
	tail, err := s.file.Seal(&wire.SealTailRequest{Cluster: state.Cluster})
	if err != nil || tail.Newest == nil || tail.Newest.Lineage != state.Lineage ||
		state.Witness.Group == 0 || tail.Newest.Stored.Index == 0 {
		return
	}
	stored := tail.Newest.Stored
	state.Index = model.LogIndex(stored.Index)
	state.Witness = model.Witness{Group: state.Witness.Group, Term: stored.Term, Index: state.Index}
	s.node.meta.ObserveState(state)
}

func (s *tailServer) registerHandlers(server *rpc.Server) {
	wire.MethodAppendFrame.Handle(server,
		func(ctx context.Context, request *wire.AppendFrameRequest) (*wire.TailState, error) {
			if limit := request.MaxQueueTime; limit > 0 && !s.hasLogDirectory && s.node.queue.GetQueueTime() > limit {
				return nil, diskqueue.ErrRedirected
			}
			return callTail(ctx, s, request.Frame.Header.Cluster, request, s.appendFrame)
		})
	wire.MethodSealTail.Handle(server,
		func(ctx context.Context, request *wire.SealTailRequest) (*wire.TailState, error) {
			return callTail(ctx, s, request.Cluster, request, s.file.Seal)
		})
	wire.MethodReadTail.Handle(server,
		func(ctx context.Context, request *wire.ReadTailRequest) (*wire.TailPage, error) {
			return callTail(ctx, s, request.Cluster, request, s.file.Read)
		})
}

func callTail[Request, Response any](
	ctx context.Context, s *tailServer, cluster model.ClusterID, request *Request,
	call func(*Request) (*Response, error),
) (*Response, error) {
	if own := s.node.store.GetIdentity().ClusterID; own != 0 && cluster != 0 && cluster != own {
		return nil, model.Errorf(model.CodeWrongCluster, "data node %s belongs to cluster %016x, expected %016x",
			s.node.registration.Name, own, cluster)
	}
	if err := s.slot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.slot.Release(1)
	return call(request)
}

// appendFrame first stores the frame's data key (invariant I11). The index would wait for the frame.
func (s *tailServer) appendFrame(request *wire.AppendFrameRequest) (*wire.TailState, error) {
	keys, id := s.node.keys, request.Frame.Entries.Seal.Key
	if len(request.Frame.Entries.Ciphertext) > 0 && !keys.store.HasKey(id) && request.Tail == s.file.GetStatus().ID {
		if request.Key == nil || request.Key.ID != id {
			return nil, model.Errorf(model.CodeInvalidArgument, "the disk and the request lack the frame's data key %s",
				id)
		}
		if _, err := keys.saveKeys([]model.DataKey{*request.Key}); err != nil {
			return nil, model.Errorf(model.CodeUnavailable, "the frame's data key is not on this disk: %v", err)
		}
	}
	state, err := s.file.Append(request)
	if err == nil && state.PromisedEpoch == request.Frame.Header.Epoch {
		s.hasNewFrame.Store(true)
		state.HasBusyDisk = !s.hasLogDirectory && s.node.queue.IsSeekBound()
	}
	return state, err
}

// saveWitness is reconcile.Reconciler.SaveWitness, except while frames arrive on the same disk. restoreWitness reads
// those, and one more sync in each second would take 2% of a hard disk's time.
func (s *tailServer) saveWitness() time.Duration {
	saved := s.node.reconciler.GetSavedCheckpoint().Witness
	if s.hasNewFrame.Swap(false) && !s.hasLogDirectory && saved.Group == s.node.meta.GetState().Witness.Group {
		return time.Second
	}
	return s.node.reconciler.SaveWitness()
}

// run sizes the file, and erases the frames that are no longer needed.
func (s *tailServer) run(ctx context.Context) {
	errorLog, erasedAt := rate.Sometimes{Interval: errorLogInterval}, time.Now()
	wait.RunSteps(ctx, nil, func() time.Duration {
		if !s.hasLogDirectory && s.node.store.GetUsage().Failure != nil {
			return tailRetryInterval
		}
		err := s.releaseFrames()
		for s.file.Maintain() && ctx.Err() == nil {
			continue
		}
		if time.Since(erasedAt) >= tailErasureInterval || s.release.Load() != nil {
			err, erasedAt = cmp.Or(err, s.eraseFrames(ctx)), time.Now()
		}
		if err = cmp.Or(s.file.GetStatus().Failure, err); err != nil && ctx.Err() == nil {
			errorLog.Do(func() { s.node.logger.Error("the recovery log's tail file has failed", "error", err) })
		}
		if s.file.GetStatus().ID == 0 {
			return tailRetryInterval
		}
		return sampleInterval
	})
}

func (s *tailServer) releaseFrames() error {
	if position := s.release.Load(); position != nil {
		return s.file.Release(*position)
	}
	return nil
}

func (s *tailServer) eraseFrames(ctx context.Context) error {
	if err := s.releaseFrames(); err != nil {
		return err
	}
	return s.file.Erase(func() error { return wait.Sleep(ctx, tailErasurePause) })
}

// addReport does not wait for the disk.
func (s *tailServer) addReport(report *wire.NodeReport) {
	status := s.file.GetStatus()
	report.Tail = &statusapi.Tail{
		ID: status.ID, SizeBytes: status.SizeBytes, PromisedEpoch: status.PromisedEpoch, Lineage: status.Lineage,
		HasLogDirectory: s.hasLogDirectory,
	}
	if status.Failure != nil {
		report.Tail.Error = status.Failure.Error()
	} else if status.BusyTime >= hungDuration {
		report.Tail.Error = fmt.Sprintf("the tail file has completed no request for %v", hungDuration)
	}
	report.NeedsErasure = report.NeedsErasure || (status.HasFrames && status.Failure == nil && report.DiskError == "")
}
