package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
)

// The methods by which the members share the progress of the recovery log (invariant I8).
var (
	// MethodPushProgress goes from the leader to the other members, and has no response.
	MethodPushProgress = rpc.Method[LogProgress, rpc.Empty]{Name: "member.progress.push", Lane: rpc.LaneControl}
	// MethodGetProgress returns what a new leader may inherit from a voter. It fails until that knows the leader.
	MethodGetProgress = rpc.Method[ProgressRequest, LogProgress]{Name: "member.progress.get", Lane: rpc.LaneControl}
	// MethodConfirmLog is an operator's decision to continue without the log nodes for which the leader waits.
	MethodConfirmLog = rpc.Method[rpc.Empty, rpc.Empty]{Name: "member.confirm"}
	// MethodReadEntries gives a leader applied entries that its own log lacks. Unlike MethodReadLog, it does not wait
	// until the recovery log has stored them. A program that precedes model.Format6 lacks it.
	MethodReadEntries = rpc.Method[ReadEntriesRequest, LogPage]{Name: "member.entries.read"}
)

// These texts are part of each refusal by a group that waits for data nodes or for MethodConfirmLog.
const (
	RollbackCheckReason  = "the restarted metadata group cannot rule out a rollback of its disks"
	MissingEntriesReason = "the restarted metadata group lacks changes that the recovery log holds"
	WriteQuorumReason    = "the recovery log cannot store changes"
)

// LogProgress is what the leader of Term knows of the recovery log. No member writes it to a disk.
type LogProgress struct {
	Group uint64 `cbor:"1,keyasint,omitempty"`
	Term  uint64 `cbor:"2,keyasint,omitempty"`
	// Sequence orders the messages of one term.
	Sequence uint64 `cbor:"3,keyasint,omitempty"`
	// IsConfirmed means that the leader's log holds every stored entry.
	IsConfirmed bool `cbor:"4,keyasint,omitempty"`
	// IsRevoked ends every earlier confirmation, because a log node has promised a higher epoch.
	IsRevoked bool `cbor:"5,keyasint,omitempty"`
	// Epoch, unless zero, is the one in which a frame may follow Stored.
	Epoch  recoverylog.Epoch `cbor:"6,keyasint,omitempty"`
	Stored model.EntryID     `cbor:"7,keyasint,omitzero"`
	// Problem says why the term is not confirmed, or why no frame can be stored.
	Problem string `cbor:"8,keyasint,omitempty"`
}

// ProgressRequest names the term that the caller leads.
type ProgressRequest struct {
	Group uint64 `cbor:"1,keyasint"`
	Term  uint64 `cbor:"2,keyasint"`
}

// ReadEntriesRequest selects the entries of Group that follow After, up to the index Through.
type ReadEntriesRequest struct {
	Group   uint64         `cbor:"1,keyasint"`
	After   model.EntryID  `cbor:"2,keyasint"`
	Through model.LogIndex `cbor:"3,keyasint"`
}
