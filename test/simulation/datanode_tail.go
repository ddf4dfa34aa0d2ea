package simulation

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/datanode"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/logtail"
)

const (
	tailMaintenanceInterval = time.Second
	// frameWriteBytes is the page that a small frame takes.
	frameWriteBytes = 4 << 10
	spareTailBytes  = 64 << 10
)

// openTail opens the production tail file beside the blobs, so that every fault of the disk affects both.
func (d *dataProcess) openTail(files vfs.FS) {
	options := logtail.Options{
		FS: files, Directory: dataDirectory, Disk: d.registration.Disk, MaxSizeBytes: d.maxTailBytes,
		SpareBytes: spareTailBytes, Logger: d.newLogger(d.host.name),
		DrawID: func() uint64 { return d.random.Uint64() | 1 },
	}
	if d.hasLogDirectories {
		options = d.selectTailDirectory(options)
	}
	if d.tail = logtail.Open(options); d.evacuationOptions == nil || !d.node.disk.isSSDFailed {
		requireSuccess(d.tail.GetStatus().Failure, "open the tail file of "+d.host.name)
	}
	d.oracle.observeTail(d)
	d.repeatEvery(tailMaintenanceInterval, func() {
		if d.tailRelease != nil && d.tail.GetStatus().HasFrames {
			d.countPath(pathTailReleased)
			// A failure is that of an injected fault, and shows in the next report.
			_, _ = d.tail.Release(*d.tailRelease), d.tail.Erase(func() error { return nil })
		}
		if d.tail.Maintain(); d.hasLogDirectories {
			d.oracle.observeTail(d)
		}
	})
}

// selectTailDirectory follows package datanode's openTailFile.
func (d *dataProcess) selectTailDirectory(onDisk logtail.Options) logtail.Options {
	disk := d.node.disk
	requireSuccess(fsync.CreateDirectory(onDisk.FS, logDirectory), "create the log directory")
	ssd := errorfs.Wrap(onDisk.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if disk.isSSDFailed && strings.HasPrefix(operation.Path, logDirectory) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	data := logtail.DataDirectory{FS: onDisk.FS, Path: dataDirectory}
	if data.MoveBack(logDirectory, func(operation func(vfs.FS) error) error { return operation(ssd) }) != nil {
		return onDisk
	}
	minSequence, err := data.ReadMinSequence()
	requireSuccess(err, "read the marker on the data disk")
	options := onDisk
	options.FS, options.Directory, options.MinSequence, d.evacuationOptions = ssd, logDirectory, minSequence, &onDisk
	return options
}

// evacuateTail follows a heartbeat. After an error, the next one repeats it.
func (d *dataProcess) evacuateTail(heartbeatErr error) {
	status := d.tail.GetStatus()
	if d.evacuationOptions == nil || datanode.FindEvacuationCause(status) == nil ||
		!datanode.PermitsEvacuation(status, model.NewestFormat, heartbeatErr) {
		return
	}
	if status.ID == 0 {
		d.node.disk.tail = 0 // The node gives up an ID that it cannot read.
	}
	d.tail.SalvageFrames()
	if next, err := d.tail.Evacuate(*d.evacuationOptions); err == nil {
		d.writeTrace("%s has evacuated its tail file", d.host.name)
		_ = d.tail.Close() // It only releases the files.
		d.tail, d.evacuationOptions = next, nil
		d.oracle.observeTail(d)
	}
}

func (d *dataProcess) describeTail() *statusapi.Tail {
	status := d.tail.GetStatus()
	described := &statusapi.Tail{
		ID: status.ID, SizeBytes: status.SizeBytes, PromisedEpoch: status.PromisedEpoch, Lineage: status.Lineage,
	}
	if status.Failure != nil {
		described.Error = status.Failure.Error()
	}
	return described
}

// handleLogCall serves a commit.Call. A write waits for the disk, and the power may fail inside it.
func (d *dataProcess) handleLogCall(request any, respond func(any, error)) {
	serve := func() {
		if response, err := d.serveLogRequest(request); !d.injector.isDetached {
			respond(response, err)
		}
	}
	if seal, isSeal := request.(*wire.SealTailRequest); isSeal && seal.Epoch == 0 && d.diskStalledUntil <= d.now {
		serve()
		return
	}
	write := diskqueue.Operation{Class: diskqueue.Commit, Kind: diskqueue.Sync, Bytes: frameWriteBytes}
	d.runAfter(d.drawDiskDelay(d.diskStalledUntil), func() { d.device.runOperation(write, func(error) { serve() }) })
}

func (d *dataProcess) serveLogRequest(untyped any) (any, error) {
	switch request := untyped.(type) {
	case *wire.AppendFrameRequest:
		header := &request.Frame.Header
		d.oracle.observeFrame(header)
		state, err := d.tail.Append(request)
		if err == nil && state.PromisedEpoch <= header.Epoch {
			d.oracle.observeAppend(header, state)
			if d.tail.GetStatus().NeedsGrowth {
				d.runAfter(0, func() { d.tail.Maintain() })
			}
		} else if err == nil {
			d.countPath(pathFrameRefused)
		}
		return state, err
	case *wire.SealTailRequest:
		return d.tail.Seal(request)
	case *wire.ReadTailRequest:
		return d.tail.Read(request)
	}
	return d.storeWitness(untyped.(*wire.StoreWitnessRequest))
}

func (d *dataProcess) storeWitness(request *wire.StoreWitnessRequest) (*model.Witness, error) {
	known := d.GetState().Witness
	if known.Group != request.State.Witness.Group {
		return nil, model.Errorf(model.CodeUnavailable, "%s has not joined this metadata group yet", d.host.name)
	}
	if request.Supersedes(known) {
		d.ObserveState(request.State)
	}
	state := d.GetState()
	return &state.Witness, d.reconciler.StoreWitness(state)
}

// listFrames returns the frames in the tail file.
func (d *dataProcess) listFrames() (frames []recoverylog.Frame) {
	for request := (&wire.ReadTailRequest{Cluster: clusterID}); ; {
		page, err := d.tail.Read(request)
		if err != nil {
			return frames
		}
		if frames, request.Cursor = append(frames, page.Frames...), page.NextCursor; request.Cursor == 0 {
			return frames
		}
	}
}
