package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/datanode"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/logtail"
	"photostore/internal/data/reconcile"
)

const (
	dataDirectory = "data"
	logDirectory  = "ssd"
	scrubInterval = 4 * time.Second
	fetchTimeout  = time.Second
	// minStepDelay lets the clock advance while a loop always has work.
	minStepDelay = time.Millisecond
)

// dataNode is a data host and its current disk.
type dataNode struct {
	*host
	rack string
	disk *dataDisk
	// running is nil while the node is stopped.
	running *dataProcess
	// isRemoved keeps the node stopped to the end.
	isRemoved bool
	// fullUntil is the time until which the disk is full and takes no blob.
	fullUntil time.Duration
}

// dataProcess drives the production blob store, membership, reconciler and maintainer, as package datanode does.
type dataProcess struct {
	*metaClient
	node         *dataNode
	store        *blobstore.Store
	reconciler   *reconcile.Reconciler
	maintainer   *datanode.Maintainer
	registration ring.Registration
	membership   *datanode.Membership
	// wakeReconciler ends the reconciler's sleep.
	wakeReconciler func(struct{})
	// viewIndex is the log index of the reconciler's last genuine view.
	viewIndex model.LogIndex
	// isStoreChanged is set by a step that may have added or removed a blob.
	isStoreChanged   bool
	device           *device
	diskStalledUntil time.Duration
	injector         faultInjector
	tail             *logtail.Tail
	// evacuationOptions is nil unless the tail is in the log directory.
	evacuationOptions *logtail.Options
	// tailRelease is that of the last heartbeat reply.
	tailRelease *recoverylog.Position
}

func (s *simulation) findDataNode(name string) *dataNode {
	return s.dataNodes[slices.IndexFunc(s.dataNodes, func(node *dataNode) bool { return node.name == name })]
}

func (s *simulation) startDataNode(node *dataNode) {
	d := &dataProcess{metaClient: newMetaClient(s.startProcess(node.host)), node: node}
	d.device = newDevice(d.process)
	logger := s.newLogger(node.name)
	diskID := make([]byte, 8)
	s.drawBytes(diskID)
	var err error
	files := errorfs.Wrap(node.disk.files, &d.injector)
	d.store, err = blobstore.Open(blobstore.Options{
		FS: files, Directory: dataDirectory, Logger: logger,
		ManualCommit: true, Random: bytes.NewReader(diskID), OnCorrupt: d.handleCorruption,
	})
	requireSuccess(err, "open the store of "+node.name)
	identity := d.store.GetIdentity()
	d.registration = ring.Registration{
		Disk: identity.DiskID, StartID: s.random.Uint64() | 1, Name: node.name,
		Address: node.name, Host: node.name, Rack: node.rack, Weight: 100,
	}
	d.reconciler, err = reconcile.New(reconcile.Config{
		Store: d.store, Index: d, Peers: d, Keys: d, Encoder: d,
		Clock: d.readMonotonicClock, Random: s.random, Logger: logger,
	})
	requireSuccess(err, "start the reconciler of "+node.name)
	d.membership = datanode.NewMembership(datanode.MembershipConfig{
		Registration: d.registration, Store: d.store, Reconciler: d.reconciler, States: d.metaClient, Logger: logger,
	})
	d.maintainer = datanode.NewMaintainer(datanode.MaintainerConfig{
		Store: d.store, GetSettings: d.reconciler.GetSettings,
		ScrubInterval: scrubInterval, Clock: d.readMonotonicClock, Logger: logger,
	})
	node.running, d.afterStep = d, d.finishStep
	d.openTail(files)
	s.oracle.observeStart(d)
	d.startTask(d.sendHeartbeats)
	d.startTask(func() {
		for {
			delay := max(minStepDelay, d.reconciler.Step(context.Background()))
			await(d.process, func(complete func(struct{})) {
				d.wakeReconciler = complete
				d.runAfter(delay, func() { complete(struct{}{}) })
			})
		}
	})
	d.startTask(func() {
		for {
			d.sleep(max(minStepDelay, d.maintainer.Step()))
		}
	})
	d.startTask(func() {
		for {
			d.sleep(max(minStepDelay, d.reconciler.SaveWitness()))
		}
	})
}

// stopDataNode kills the process: none of its later writes reaches the disk.
func (s *simulation) stopDataNode(node *dataNode) {
	if d := node.running; d != nil {
		d.stopProcess()
		node.running, d.injector.isDetached = nil, true
		_, _ = d.store.Close(), d.tail.Close() // They only release the lock and the files.
	}
}

func (d *dataProcess) finishStep() {
	if d.isStoreChanged || d.store.GetUsage().Blobs != int64(len(d.node.disk.blobs)) {
		d.isStoreChanged = false
		d.oracle.observeStore(d)
	}
	if d.injector.isDetached {
		d.countPath(pathCrashInsideWrite)
		d.crashDataNode(d.node, true)
	}
}

func (d *dataProcess) isFull() bool { return d.now < d.node.fullUntil }

func (d *dataProcess) signalReconciler() {
	d.runAfter(0, func() {
		if d.wakeReconciler != nil {
			d.wakeReconciler(struct{}{})
		}
	})
}

func (d *dataProcess) handleCorruption(id model.BlobID) {
	d.countPath(pathCorruptionDetected)
	d.reconciler.ReportCorruption(id)
	d.maintainer.RequestScrub()
	d.signalReconciler()
}

func (d *dataProcess) sendHeartbeats() {
	for {
		request := d.membership.BuildRequest()
		request.Report.BlobBytes *= d.byteScale
		request.Report.RecoveryBytes *= d.byteScale
		request.Report.Tail = d.describeTail()
		request.Report.CapacityBytes, request.Report.FreeBytes, request.Report.IsFull = 0, 0, d.isFull()
		received, err := callLeader(d.metaClient, func(leader *metaProcess, respond func(*wire.HeartbeatReply, error)) {
			leader.handleHeartbeat(request, respond)
		})
		if err == nil {
			reply := *received // A duplicated packet shares the original.
			if err = d.membership.ApplyReply(&reply); err == nil {
				d.tailRelease = reply.TailRelease
			}
		}
		d.evacuateTail(err)
		if err == nil && d.membership.HasAssignment() {
			d.signalReconciler()
			d.sleep(received.Interval)
		} else {
			d.sleep(2 * retryDelay)
		}
	}
}

func (d *dataProcess) handlePut(disk model.DiskID, blob blobstore.Blob, respond func(model.Ack, error)) {
	if disk != d.registration.Disk || d.isFull() {
		respond(model.Ack{}, model.Errorf(model.CodeUnavailable, "%s is full or has another disk", d.host.name))
		return
	}
	if err := d.membership.CheckGeneration(blob.Ref.ID); err != nil {
		respond(model.Ack{}, err)
		return
	}
	d.runAfter(d.drawDiskDelay(d.diskStalledUntil), func() {
		d.store.PutAsync(blob, func(err error) {
			if err == nil {
				err = d.membership.CheckStoredBlob(blob.Ref.ID)
			}
			if model.CodeOf(err) == model.CodeStalePlacement {
				d.countPath(pathLateWrite)
				d.signalReconciler()
			}
			d.isStoreChanged = true
			if !d.injector.isDetached {
				respond(d.membership.GetAck(), err)
			}
		})
		commit := diskqueue.Operation{Class: diskqueue.Commit, Kind: diskqueue.Sync, Bytes: int64(blob.Ref.Size)}
		d.device.runOperation(commit, func(error) { d.runAfter(d.drawDiskDelay(0), d.store.CommitQueuedWrites) })
	})
}

func (d *dataProcess) handleGet(blob model.BlobRef, respond func([]byte, error)) {
	read := diskqueue.Operation{Class: diskqueue.ClientRead, Bytes: int64(blob.Size), Timeout: attemptTimeout}
	d.device.runOperation(read, func(err error) {
		destination := make([]byte, blob.Size)
		if err == nil {
			err = d.store.Get(blob.ID, 0, destination)
		}
		respond(destination, err)
	})
}

func (d *dataProcess) handleFetch(request *wire.FetchBlobsRequest, respond func(reconcile.FetchOutcome, error)) {
	read := diskqueue.Operation{Class: reconcile.GetFetchClass(request), Bytes: int64(request.SumBlobSizes())}
	d.device.runOperation(read, func(error) {
		response, payload, err := reconcile.ServeFetch(context.Background(), d.store, request)
		requireSuccess(err, "serve a fetch")
		respond(reconcile.FetchOutcome{Response: response, Payload: buffer.Wrap(bytes.Clone(payload.Bytes))}, nil)
		payload.Release()
	})
}

// QueryAll implements reconcile.Index. Now and then it answers as an empty index of another
// cluster or of the past would, on whose word nothing may be deleted (I10).
func (d *dataProcess) QueryAll(
	ctx context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	results, state, err := d.metaClient.QueryAll(ctx, queries)
	d.isStoreChanged = true
	if err != nil || !d.drawChance(d.wrongIndexRate) {
		d.viewIndex = max(d.viewIndex, state.Index)
		return results, state, err
	}
	d.countPath(pathWrongIndex)
	if d.drawChance(0.5) {
		state.Cluster++
	} else {
		state.Index = 1
	}
	results = slices.Clone(results)
	for index, result := range results {
		if result.Partition != nil {
			results[index].Partition = &indexquery.PartitionPage{Record: result.Partition.Record}
		}
	}
	return results, state, nil
}

// FetchAll implements reconcile.Peers, with one fetch at a time.
func (d *dataProcess) FetchAll(
	_ context.Context, startFetch func() *reconcile.Fetch, deliver func(reconcile.FetchOutcome),
) {
	for fetch := startFetch(); fetch != nil; fetch = startFetch() {
		source := d.findDataNode(fetch.Address)
		outcome, err := callHost(d.process, source.host, fetchTimeout,
			func(respond func(reconcile.FetchOutcome, error)) {
				if d.isFull() {
					respond(reconcile.FetchOutcome{}, model.Errorf(model.CodeUnavailable, "%s is full", d.host.name))
					return
				}
				if fetch.Request.DiskID != source.running.registration.Disk {
					respond(reconcile.FetchOutcome{},
						model.Errorf(model.CodeWrongCluster, "%s has another disk", source.name))
					return
				}
				source.running.handleFetch(&fetch.Request, respond)
			})
		outcome.Fetch, outcome.Err = fetch, err
		if err == nil {
			d.countPath(pathBackfillFetch)
			if fetch.Request.Blobs[0].ID.IsFragment() && fetch.Request.LostCopyCount > 0 {
				d.countPath(pathFragmentDecoded)
			}
		}
		d.isStoreChanged = true
		deliver(outcome)
	}
}

// EraseKeys implements reconcile.KeyEraser. The simulated blobs are not sealed.
func (d *dataProcess) EraseKeys(selectKeys func() ([]model.DataKey, error)) error {
	_, err := selectKeys()
	return err
}
