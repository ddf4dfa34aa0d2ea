package logtail

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/diskqueue"
)

const (
	// MaxSizeBytes holds several segments' worth of frames.
	MaxSizeBytes = 256 << 20
	// maxPageBytes is the size at which a wire.TailPage ends.
	maxPageBytes = 1 << 20
)

// Options configures a Tail.
type Options struct {
	FS vfs.FS
	// Directory exists, and is locked by the caller.
	Directory string
	Disk      model.DiskID
	// MaxSizeBytes is the limit within which the leader keeps the frames. A file that exceeds it shrinks again.
	MaxSizeBytes int64
	// SpareBytes are allocated ahead of the frames, within that limit.
	SpareBytes int64
	// MinSequence is that of DataDirectory, for a file in a log directory.
	MinSequence uint64
	// Queue is nil unless the file is on the data disk.
	Queue  *diskqueue.Queue
	Logger *slog.Logger
	// DrawID returns a random number other than zero.
	DrawID func() uint64
}

// Tail is safe for concurrent use. It starts no goroutine.
type Tail struct {
	options Options
	status  atomic.Pointer[snapshot]
	// busySince is the time at which the holder of mutex took it, or nil.
	busySince   atomic.Pointer[time.Time]
	isEvacuated atomic.Bool
	salvaged    atomic.Pointer[salvagedFile]

	mutex sync.Mutex
	// content is durable. Its state is zero until the file is loaded and has a valid TailID.
	content
	loadID        uint64
	livePageCount int
	files         openFiles
	// failure refuses all writes. After a failed fsync, a retry would prove nothing (invariant I9).
	failure error
	// isDiskFull means that the last attempt to grow the file has failed.
	isDiskFull bool
	lacksSpace bool
	// probedSequence is that of the state at the last call of Probe.
	probedSequence uint64
}

// Status describes a Tail.
type Status struct {
	// ID is zero if the file could not be opened.
	ID        recoverylog.TailID
	SizeBytes int64
	// PromisedEpoch is that of wire.TailState. Lineage is that of the newest frame, or nil.
	PromisedEpoch recoverylog.Epoch
	Lineage       *model.Lineage
	// HasFrames is false if no page holds any part of a frame.
	HasFrames bool
	Failure   error
	// BusyTime is the age of the operation in progress.
	BusyTime time.Duration
	// LacksSpace means that the last record did not fit in the file or on its disk.
	LacksSpace bool
	// NeedsGrowth means that Maintain would allocate pages.
	NeedsGrowth bool
	// DroppedIndex, unless zero, ends the last frame that was evacuated before a segment covered it.
	DroppedIndex uint64
}

// snapshot is a Tail after its last operation.
type snapshot struct {
	Status
	state         state
	hasLiveFrames bool
}

// Open loads or creates the file. If that fails, GetStatus has the cause, and Maintain tries again.
func Open(options Options) *Tail {
	t := &Tail{options: options}
	defer t.lock()()
	t.failure = t.openFile()
	return t
}

// Close must be the last call.
func (t *Tail) Close() error {
	defer t.lock()()
	t.failure = model.Errorf(model.CodeUnavailable, "the tail file is closed")
	return t.files.close()
}

func (t *Tail) lock() (unlock func()) {
	t.mutex.Lock()
	t.busySince.Store(new(time.Now()))
	return func() {
		status := &snapshot{state: t.state, hasLiveFrames: t.hasLiveFrames(), Status: Status{
			ID: t.state.Tail, SizeBytes: int64(len(t.pages.states)) * pageSize, Failure: t.failure,
			PromisedEpoch: t.state.PromisedEpoch, LacksSpace: t.lacksSpace, DroppedIndex: t.state.Overwritten.Index,
		}}
		status.HasFrames = status.hasLiveFrames || slices.Contains(t.pages.states, pageStale)
		status.NeedsGrowth = !t.isDiskFull && t.needsGrowth()
		if t.state.Newest != nil {
			status.Lineage = new(t.state.Newest.Lineage)
		}
		t.status.Store(status)
		t.busySince.Store(nil)
		t.mutex.Unlock()
	}
}

func (t *Tail) hasLiveFrames() bool {
	return slices.ContainsFunc(t.live, func(ref recordRef) bool { return ref.hasFrame })
}

// GetStatus does not wait for the disk.
func (t *Tail) GetStatus() Status {
	status := t.status.Load().Status
	if since := t.busySince.Load(); since != nil {
		status.BusyTime = time.Since(*since)
	}
	return status
}

// Append implements wire.MethodAppendFrame. The frame is durable on return, unless the result refuses it.
func (t *Tail) Append(request *wire.AppendFrameRequest) (_ *wire.TailState, err error) {
	defer t.refuseIfEvacuated(&err)
	defer t.lock()()
	header := &request.Frame.Header
	if err := t.selectCluster(header.Cluster); err != nil {
		return nil, err
	}
	if request.Tail != t.state.Tail {
		return nil, model.Errorf(model.CodeNotFound, "the tail file is %016x, expected %016x", t.state.Tail,
			request.Tail)
	}
	if header.Epoch < t.state.PromisedEpoch {
		return t.describeState(), nil
	}
	addFrame := func(next *state) {
		next.Cluster, next.PromisedEpoch = header.Cluster, header.Epoch
		if next.Newest == nil || header.Compare(next.Newest) >= 0 {
			next.Newest = header
		}
		t.dropCoveredFrames(next, header.GetPosition())
	}
	err = t.writeRecord(&request.Frame, addFrame)
	if model.CodeOf(err) == model.CodeDiskFull && t.freeCoveredFrames(request.CoveredIndex) {
		err = t.writeRecord(&request.Frame, addFrame)
	}
	if err != nil {
		return nil, err
	}
	accepted := t.describeState()
	accepted.Newest = nil
	return accepted, nil
}

// dropCoveredFrames ends the life of the oldest records, as far as the newest segment makes them unnecessary.
// A frame of a lower epoch than a covered one precedes that, or belongs to a history that was given up.
func (t *Tail) dropCoveredFrames(next *state, appended recoverylog.Position) {
	segmentEnd := next.Newest.NewestSegment.Last.Index
	if segmentEnd == 0 {
		return
	}
	var coveredEpoch recoverylog.Epoch
	if appended.Index <= segmentEnd {
		coveredEpoch = appended.Epoch
	}
	// The records are in the order of their epochs, so only a file with several epochs needs the search.
	isOneEpoch := t.live[0].position.Epoch == appended.Epoch && next.Overwritten == recoverylog.Position{}
	for index := 0; !isOneEpoch && index < len(t.live); index++ {
		if position := t.live[index].position; position.Index <= segmentEnd {
			coveredEpoch = max(coveredEpoch, position.Epoch)
		}
	}
	t.dropFrames(next, func(p recoverylog.Position) bool { return p.Index <= segmentEnd || p.Epoch < coveredEpoch })
}

func (t *Tail) dropFrames(next *state, isUnneeded func(recoverylog.Position) bool) {
	next.FirstLive = next.Sequence
	if index := slices.IndexFunc(t.live, func(ref recordRef) bool { return !isUnneeded(ref.position) }); index >= 0 {
		next.FirstLive = t.live[index].sequence
	}
	if isUnneeded(next.Overwritten) {
		next.Overwritten = recoverylog.Position{}
	}
}

// Seal implements wire.MethodSealTail.
func (t *Tail) Seal(request *wire.SealTailRequest) (_ *wire.TailState, err error) {
	defer t.refuseIfEvacuated(&err)
	defer t.lock()()
	if request.Epoch == 0 {
		if t.state.Tail == 0 {
			return nil, t.failure
		}
		described := t.describeState()
		if request.InventoryAfter != 0 {
			described.Inventory = t.buildInventory(request.InventoryAfter)
		}
		return described, t.checkCluster(request.Cluster)
	}
	if err := t.selectCluster(request.Cluster); err != nil {
		return nil, err
	}
	if request.Epoch > t.state.PromisedEpoch {
		err := t.writeRecord(nil, func(next *state) {
			next.Cluster, next.PromisedEpoch = request.Cluster, request.Epoch
		})
		if err != nil {
			return nil, err
		}
	}
	return t.describeState(), nil
}

func (t *Tail) describeState() *wire.TailState {
	described := &wire.TailState{
		Tail: t.state.Tail, PromisedEpoch: t.state.PromisedEpoch, Newest: t.state.Newest, UncoveredShare: 1,
		Space: t.describeSpace(), Disk: t.options.Disk,
	}
	if t.state.Overwritten == (recoverylog.Position{}) {
		described.UncoveredShare = float64(t.livePageCount) / float64(max(t.getMaxPageCount(), t.livePageCount)+1)
	}
	return described
}

func (t *Tail) checkCluster(cluster model.ClusterID) error {
	if cluster != 0 && t.state.Cluster != 0 && cluster != t.state.Cluster {
		return model.Errorf(model.CodeWrongCluster, "the tail file belongs to cluster %016x, expected %016x",
			t.state.Cluster, cluster)
	}
	return nil
}

// selectCluster replaces the file of another cluster. The caller has checked the disk's cluster, so the two differ
// only if a cluster has used the disk before it joined.
func (t *Tail) selectCluster(cluster model.ClusterID) error {
	switch {
	case cluster == 0:
		return model.Errorf(model.CodeInvalidArgument, "the request names no cluster")
	case t.failure == nil && t.checkCluster(cluster) != nil:
		t.failure = t.createFile(t.drawIdentity(state{Sequence: t.state.Sequence}))
	}
	return t.failure
}

// Read implements wire.MethodReadTail. It omits the frames that are damaged.
func (t *Tail) Read(request *wire.ReadTailRequest) (*wire.TailPage, error) {
	defer t.lock()()
	if err := t.checkCluster(request.Cluster); err != nil {
		return nil, err
	}
	if t.files.reader == nil {
		return nil, t.failure
	}
	page, pageBytes := &wire.TailPage{}, 0
	job := t.options.Queue.NewLogJob()
	defer job.Finish()
	job.BeginOperation(diskqueue.Other, maxPageBytes)
	for _, ref := range t.live {
		if !ref.hasFrame || ref.sequence < request.Cursor || ref.position.Index <= request.AfterIndex {
			continue
		}
		if pageBytes >= maxPageBytes {
			page.NextCursor = ref.sequence
			break
		}
		var decoded record
		if _, err := readEnvelope(t.files.reader, ref.extent, &decoded); err != nil && !isDamage(err) {
			return nil, err
		} else if err != nil || decoded.buildRef(ref.extent) != ref {
			t.state, t.failure = state{}, t.describeError(errors.New("a frame is damaged")) // Maintain loads it again.
			continue
		}
		page.Frames, pageBytes = append(page.Frames, *decoded.Frame), pageBytes+ref.extent.count*pageSize
	}
	return page, nil
}

// Release drops every frame if none is greater than position. The promise and the newest header stay.
func (t *Tail) Release(position recoverylog.Position) error {
	defer t.lock()()
	if !t.hasLiveFrames() || t.state.Newest == nil || t.state.Newest.GetPosition().Compare(position) > 0 {
		return nil
	}
	return t.writeRecord(nil, func(next *state) { t.dropFrames(next, func(recoverylog.Position) bool { return true }) })
}
