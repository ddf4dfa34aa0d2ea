package wire

import (
	"fmt"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
)

// A data node announces itself in each AnnouncementInterval, once no heartbeat was answered for AnnouncementDelay.
const (
	AnnouncementDelay    = 2 * time.Second
	AnnouncementInterval = 250 * time.Millisecond
)

var (
	// MethodRestore creates a group from a rebuilt index. It is sent to one of the new members.
	MethodRestore = rpc.Method[RestoreRequest, RestoreResponse]{Name: "raft.restore"}
	// MethodDescribeRestore needs no group.
	MethodDescribeRestore = rpc.Method[rpc.Empty, RestoreState]{Name: "raft.restore.describe"}
	// MethodUploadCheckpoint makes a member store a current checkpoint on the data nodes, as the pending one.
	// From model.Format6 on, leaders call MethodAwaitCheckpoint instead.
	MethodUploadCheckpoint = rpc.Method[recoverylog.CheckpointID, recoverylog.CheckpointRef]{
		Name: "index.checkpoint.upload", Lane: rpc.LaneBackground,
	}
	// MethodAwaitCheckpoint returns the outcome of a member's upload of the pending checkpoint, or model.CodeNotFound.
	// The upload outlives the call, so a later leader can complete the checkpoint.
	MethodAwaitCheckpoint = rpc.Method[AwaitCheckpointRequest, recoverylog.CheckpointRef]{
		Name: "index.checkpoint.await", Lane: rpc.LaneBackground,
	}
	// MethodAnnounceDisk tells a member where a data node is, while no leader answers that node's heartbeats.
	MethodAnnounceDisk = rpc.Method[DiskAnnouncement, rpc.Empty]{Name: "cluster.announce", Lane: rpc.LaneControl}
	// MethodReadDataKeys returns the data keys that a disk holds under the cluster secret. It needs no registration.
	MethodReadDataKeys = rpc.Method[SyncDataKeysRequest, []model.DataKey]{Name: "keys.read", Lane: rpc.LaneBackground}
)

// AwaitCheckpointRequest is the request of MethodAwaitCheckpoint.
type AwaitCheckpointRequest struct {
	ID recoverylog.CheckpointID `cbor:"1,keyasint"`
	// StartsUpload makes a member that has no upload with this ID start one.
	StartsUpload bool `cbor:"2,keyasint,omitempty"`
	// MaxErasedUntil bounds recoverylog.CheckpointRef.ErasedUntil of the upload that this request starts.
	MaxErasedUntil int64 `cbor:"3,keyasint,omitempty"`
}

// DiskAnnouncement lets a restore find the data nodes without a placement map.
type DiskAnnouncement struct {
	Cluster model.ClusterID `cbor:"1,keyasint"`
	Disk    model.DiskID    `cbor:"2,keyasint"`
	Address string          `cbor:"3,keyasint"`
}

// RestoreRequest names the members of the new group, and any backup on the receiver's host.
type RestoreRequest struct {
	Addresses []string `cbor:"1,keyasint"`
	Directory string   `cbor:"2,keyasint"`
	// Until, unless nil, ends the replay of an archive. It is in microseconds since the Unix epoch.
	Until       *int64     `cbor:"45,keyasint"`
	RecoveryKey SecretText `cbor:"46,keyasint,omitempty"`
	// AcceptsLoss starts a new lineage from the backup alone, or without one from the recovery log before a gap.
	AcceptsLoss bool `cbor:"540,keyasint,omitempty"`
	// AreFormerMembersStopped is the operator's word for the members of the lost group that do not answer.
	AreFormerMembersStopped bool `cbor:"541,keyasint,omitempty"`
	// Cluster, unless zero, is the only cluster whose backup and data nodes may be used.
	Cluster model.ClusterID `cbor:"660,keyasint,omitempty"`
	// NeedsExactIndex refuses a restore that would start a new lineage.
	NeedsExactIndex bool `cbor:"662,keyasint,omitempty"`
	// GivesUpSilentNodes continues although the data nodes that do not answer may know a later end of the log.
	GivesUpSilentNodes bool `cbor:"730,keyasint,omitempty"`
	// SilentAddresses were given with Addresses, and do not answer. CheckSilentAddresses decides whether they matter.
	SilentAddresses []string `cbor:"1213,keyasint,omitempty"`
}

// CheckSilentAddresses returns an error unless SilentAddresses are only those of removed members: the lost group, whose
// voters are given, has none of them, and the restored one is no smaller without them.
func (r *RestoreRequest) CheckSilentAddresses(formerVoters []string) error {
	for _, address := range r.SilentAddresses {
		if len(formerVoters) == 0 || len(r.Addresses) < len(formerVoters) || slices.Contains(formerVoters, address) {
			return fmt.Errorf("no metadata node answers at %s; start it empty, or take it out of --meta",
				address)
		}
	}
	return nil
}

// RestoreResponse describes a completed restore.
type RestoreResponse struct {
	// LogEndedAt is when the archived log ends, in milliseconds since the Unix epoch. It is zero unless the
	// request has Until and the log has no entry after that time.
	LogEndedAt int64 `cbor:"1,keyasint,omitempty"`
	// IsExact means that the index has the whole recovery log, which ends at LogIndex, and keeps its lineage.
	// It excludes DoubtfulNodes.
	IsExact  bool           `cbor:"540,keyasint,omitempty"`
	LogIndex model.LogIndex `cbor:"541,keyasint,omitempty"`
	// IsRepeated means that an earlier restore has created the group, and that nothing was changed.
	IsRepeated bool `cbor:"542,keyasint,omitempty"`
	// DoubtfulNodes names the data nodes that RestoreRequest.GivesUpSilentNodes has given up.
	DoubtfulNodes []string `cbor:"730,keyasint,omitempty"`
	// WasClosed means that the rebuilt state was already closed to clients, by an earlier restore.
	WasClosed bool `cbor:"1521,keyasint,omitempty"`
}

// SecretText is a string that does not appear in logs.
type SecretText string

func (SecretText) String() string { return "(hidden)" }

// RestoreState is what a metadata node knows for a restore.
type RestoreState struct {
	// Disks may name a disk twice. The later element has its address.
	Disks []DiskAnnouncement `cbor:"1,keyasint,omitempty"`
	// Progress describes the last step of a restore on this node.
	Progress string `cbor:"2,keyasint,omitempty"`
}
