package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// The methods between the members of the metadata group.
var (
	// MethodRaftStep carries one Raft message and has no response.
	MethodRaftStep = rpc.Method[RaftMessage, rpc.Empty]{Name: "raft.step", Lane: rpc.LaneControl}
	// MethodRaftProbe exchanges reports.
	MethodRaftProbe = rpc.Method[MemberReport, MemberReport]{
		Name: "raft.probe", Lane: rpc.LaneControl, RestrictReadOnly: restrictProbe,
	}
	// MethodRaftWatch returns after about a second. A follower uses it to notice a reset connection.
	MethodRaftWatch = rpc.Method[rpc.Empty, rpc.Empty]{Name: "raft.watch", Lane: rpc.LaneControl}
	// MethodOpenCheckpoint creates a checkpoint of the index, or renews an earlier one.
	MethodOpenCheckpoint = rpc.Method[OpenCheckpointRequest, Checkpoint]{
		Name: "raft.checkpoint.open", Lane: rpc.LaneBackground,
	}
	// MethodReadCheckpoint returns a range of a file as the response's payload.
	MethodReadCheckpoint = rpc.Method[ReadCheckpointRequest, rpc.Empty]{
		Name: "raft.checkpoint.read", Lane: rpc.LaneBackground,
	}
	// MethodVerifyIndex makes a member verify its own files, after a copy of its checkpoint was corrupt.
	MethodVerifyIndex = rpc.Method[rpc.Empty, rpc.Empty]{Name: "raft.verify", Lane: rpc.LaneBackground}
	// MethodCloseCheckpoint deletes a checkpoint.
	MethodCloseCheckpoint = rpc.Method[CheckpointID, rpc.Empty]{Name: "raft.checkpoint.close", Lane: rpc.LaneBackground}
)

// The methods that administer the metadata group. The leader answers those up to MethodRequestChecksum.
var (
	// MethodListMembers returns the leader's view of the group.
	MethodListMembers = rpc.Method[rpc.Empty, []MemberStatus]{
		Name: "raft.member.list", RestrictReadOnly: rpc.AllowAny[rpc.Empty],
	}
	// MethodAddMember takes the address of an empty metadata node, and returns it as a learner.
	MethodAddMember = rpc.Method[string, model.Member]{Name: "raft.member.add"}
	// MethodRemoveMember takes the name of a member.
	MethodRemoveMember = rpc.Method[string, rpc.Empty]{Name: "raft.member.remove"}
	// MethodTransferLeadership takes the name of the successor, and returns once that member leads.
	MethodTransferLeadership = rpc.Method[string, rpc.Empty]{Name: "raft.member.transfer"}
	// MethodRequestChecksum returns the index at which every member computes its state checksum.
	MethodRequestChecksum = rpc.Method[rpc.Empty, model.LogIndex]{Name: "raft.checksum"}
	// MethodDiscardState makes a member without a leader an empty node.
	MethodDiscardState = rpc.Method[rpc.Empty, rpc.Empty]{Name: "raft.discard"}
)

// RaftMessage is a Raft message and the address at which its sender takes the response.
type RaftMessage struct {
	SenderAddress string
	Message       *raftpb.Message
}

// AppendBinary appends the length of the address, the address and the message.
func (m *RaftMessage) AppendBinary(data []byte) ([]byte, error) {
	data = append(binary.AppendUvarint(data, uint64(len(m.SenderAddress))), m.SenderAddress...)
	return proto.MarshalOptions{}.MarshalAppend(data, m.Message)
}

// UnmarshalBinary is the inverse of AppendBinary.
func (m *RaftMessage) UnmarshalBinary(data []byte) error {
	length, offset := binary.Uvarint(data)
	if offset <= 0 || length > uint64(len(data)-offset) {
		return errors.New("the sender address of a Raft message is truncated")
	}
	data = data[offset:]
	m.SenderAddress, m.Message = string(data[:length]), &raftpb.Message{}
	return proto.Unmarshal(data[length:], m.Message)
}

// MemberReport is what a metadata node knows about itself and its group.
type MemberReport struct {
	// Group is zero while the node's state is empty.
	Group uint64 `cbor:"1,keyasint,omitempty"`
	ID    uint64 `cbor:"2,keyasint,omitempty"`
	// IsNewID is set if ID was drawn by this process and no member list that it applied contains it.
	IsNewID bool   `cbor:"3,keyasint,omitempty"`
	Name    string `cbor:"4,keyasint,omitempty"`
	Address string `cbor:"5,keyasint,omitempty"`

	Term      uint64        `cbor:"6,keyasint,omitempty"`
	LastEntry model.EntryID `cbor:"7,keyasint"`
	// KnownCommittedEntry is the newest entry that the node knows to be committed.
	KnownCommittedEntry model.EntryID `cbor:"8,keyasint"`
	Applied             model.EntryID `cbor:"9,keyasint"`
	// IsLeader is set if the node leads and has applied every entry of earlier terms.
	IsLeader bool `cbor:"10,keyasint,omitempty"`

	MembershipIndex uint64         `cbor:"11,keyasint,omitempty"`
	Members         []model.Member `cbor:"12,keyasint,omitempty"`
	// Acknowledged holds, for each of Members, the newest entry that it is known to have synced.
	Acknowledged []model.EntryID `cbor:"13,keyasint,omitempty"`

	IsStalled bool          `cbor:"14,keyasint,omitempty"`
	IsDiskLow bool          `cbor:"15,keyasint,omitempty"`
	Checksum  StateChecksum `cbor:"16,keyasint"`
	// IsComputingChecksum is set while a newer checksum than Checksum is in progress.
	IsComputingChecksum bool `cbor:"17,keyasint,omitempty"`

	// History is the newest part of the node's committed log. It is empty in a report of release 0.1.0.
	History model.History `cbor:"18,keyasint,omitzero"`
	// LastWrite repeats LastEntry while the node is fenced or knows of a fork. A member of release 0.4.0 then fences
	// itself.
	LastWrite model.EntryID `cbor:"19,keyasint,omitzero"`
	Fence     model.Fence   `cbor:"20,keyasint,omitzero"`
	// IsCorrupt is set if a file of the node's index has failed a verification.
	IsCorrupt bool `cbor:"21,keyasint,omitempty"`
	// DiscardedID names a member with a corrupt index that the leader can spare while it is replaced.
	DiscardedID uint64 `cbor:"22,keyasint,omitempty"`
	// Format is the newest one that the node implements. It is zero before release 0.3.0.
	Format model.Format `cbor:"55,keyasint,omitempty"`
	// MajorityChecksum is the newest checksum that the node knows a majority of the voters to have computed.
	MajorityChecksum StateChecksum `cbor:"45,keyasint,omitzero"`
	// DiffersFromMajority is set if the node knows that its index differs from the majority's.
	DiffersFromMajority bool `cbor:"46,keyasint,omitempty"`
	// DisputedIndex is the index of the newest checksum on which the reachable voters differ without a majority.
	DisputedIndex uint64 `cbor:"80,keyasint,omitempty"`
	// OutvotedID is the Raft ID of a member whose checksum has contradicted the majority's, or zero.
	OutvotedID uint64 `cbor:"150,keyasint,omitempty"`
	// RetainedIndex is the index after which a leader keeps its log for other members. It is nil for a
	// follower, and before release 0.3.0.
	RetainedIndex *uint64 `cbor:"50,keyasint,omitempty"`
	// Cluster and Lineage are those of the node's index. They are zero if Group is, and before release 0.4.0.
	Cluster model.ClusterID `cbor:"151,keyasint,omitempty"`
	Lineage model.Lineage   `cbor:"152,keyasint,omitempty"`
	// IsProven is set if the node leads, and the recovery log has stored an entry of its term.
	IsProven bool `cbor:"500,keyasint,omitempty"`
	// IsRestored means that an exact restore has created the group.
	IsRestored bool `cbor:"540,keyasint,omitempty"`
	// FormerGroups are those whose log this group continues through exact restores.
	FormerGroups []uint64 `cbor:"1520,keyasint,omitempty"`
	// IsClosed means that this index is closed and admits no access key.
	IsClosed bool `cbor:"153,keyasint,omitempty"`
	// SnapshotError, unless empty, is why the node's last transfer of a snapshot has failed.
	SnapshotError string `cbor:"2340,keyasint,omitempty"`
}

// CanVote reports whether the node may be part of a majority of its group.
func (r *MemberReport) CanVote() bool {
	return !r.Fence.IsSet() &&
		slices.ContainsFunc(r.Members, func(member model.Member) bool { return member.ID == r.ID && !member.IsLearner })
}

// CanLead reports whether the node may win an election, for which its log must reach every known commit.
func (r *MemberReport) CanLead() bool {
	return r.CanVote() && (r.IsLeader || !r.LastEntry.IsBefore(r.KnownCommittedEntry))
}

// Supersedes reports whether the node's group has replaced group, which holds lineage of cluster.
func (r *MemberReport) Supersedes(group uint64, cluster model.ClusterID, lineage model.Lineage) bool {
	return r.Group != group && cluster != 0 && r.Cluster == cluster && r.Lineage > lineage
}

// StateChecksum is the checksum of a member's state after the log entry at Index.
type StateChecksum struct {
	Index uint64 `cbor:"1,keyasint,omitempty" json:"index"`
	Value uint64 `cbor:"2,keyasint,omitempty" json:"value,string"`
	// IsUnreadable is set instead of Value if the member's index is corrupt or could not be verified.
	IsUnreadable bool `cbor:"3,keyasint,omitempty" json:"unreadable,omitempty"`
}

// MemberStatus is the leader's view of one member.
type MemberStatus struct {
	model.Member
	IsLeader    bool `cbor:"10,keyasint,omitempty" json:"leader"`
	IsReachable bool `cbor:"11,keyasint,omitempty" json:"reachable"`
	IsStalled   bool `cbor:"12,keyasint,omitempty" json:"disk_stalled"`
	IsDiskLow   bool `cbor:"13,keyasint,omitempty" json:"disk_low"`
	// HasDiverged is set if the member's checksum differs from the majority's, or without one from the leader's.
	HasDiverged bool `cbor:"14,keyasint,omitempty" json:"diverged"`
	// LagEntries is the number of committed entries that the member has not stored.
	LagEntries          uint64        `cbor:"15,keyasint,omitempty" json:"lag_entries"`
	AppliedIndex        uint64        `cbor:"16,keyasint,omitempty" json:"applied_index"`
	Checksum            StateChecksum `cbor:"17,keyasint" json:"checksum"`
	IsComputingChecksum bool          `cbor:"18,keyasint,omitempty" json:"computing_checksum"`
	// IsCorrupt is set if a file of the member's index has failed a verification.
	IsCorrupt bool `cbor:"19,keyasint,omitempty" json:"corrupt"`
	// Slowness, unless empty, is the evidence that the member is lastingly slower than a majority.
	Slowness string `cbor:"790,keyasint,omitempty" json:"slowness,omitempty"`
	// IsBehind is set if the member is reachable, and lacks an entry that was committed two seconds ago.
	IsBehind bool `cbor:"2341,keyasint,omitempty" json:"behind"`
	// SnapshotError is that of the member's MemberReport.
	SnapshotError string `cbor:"2342,keyasint,omitempty" json:"snapshot_error,omitempty"`
}

// GetRole returns "leader", "follower" or "learner".
func (s MemberStatus) GetRole() string {
	switch {
	case s.IsLeader:
		return "leader"
	case s.IsLearner:
		return "learner"
	}
	return "follower"
}

// DescribeProblem returns why the member cannot be relied on although it may be reachable, or "".
func (s MemberStatus) DescribeProblem() string {
	switch {
	case s.IsCorrupt:
		return "its index is corrupt"
	case s.HasDiverged:
		return "its index differs from the other members'"
	case s.IsStalled:
		return "its disk has stalled"
	case s.IsBehind && s.SnapshotError != "":
		return "it lacks committed changes, and its snapshot transfer has failed: " + s.SnapshotError
	case s.IsBehind && !s.IsLearner:
		return "it lacks committed changes, so it cannot stand in for another member until it has caught up"
	}
	return ""
}

// SnapshotOffer is the data of a leader's MsgSnap. Releases before 0.3.0 neither send nor read it.
type SnapshotOffer struct {
	Group uint64 `cbor:"1,keyasint"`
	// History is the newest part of the leader's committed log.
	History model.History `cbor:"2,keyasint"`
	// SourceAddress names the follower from which to copy the checkpoint. If it is empty, the leader provides it.
	SourceAddress string `cbor:"3,keyasint,omitempty"`
	// FirstIndex is the first entry in the leader's log. It is zero before release 0.4.0.
	FirstIndex uint64 `cbor:"4,keyasint,omitempty"`
}

// CheckpointID names a checkpoint on the member that created it.
type CheckpointID uint64

// OpenCheckpointRequest asks a member for a checkpoint.
type OpenCheckpointRequest struct {
	// ResumedID is returned again if the member still has it.
	ResumedID CheckpointID `cbor:"1,keyasint,omitempty"`
	// MustBeCurrent asks for a checkpoint that includes every acknowledged write.
	MustBeCurrent bool `cbor:"2,keyasint,omitempty"`
	// ReceiverID, unless zero, accepts the checkpoint of an earlier call with the same value if none of it has been
	// read. A creation that outlasts the caller's timeout is then not repeated. MustBeCurrent needs zero.
	ReceiverID uint64 `cbor:"1261,keyasint,omitempty"`
}

// Checkpoint describes a consistent copy of the index.
type Checkpoint struct {
	ID       CheckpointID          `cbor:"1,keyasint"`
	Position model.AppliedPosition `cbor:"2,keyasint"`
	Files    []CheckpointFile      `cbor:"3,keyasint"`
}

// CheckpointFile is one file of a checkpoint.
type CheckpointFile struct {
	Name string `cbor:"1,keyasint" json:"name"`
	Size int64  `cbor:"2,keyasint" json:"size"`
	// TableModifiedAt is in nanoseconds since the Unix epoch. It is zero for a file that is no table, and up to 0.5.0.
	TableModifiedAt int64 `cbor:"1120,keyasint,omitempty" json:"-"`
}

// ReadCheckpointRequest names a range of a file in a checkpoint.
type ReadCheckpointRequest struct {
	ID     CheckpointID `cbor:"1,keyasint"`
	Name   string       `cbor:"2,keyasint"`
	Offset int64        `cbor:"3,keyasint"`
	Length int          `cbor:"4,keyasint"`
}
