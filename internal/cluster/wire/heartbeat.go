package wire

import (
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
)

// MethodHeartbeat is answered by the metadata leader.
var MethodHeartbeat = rpc.Method[HeartbeatRequest, HeartbeatReply]{Name: "cluster.heartbeat", Lane: rpc.LaneControl}

// MaxBlockerCount bounds NodeReport.Blockers.
const MaxBlockerCount = 4

// HeartbeatRequest goes from a data node to the metadata leader, outside the Raft log. It also
// registers the node: the leader proposes the registration if the map lacks its StartID.
type HeartbeatRequest struct {
	// Cluster is the cluster to which the disk belongs, or zero for a new disk. Another cluster
	// answers with model.CodeWrongCluster.
	Cluster      model.ClusterID   `cbor:"1,keyasint,omitempty"`
	Registration ring.Registration `cbor:"2,keyasint"`
	// Lineage and AssignmentEpoch identify the last assignment that this process received.
	Lineage         model.Lineage `cbor:"3,keyasint,omitempty"`
	AssignmentEpoch model.Epoch   `cbor:"4,keyasint,omitempty"`
	Report          NodeReport    `cbor:"5,keyasint,omitzero"`
	// Witness is the newest one that the node has seen. A leader whose log lacks it refuses the
	// heartbeat (invariant I10).
	Witness model.Witness `cbor:"20,keyasint,omitzero"`
	// KnownEpoch is the epoch in the last reply to this process, and so proves that it was running then.
	KnownEpoch *model.Epoch `cbor:"75,keyasint,omitempty"`
	// IsAddressUnverified means that MethodCheckAddress has not succeeded yet, or keeps failing. The heartbeat
	// then neither registers the node nor keeps it up.
	IsAddressUnverified bool `cbor:"76,keyasint,omitempty"`
	// ReportLineage is the lineage for which Report.NeedsSalvage holds.
	ReportLineage *model.Lineage `cbor:"78,keyasint,omitempty"`
}

// NodeReport is a data node's usage, health and background work.
type NodeReport struct {
	// Release is model.Release. model.OldestServedRelease does not send it.
	Release string `cbor:"560,keyasint,omitempty"`
	// MonitorAddress serves /metrics. No release before 0.6.0 sends it.
	MonitorAddress string `cbor:"1150,keyasint,omitempty"`
	// BlobCount and BlobBytes cover the stored blobs that are not deleted.
	BlobCount     int64 `cbor:"1,keyasint,omitempty"`
	BlobBytes     int64 `cbor:"2,keyasint,omitempty"`
	CapacityBytes int64 `cbor:"3,keyasint,omitempty"`
	FreeBytes     int64 `cbor:"4,keyasint,omitempty"`
	// RecoveryBlobCount and RecoveryBytes are the part of BlobCount and BlobBytes that belongs to the recovery log.
	RecoveryBlobCount int64 `cbor:"540,keyasint,omitempty"`
	RecoveryBytes     int64 `cbor:"541,keyasint,omitempty"`
	// CopiedBytes is what backfill has copied to this disk in total.
	CopiedBytes int64 `cbor:"5,keyasint,omitempty"`

	IsFull bool `cbor:"6,keyasint,omitempty"`
	IsSlow bool `cbor:"7,keyasint,omitempty"`
	// IsHung means that the disk has completed nothing for seconds. The node is down until it does.
	IsHung bool `cbor:"77,keyasint,omitempty"`
	// DiskError, unless empty, is why the disk has failed. Its partitions are repaired at once.
	DiskError string `cbor:"8,keyasint,omitempty"`

	// DiskUtilization is the share of the last second in which the disk was busy. Flash is nil without a cache.
	DiskUtilization float64          `cbor:"70,keyasint,omitempty"`
	Flash           *statusapi.Flash `cbor:"71,keyasint,omitempty"`
	// UploadLog is nil without a log directory.
	UploadLog *statusapi.UploadLog `cbor:"741,keyasint,omitempty"`
	// Tail is nil from release 0.4.0.
	Tail *statusapi.Tail `cbor:"520,keyasint,omitempty"`

	// BacklogCount is the number of partitions that wait for backfill or for the deletion of
	// copies that the node no longer holds, as of AssignmentEpoch.
	BacklogCount int                 `cbor:"9,keyasint,omitempty"`
	Blockers     []statusapi.Blocker `cbor:"10,keyasint,omitempty"`
	// BlockedCount is the number of partitions that have a blocker, listed or not.
	BlockedCount int `cbor:"20,keyasint,omitempty"`
	// NeedsSalvage means that the node deletes nothing until MethodReportSalvage is called.
	NeedsSalvage bool `cbor:"55,keyasint,omitempty"`
	// VerifiedSince is blobstore.Store.GetVerifiedSince.
	VerifiedSince int64 `cbor:"700,keyasint,omitempty"`
	// NeedsErasure means that the node has yet to erase the blobs and data keys that a retired node may erase.
	NeedsErasure bool `cbor:"65,keyasint,omitempty"`
	// IsErased means that the node is retired, and that neither its disk nor its SSD has a blob, a frame or a data key.
	// Otherwise ErasureObstacle, unless empty, is a failure that keeps a retired node from that.
	IsErased        bool   `cbor:"66,keyasint,omitempty"`
	ErasureObstacle string `cbor:"67,keyasint,omitempty"`
}

// HeartbeatReply answers a HeartbeatRequest. Its view is the leader's and is not linearizable.
type HeartbeatReply struct {
	State    indexquery.State `cbor:"1,keyasint"`
	Settings model.Settings   `cbor:"2,keyasint"`
	// Assignment is nil until the registration is committed, and while the assignment is unchanged.
	// The node adopts the ID and the incarnation in it.
	Assignment *ring.Assignment `cbor:"3,keyasint,omitempty"`
	// Interval is the delay before the next heartbeat.
	Interval time.Duration `cbor:"4,keyasint"`
	// MaxNodeID is ring.Map.GetMaxNodeID.
	MaxNodeID model.NodeID `cbor:"55,keyasint,omitempty"`
	// IsWithheld means that the recovery log has not stored the view, and that only State and Interval are set.
	IsWithheld bool `cbor:"500,keyasint,omitempty"`
	// TailRelease is sent to a node that is no log node, once a segment covers every frame that it was sent as one.
	// The node erases its frames, unless it has received a greater one meanwhile.
	TailRelease *recoverylog.Position `cbor:"520,keyasint,omitempty"`
	// HasCodingWork means that MethodClaimStripes is worth a call.
	HasCodingWork bool `cbor:"820,keyasint,omitempty"`
}
