package datanode

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// The delay between heartbeats starts at minHeartbeatDelay and doubles while the node waits for
	// its registration or for a leader. After that the leader sets it.
	minHeartbeatDelay = 20 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
	// errorLogInterval bounds how often a lasting heartbeat failure is logged.
	errorLogInterval = time.Minute
)

// sendHeartbeats registers the node and keeps it registered. Apart from joining a cluster it
// never touches the disk, so a stalled disk is reported and not mistaken for a stopped node.
func (n *node) sendHeartbeats(ctx context.Context) {
	request := wire.HeartbeatRequest{Registration: n.registration}
	retryDelay := minHeartbeatDelay
	var loggedAt time.Time
	for {
		request.Cluster, request.Witness = n.store.Identity().ClusterID, n.meta.GetState().Witness
		request.Report = n.buildReport(request.AssignmentEpoch)
		reply, err := metaclient.CallLeader(ctx, n.meta, wire.MethodHeartbeat, &request)
		if err == nil {
			err = n.applyReply(&request, reply)
		}
		if ctx.Err() != nil {
			return
		}
		n.heartbeatError.Store(&err)
		if err != nil && time.Since(loggedAt) >= errorLogInterval {
			n.logger.Warn("heartbeat failed", "error", err)
			loggedAt = time.Now()
		}
		delay := retryDelay
		if err == nil && request.AssignmentEpoch != 0 {
			delay, retryDelay = reply.Interval, minHeartbeatDelay
		} else {
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (n *node) buildReport(assignmentEpoch model.Epoch) wire.NodeReport {
	usage, progress, health := n.store.Usage(), n.reconciler.GetProgress(), n.monitor.getHealth()
	report := wire.NodeReport{
		BlobCount: usage.Blobs, BlobBytes: usage.Bytes, CapacityBytes: usage.CapacityBytes, FreeBytes: usage.AvailableBytes,
		CopiedBytes: progress.CopiedBytes, BacklogCount: progress.BacklogCount, Blockers: progress.Blockers,
		BlockedCount: progress.BlockedCount, IsFull: usage.Full, IsSlow: health.isSlow,
	}
	if progress.Epoch != assignmentEpoch {
		// The reconciler has not looked at the newest assignment yet.
		report.BacklogCount = max(report.BacklogCount, 1)
	}
	if usage.Failure != nil {
		report.DiskError, report.BacklogCount = usage.Failure.Error(), 0
	} else if health.isStalled {
		report.DiskError = "the disk has completed no request for " + (stalledSampleCount * sampleInterval).String()
	}
	return report
}

// applyReply adopts a reply, and records in request which assignment the node has.
func (n *node) applyReply(request *wire.HeartbeatRequest, reply *wire.HeartbeatReply) error {
	state := reply.State
	if request.Cluster != 0 && state.Cluster != request.Cluster {
		return model.Errorf(model.CodeWrongCluster, "the metadata nodes belong to cluster %016x and this disk to %016x", state.Cluster, request.Cluster)
	}
	if known := n.meta.GetState().Lineage; state.Lineage < known {
		return model.Errorf(model.CodeWrongCluster, "the metadata nodes have lineage %d, but the index was restored as lineage %d", state.Lineage, known)
	}
	n.meta.ObserveState(state)
	next := membership{floor: state.Floor}
	if previous := n.membership.Load(); previous != nil && state.Lineage == request.Lineage {
		next = membership{ack: previous.ack, floor: max(previous.floor, state.Floor)}
	} else {
		request.AssignmentEpoch = 0
	}
	if assignment := reply.Assignment; assignment != nil && assignment.Header.Epoch < request.AssignmentEpoch {
		reply.Assignment = nil // It comes from a leader that has been replaced.
	} else if assignment != nil {
		if err := n.joinCluster(state, assignment.Header.PartitionCount); err != nil {
			return err
		}
		if ack := (model.Ack{Node: assignment.Node.ID, Incarnation: assignment.Node.Incarnation}); ack != next.ack {
			n.logger.Info("registered", "id", ack.Node, "incarnation", ack.Incarnation, "partitions", len(assignment.Partitions))
			next.ack = ack
		}
		request.Lineage, request.AssignmentEpoch = state.Lineage, assignment.Header.Epoch
	}
	if request.AssignmentEpoch != 0 {
		n.membership.Store(&next)
		n.reconciler.ObserveHeartbeat(reply)
	}
	return nil
}

// joinCluster binds a new disk to the cluster, durably and before its first blob (I10).
func (n *node) joinCluster(state indexquery.State, partitionCount int) error {
	identity := n.store.Identity()
	if identity.ClusterID != 0 {
		return nil
	}
	identity.ClusterID, identity.Lineage, identity.PartitionCount = state.Cluster, state.Lineage, partitionCount
	identity.HighestIndex, identity.Witness = state.Index, state.Witness
	return n.store.SaveIdentity(identity)
}
