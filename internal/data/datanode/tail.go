package datanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"photostore/internal/base/hungfs"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/logtail"
)

const (
	defaultLogBytes = 1 << 30
	minLogBytes     = 16 << 20
	// The tail file takes at most 1/logShareDivisor of LogConfig.SizeBytes, or else 1/diskShareDivisor of the data
	// disk, which is well within the headroom that the blobs leave.
	logShareDivisor  = 4
	diskShareDivisor = 64
	// spareTailBytes lets the leader have 1.5 MiB of entries in flight, which are about 10,000 uploads.
	spareTailBytes = 4 << 20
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
	node *node
	// file changes at most once, when the SSD fails.
	file atomic.Pointer[tailFile]
	// diskOptions describe a file on the data disk.
	diskOptions logtail.Options
	// hadStoppedCopy means that the start has found the result of saveStoppedCopy.
	hadStoppedCopy bool
	// evacuationRequests wakes evacuateFile.
	evacuationRequests chan struct{}
	// growthRequests wakes growFile, because commits wait for the pages that it allocates.
	growthRequests chan struct{}
	// hasNewFrame is set by each accepted frame, and cleared by saveWitness.
	hasNewFrame atomic.Bool
	// release is wire.HeartbeatReply.TailRelease of the last reply.
	release atomic.Pointer[recoverylog.Position]
}

// tailFile is a tail and its location.
type tailFile struct {
	*logtail.Tail
	isInLogDirectory bool
	// logDirectoryError, unless nil, is why the file is on the data disk although the node has a log directory.
	logDirectoryError error
	// slot keeps all requests but one from waiting for a stalled disk. The others end when their senders give up.
	slot *semaphore.Weighted
}

func (s *tailServer) setFile(file tailFile) {
	file.slot = semaphore.NewWeighted(1)
	s.file.Store(&file)
}

func (s *tailServer) isInLogDirectory() bool { return s.file.Load().isInLogDirectory }

// openTail sets n.tail, n.logFS and n.logDirectory, and makes config name the log directory that the node uses.
func (n *node) openTail(config *Config) (closeTail func() error, err error) {
	disk := n.store.GetIdentity().DiskID
	if config.Log.Directory != "" && config.Log.Directory == config.Flash.Directory {
		return nil, fmt.Errorf("--log-dir and --flash-dir are both %s; use two directories", config.Log.Directory)
	}
	n.openLogDirectory(config)
	options := logtail.Options{
		FS: config.FS, Directory: config.Directory, Disk: disk, Logger: n.logger, DrawID: model.DrawID,
		MaxSizeBytes: config.Log.getTailBytes(), SpareBytes: spareTailBytes, Queue: n.queue,
	}
	if usage, err := config.FS.GetDiskUsage(config.Directory); err == nil {
		options.MaxSizeBytes = min(options.MaxSizeBytes, int64(usage.TotalBytes/diskShareDivisor))
	}
	n.tail = &tailServer{
		node: n, diskOptions: options,
		evacuationRequests: make(chan struct{}, 1), growthRequests: make(chan struct{}, 1),
	}
	if err := n.tail.resolveStoppedCopy(config.Log.Directory); err != nil {
		n.logger.Error("cannot use or remove the copy of the tail file from the last stop", "error", err)
	}
	file, err := n.openTailFile(config.Log, options)
	if err != nil {
		return nil, errors.Join(err, n.logDirectory.Close())
	}
	n.tail.setFile(file)
	return func() error { return errors.Join(n.tail.file.Load().Close(), n.logDirectory.Close()) }, nil
}

func runBounded(fileSystem vfs.FS, operation func(vfs.FS) error) error {
	_, err := hungfs.Run(fileSystem, func(view vfs.FS) (struct{}, error) { return struct{}{}, operation(view) }, nil)
	return err
}

// openTailFile waits for the data disk, which options describe, but not for a hung SSD.
func (n *node) openTailFile(config LogConfig, options logtail.Options) (tailFile, error) {
	if config.Directory == "" {
		return tailFile{Tail: logtail.Open(options)}, nil
	}
	data := logtail.DataDirectory{FS: options.FS, Path: options.Directory}
	err := data.MoveBack(config.Directory, func(operation func(vfs.FS) error) error {
		return runBounded(n.logFS, operation)
	})
	if errors.Is(err, hungfs.ErrHung) {
		n.disableLogDirectory(err)
	}
	if err != nil && data.HasFile() {
		return tailFile{Tail: logtail.Open(options), logDirectoryError: err}, nil
	}
	if err == nil {
		options.MinSequence, err = data.ReadMinSequence()
	}
	if err != nil {
		return tailFile{}, fmt.Errorf("locate the tail file of %s: %w", data.Path, err)
	}
	options.Directory, options.MaxSizeBytes, options.Queue = config.Directory, config.getTailBytes(), nil
	open := func(fileSystem vfs.FS) (*logtail.Tail, error) {
		options := options
		options.FS = fileSystem
		return logtail.Open(options), nil
	}
	file, err := hungfs.Run(n.logFS, open,
		func(late *logtail.Tail) { _ = late.Close() }) // Every write has been synced.
	if err != nil {
		n.disableLogDirectory(fmt.Errorf("--log-dir %s: %w", options.Directory, err))
		file, _ = open(n.logFS) // It returns no error.
	}
	return tailFile{Tail: file, isInLogDirectory: true}, nil
}

// restoreWitness raises the saved witness to the stored entry that the newest frame names. A group that was rolled
// back to before its first log nodes reads no tail file, and learns of the frames only from the heartbeats.
func (s *tailServer) restoreWitness() {
	state := s.node.meta.GetState()
	tail, err := s.file.Load().Seal(&wire.SealTailRequest{Cluster: state.Cluster})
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
			if limit := request.MaxQueueTime; limit > 0 && !s.isInLogDirectory() &&
				s.node.queue.GetQueueTime() > limit {
				return nil, diskqueue.ErrRedirected
			}
			return callTail(ctx, s, request.Frame.Header.Cluster, request, s.appendFrame)
		})
	wire.MethodSealTail.Handle(server,
		func(ctx context.Context, request *wire.SealTailRequest) (*wire.TailState, error) {
			return callTail(ctx, s, request.Cluster, request, (*tailFile).Seal)
		})
	wire.MethodReadTail.Handle(server,
		func(ctx context.Context, request *wire.ReadTailRequest) (*wire.TailPage, error) {
			return callTail(ctx, s, request.Cluster, request, (*tailFile).Read)
		})
}

func callTail[Request, Response any](
	ctx context.Context, s *tailServer, cluster model.ClusterID, request *Request,
	call func(*tailFile, *Request) (*Response, error),
) (*Response, error) {
	if own := s.node.store.GetIdentity().ClusterID; own != 0 && cluster != 0 && cluster != own {
		return nil, model.Errorf(model.CodeWrongCluster, "data node %s belongs to cluster %016x, expected %016x",
			s.node.registration.Name, own, cluster)
	}
	file := s.file.Load()
	if err := file.slot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer file.slot.Release(1)
	return call(file, request)
}

// appendFrame first stores the frame's data key (invariant I11). The index would wait for the frame.
func (s *tailServer) appendFrame(file *tailFile, request *wire.AppendFrameRequest) (*wire.TailState, error) {
	keys, id := s.node.keys, request.Frame.Entries.Seal.Key
	if len(request.Frame.Entries.Ciphertext) > 0 && !keys.store.HasKey(id) && request.Tail == file.GetStatus().ID {
		if request.Key == nil || request.Key.ID != id {
			return nil, model.Errorf(model.CodeInvalidArgument, "the disk and the request lack the frame's data key %s",
				id)
		}
		if _, err := keys.saveKeys([]model.DataKey{*request.Key}); err != nil {
			return nil, model.Errorf(model.CodeUnavailable, "the frame's data key is not on this disk: %v", err)
		}
	}
	state, err := file.Append(request)
	if err == nil && state.PromisedEpoch == request.Frame.Header.Epoch {
		s.hasNewFrame.Store(true)
		if file.GetStatus().NeedsGrowth {
			wait.Notify(s.growthRequests)
		}
		state.HasBusyDisk = !file.isInLogDirectory && s.node.queue.IsSeekBound()
	}
	return state, err
}

// saveWitness is reconcile.Reconciler.SaveWitness, except while frames arrive on the same disk. restoreWitness reads
// those, and one more sync in each second would take 2% of a hard disk's time.
func (s *tailServer) saveWitness() time.Duration {
	saved := s.node.reconciler.GetSavedCheckpoint().Witness
	if s.hasNewFrame.Swap(false) && !s.isInLogDirectory() && saved.Group == s.node.meta.GetState().Witness.Group {
		return time.Second
	}
	return s.node.reconciler.SaveWitness()
}

// run maintains the file, and the one that replaces it. A hung SSD blocks only the maintenance of the first.
func (s *tailServer) run(ctx context.Context) {
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	first := s.file.Load()
	firstCtx, stopFirst := context.WithCancel(ctx)
	maintenance.Go(func() {
		if s.maintainFile(firstCtx, first); s.file.Load() != first {
			_ = first.Close() // Nothing depends on the file any more.
		}
	})
	next := s.evacuateFile(ctx, first)
	if stopFirst(); next != nil {
		s.maintainFile(ctx, next)
	}
}

// maintainFile sizes the file, and erases the frames that are no longer needed.
func (s *tailServer) maintainFile(ctx context.Context, file *tailFile) {
	errorLog, erasedAt := rate.Sometimes{Interval: errorLogInterval}, time.Now()
	var growth sync.WaitGroup
	defer growth.Wait()
	growth.Go(func() { s.growFile(ctx, file) })
	wait.RunSteps(ctx, nil, func() time.Duration {
		if !file.isInLogDirectory && s.node.store.GetUsage().Failure != nil {
			return tailRetryInterval
		}
		err := s.releaseFrames(file)
		for file.Maintain() && ctx.Err() == nil {
			continue
		}
		if file.isInLogDirectory {
			file.Probe()
		}
		if time.Since(erasedAt) >= tailErasureInterval || s.release.Load() != nil {
			err, erasedAt = cmp.Or(err, s.eraseFile(ctx, file)), time.Now()
		}
		if err = cmp.Or(file.GetStatus().Failure, err); err != nil && ctx.Err() == nil {
			errorLog.Do(func() { s.node.logger.Error("the recovery log's tail file has failed", "error", err) })
		}
		if file.GetStatus().ID == 0 {
			return tailRetryInterval
		}
		return sampleInterval
	})
}

// growFile runs beside the other maintenance, because an erasure can take half a minute.
func (s *tailServer) growFile(ctx context.Context, file *tailFile) {
	wait.RunSteps(ctx, s.growthRequests, func() time.Duration {
		for ctx.Err() == nil && file.GetStatus().NeedsGrowth && file.Maintain() {
			continue
		}
		return tailRetryInterval
	})
}

func (s *tailServer) releaseFrames(file *tailFile) error {
	if position := s.release.Load(); position != nil {
		return file.Release(*position)
	}
	return nil
}

func (s *tailServer) eraseFile(ctx context.Context, file *tailFile) error {
	if err := s.releaseFrames(file); err != nil {
		return err
	}
	return file.Erase(func() error { return wait.Sleep(ctx, tailErasurePause) })
}

// eraseFrames fails while the log directory may hold a former file.
func (s *tailServer) eraseFrames(ctx context.Context) error {
	file := s.file.Load()
	if file.logDirectoryError != nil {
		return fmt.Errorf("--log-dir may hold frames of the recovery log until the node is restarted: %w",
			file.logDirectoryError)
	}
	return s.eraseFile(ctx, file)
}

// addReport does not wait for the disk.
func (s *tailServer) addReport(report *wire.NodeReport) {
	file := s.file.Load()
	status := file.GetStatus()
	report.Tail = &statusapi.Tail{
		ID: status.ID, SizeBytes: status.SizeBytes, PromisedEpoch: status.PromisedEpoch, Lineage: status.Lineage,
		HasLogDirectory: file.isInLogDirectory,
	}
	if err := findTailFailure(status); err != nil {
		report.Tail.Error = err.Error()
	}
	if file.logDirectoryError != nil {
		report.Tail.LogDirectoryError = file.logDirectoryError.Error()
	}
	report.NeedsErasure = report.NeedsErasure || (status.HasFrames && report.Tail.Error == "" && report.DiskError == "")
}

func findTailFailure(status logtail.Status) error {
	if status.Failure == nil && status.BusyTime >= hungDuration {
		return errTailHung
	}
	return status.Failure
}

var errTailHung = fmt.Errorf("the tail file has completed no request for %v", hungDuration)
