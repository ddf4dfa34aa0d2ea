package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// The first byte of a normal entry's data gives its kind. An entry without data does nothing.
const (
	entryKindProposal = 1
	entryKindChecksum = 2
)

const recordVersion = 1

// Record is the driver's part of the replicated state. The state machine stores it atomically
// with its own, so a checkpoint describes itself.
type Record struct {
	Version int `cbor:"1,keyasint"`
	// Group is drawn at random by each init and each restore. It is zero in an empty state.
	Group   uint64        `cbor:"2,keyasint"`
	Applied model.EntryID `cbor:"3,keyasint"`
	// MembershipIndex is the index of the entry that set Members.
	MembershipIndex uint64         `cbor:"4,keyasint"`
	Members         []model.Member `cbor:"5,keyasint"`
	// IsForming is set until all first members vote. Until then the group takes no proposal, because
	// fewer than a majority of them would store it (promise P1).
	IsForming bool `cbor:"6,keyasint,omitempty"`
	// IsRestored is set if an exact restore has created the group.
	IsRestored bool `cbor:"540,keyasint,omitempty"`
	// FormerGroups are those whose log this group continues through exact restores, oldest first.
	FormerGroups []uint64 `cbor:"730,keyasint,omitempty"`
}

// DecodeRecord returns the record in position. An empty state has the zero record.
func DecodeRecord(position model.AppliedPosition) (Record, error) {
	var record Record
	if position.Index == 0 {
		return record, nil
	}
	if err := codec.Unmarshal(position.Record, &record); err != nil {
		return Record{}, err
	}
	if record.Version != recordVersion {
		return Record{}, fmt.Errorf("the Raft record has format version %d, expected %d", record.Version, recordVersion)
	}
	return record, nil
}

// EncodePosition is the inverse of DecodeRecord.
func (r Record) EncodePosition() model.AppliedPosition {
	r.Version = recordVersion
	return model.AppliedPosition{Index: model.LogIndex(r.Applied.Index), Record: codec.Marshal(r)}
}

func (r Record) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range r.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.ID)
		} else {
			state.Voters = append(state.Voters, member.ID)
		}
	}
	return raftpb.EnsureConfState(state)
}

func (r Record) buildSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: r.buildConfState(),
		Index:     new(r.Applied.Index),
		Term:      new(r.Applied.Term),
	}}
}

func findMemberByID(members []model.Member, id uint64) int {
	return slices.IndexFunc(members, func(member model.Member) bool { return member.ID == id })
}

func findMemberByName(members []model.Member, name string) int {
	return slices.IndexFunc(members, func(member model.Member) bool { return member.Name == name })
}

func isVoter(members []model.Member, id uint64) bool {
	index := findMemberByID(members, id)
	return index >= 0 && !members[index].IsLearner
}

func countVoters(members []model.Member) int {
	count := 0
	for _, member := range members {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

// encodeMembership returns a configuration change that carries the complete new member list, which
// differs from the previous one by at most one voter. Raft reads an empty list of changes as the
// end of a joint configuration, so the list holds one change that does nothing.
func encodeMembership(members []model.Member) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode.Enum()}},
		Context: codec.Marshal(members),
	}
}

func decodeMembership(entry *raftpb.Entry) ([]model.Member, error) {
	var change raftpb.ConfChangeV2
	if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
		return nil, err
	}
	var members []model.Member
	err := codec.Unmarshal(change.GetContext(), &members)
	return members, err
}
