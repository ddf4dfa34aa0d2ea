package datanode

import (
	"log/slog"
	"sync/atomic"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/reconcile"
)

// maxConflictCount refusals take about 13 s. By then the leader has marked an earlier process of the
// same node as down, so the conflict is with a running node.
const maxConflictCount = 30

// StateTracker keeps the newest state that the metadata nodes have sent to a process.
type StateTracker interface {
	GetState() indexquery.State
	ObserveState(indexquery.State)
}

// MembershipConfig holds the parts of the data node that a Membership reports on and informs.
type MembershipConfig struct {
	Registration   ring.Registration
	MonitorAddress string
	Store          *blobstore.Store
	Reconciler     *reconcile.Reconciler
	States         StateTracker
	Logger         *slog.Logger
}

// Membership decides what a data node tells the leader, which replies it believes, and which writes
// it acknowledges (I4, I10). It uses no network, clock or goroutine, so the simulation runs it too.
//
// One goroutine calls BuildRequest, ApplyReply, ApplyRefusal and HasAssignment. Any may call the other methods.
type Membership struct {
	config MembershipConfig
	// lineage and assignmentEpoch identify the last assignment. The epoch is zero before the first
	// assignment of a lineage.
	lineage         model.Lineage
	assignmentEpoch model.Epoch
	// knownEpoch is the epoch in the last reply.
	knownEpoch model.Epoch
	// registration is config.Registration, under another name after ApplyRefusal has chosen one.
	registration ring.Registration
	// conflictCount is the number of heartbeats since the last reply that were refused as a conflict.
	conflictCount int
	// writeState is nil until this process is registered.
	writeState atomic.Pointer[writeState]
}

// writeState is what the node needs to know of the cluster in order to take a write.
type writeState struct {
	ack   model.Ack
	floor model.Generation
}

// NewMembership returns the membership of a process that has not registered. It tells config.States
// how far the disk has followed the index.
func NewMembership(config MembershipConfig) *Membership {
	saved := config.Reconciler.GetSavedCheckpoint()
	config.States.ObserveState(indexquery.State{
		Cluster: saved.ClusterID, Lineage: saved.Lineage, Index: saved.HighestIndex, Witness: saved.Witness,
	})
	return &Membership{config: config, registration: config.Registration}
}

// BuildRequest returns the next heartbeat.
func (m *Membership) BuildRequest() *wire.HeartbeatRequest {
	usage, progress := m.config.Store.GetUsage(), m.config.Reconciler.GetProgress()
	state := m.config.States.GetState()
	report := wire.NodeReport{
		BlobCount: usage.Blobs, BlobBytes: usage.Bytes,
		RecoveryBlobCount: usage.RecoveryBlobs, RecoveryBytes: usage.RecoveryBytes,
		CapacityBytes: usage.CapacityBytes, FreeBytes: usage.AvailableBytes,
		CopiedBytes: progress.CopiedBytes, BacklogCount: progress.BacklogCount, Blockers: progress.Blockers,
		BlockedCount: progress.BlockedCount, IsFull: usage.Full, Release: model.Release,
		MonitorAddress: m.config.MonitorAddress,
		NeedsSalvage:   m.config.Reconciler.WillNeedSalvage(state.Lineage),
		VerifiedSince:  m.config.Store.GetVerifiedSince(),
		NeedsErasure:   !progress.IsErasureSettled && usage.Failure == nil,
		IsErased:       progress.IsErased && usage.Blobs == 0,
	}
	if progress.Epoch != m.assignmentEpoch {
		// The reconciler has not looked at the newest assignment yet.
		report.BacklogCount = max(report.BacklogCount, 1)
	}
	if usage.Failure != nil {
		report.DiskError, report.BacklogCount = usage.Failure.Error(), 0
	}
	return &wire.HeartbeatRequest{
		Cluster: m.config.Store.GetIdentity().ClusterID, Registration: m.registration, Report: report,
		Lineage: m.lineage, AssignmentEpoch: m.assignmentEpoch, Witness: state.Witness,
		KnownEpoch: new(m.knownEpoch), ReportLineage: &state.Lineage,
	}
}

// HasAssignment reports whether the node has received an assignment in the current lineage.
func (m *Membership) HasAssignment() bool { return m.assignmentEpoch != 0 }

// ApplyReply adopts the reply to a heartbeat, unless it is from another cluster or an earlier lineage.
func (m *Membership) ApplyReply(reply *wire.HeartbeatReply) error {
	m.conflictCount = 0
	state := reply.State
	if cluster := m.config.Store.GetIdentity().ClusterID; cluster != 0 && state.Cluster != cluster {
		return model.Errorf(model.CodeWrongCluster, "the metadata nodes belong to cluster %016x and this disk to %016x",
			state.Cluster, cluster)
	}
	if known := m.config.States.GetState().Lineage; state.Lineage < known {
		return model.Errorf(model.CodeWrongCluster,
			"the metadata nodes have lineage %d, but the index was restored as lineage %d", state.Lineage, known)
	}
	m.config.States.ObserveState(state)
	if reply.IsWithheld && m.HasAssignment() && state.Lineage == m.lineage {
		return nil
	}
	m.knownEpoch = state.Epoch
	next := writeState{floor: state.Floor}
	if previous := m.writeState.Load(); previous != nil && state.Lineage == m.lineage {
		next = writeState{ack: previous.ack, floor: max(previous.floor, state.Floor)}
	} else {
		m.assignmentEpoch = 0
	}
	if assignment := reply.Assignment; assignment != nil && assignment.Header.Epoch < m.assignmentEpoch {
		reply.Assignment = nil // It comes from a leader that has been replaced.
	} else if assignment != nil {
		if err := m.config.Reconciler.JoinCluster(state, assignment.Header.PartitionCount); err != nil {
			return err
		}
		if ack := (model.Ack{Node: assignment.Node.ID, Incarnation: assignment.Node.Incarnation}); ack != next.ack {
			m.config.Logger.Info("registered",
				"id", ack.Node, "incarnation", ack.Incarnation, "partitions", len(assignment.Partitions))
			next.ack = ack
		}
		m.lineage, m.assignmentEpoch = state.Lineage, assignment.Header.Epoch
	}
	if m.HasAssignment() {
		m.writeState.Store(&next)
		m.config.Reconciler.ObserveHeartbeat(reply)
	}
	return nil
}

// ApplyRefusal handles the error of a heartbeat. A disk whose name has passed to another disk may
// hold the only copies of some blobs, so it joins under a name of its own instead of waiting.
func (m *Membership) ApplyRefusal(err error) {
	if model.CodeOf(err) != model.CodeConflict || m.config.Store.GetUsage().Blobs == 0 {
		return
	}
	m.conflictCount++
	if m.conflictCount == maxConflictCount {
		m.registration.Name = m.config.Registration.FormatAlternativeName()
		m.config.Logger.Warn("the leader refuses this disk's name; registering under another",
			"name", m.registration.Name, "error", err)
	}
}

// CheckRegistered returns an error until the leader has registered this process.
func (m *Membership) CheckRegistered() error {
	if m.writeState.Load() == nil {
		return model.Errorf(model.CodeUnavailable, "data node %s has not registered with the metadata leader yet",
			m.config.Registration.Name)
	}
	return nil
}

// CheckGeneration returns an error unless the node may store the new blob (I4).
func (m *Membership) CheckGeneration(id model.BlobID) error {
	if err := m.CheckRegistered(); err != nil {
		return err
	}
	if floor := m.writeState.Load().floor; id.GetGeneration() < floor {
		return model.Errorf(model.CodeStalePlacement, "blob %s has generation %d, below the floor %d",
			id, id.GetGeneration(), floor)
	}
	return nil
}

// CheckStoredBlob repeats CheckGeneration after the write. If the floor has passed the blob meanwhile,
// collection may have missed it, so the reconciler is told.
func (m *Membership) CheckStoredBlob(id model.BlobID) error {
	err := m.CheckGeneration(id)
	if err != nil {
		m.config.Reconciler.ReportLateWrite(id)
	}
	return err
}

// GetAck returns the acknowledgement of a write that has passed CheckStoredBlob.
func (m *Membership) GetAck() model.Ack { return m.writeState.Load().ack }
