// Package wire defines the RPC methods between nodes, and the messages that are never stored.
package wire

import (
	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/rpc"
)

// The methods through which clients use the index.
var (
	// MethodRead is answered by any member, after a ReadIndex round that began after it arrived.
	MethodRead = rpc.Method[ReadRequest, ReadResponse]{
		Name: "index.read", RestrictReadOnly: restrictRead,
	}
	// MethodQuorumRead is answered by any voter at once. Its answers need a quorumread.Round's confirmation.
	MethodQuorumRead = rpc.Method[quorumread.Request, quorumread.Response]{Name: "index.quorum"}
	// MethodCommit is answered by the leader, after the batch has been applied and stored (invariant I8).
	MethodCommit = rpc.Method[CommitRequest, CommitResponse]{Name: "index.commit"}
	// MethodInitialize creates a cluster. It is sent to one of the empty metadata nodes.
	MethodInitialize = rpc.Method[InitializeRequest, rpc.Empty]{Name: "index.initialize"}
)

// ReadRequest is a set of queries that are answered from one view.
type ReadRequest struct {
	// Witness is the newest one that the client has seen (invariant I8).
	Witness model.Witness      `cbor:"1,keyasint,omitzero"`
	Queries []indexquery.Query `cbor:"2,keyasint,omitempty"`
}

// ReadResponse has one result for each query.
type ReadResponse struct {
	State   indexquery.State         `cbor:"1,keyasint"`
	Results []indexquery.QueryResult `cbor:"2,keyasint,omitempty"`
	// IsUnstored marks a placement map that a recovery may take back. No later delta may be applied to it.
	IsUnstored bool `cbor:"500,keyasint,omitempty"`
}

// CommitRequest carries an encoded Batch.
type CommitRequest struct {
	Witness model.Witness `cbor:"1,keyasint,omitzero"`
	Batch   []byte        `cbor:"2,keyasint"`
	// ClientTime is the sender's clock in milliseconds since the Unix epoch, if indexcmd.Batch.HasClientCommand.
	ClientTime int64 `cbor:"580,keyasint,omitempty"`
	// Operator names the user and host of an admin command. The leader logs the batch if it is set.
	Operator string `cbor:"20,keyasint,omitempty"`
	// Timing is nil in a request of a release before 0.3.0.
	Timing *arrivals.Timing `cbor:"45,keyasint"`
	// AcceptsPending lets the batch succeed although the data nodes cannot store it yet.
	AcceptsPending bool `cbor:"150,keyasint,omitempty"`
	// IsInternal marks a batch of the leader itself, which is answered as soon as it is applied.
	IsInternal bool `cbor:"500,keyasint,omitempty"`
	// HasOnlyDeletes marks a batch whose clients have waited for no data disk yet.
	HasOnlyDeletes bool `cbor:"1280,keyasint,omitempty"`
}

// CommitResponse carries an encoded BatchResult, and a state that includes the batch.
type CommitResponse struct {
	State  indexquery.State `cbor:"1,keyasint"`
	Result []byte           `cbor:"2,keyasint"`
	// LeaderTime is zero in a response of a release before 0.3.0.
	LeaderTime arrivals.Instant `cbor:"45,keyasint"`
	// SupersededPositions has the commands whose conflict is final. See arrivals.Table.RefuseSuperseded.
	SupersededPositions []int `cbor:"110,keyasint,omitempty"`
	// IsPending means that the data nodes have not stored the batch. See CommitRequest.AcceptsPending.
	IsPending bool `cbor:"500,keyasint,omitempty"`
}

// InitializeRequest names the first members of a new cluster and its first command.
type InitializeRequest struct {
	Addresses []string            `cbor:"1,keyasint"`
	Command   indexcmd.Initialize `cbor:"2,keyasint"`
}
