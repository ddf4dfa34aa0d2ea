package indexcmd

import "photostore/internal/cluster/model"

// ErrSuperseded is the result of a command that the attempt rule refuses. Its client may sign the request again.
var ErrSuperseded = model.Errorf(model.CodeUnavailable,
	"the request would undo a newer one: its client has already sent a retry, or the same access key and address "+
		"have made a change with a later date in its signature; sign the request again, and check the client's clock")

// Attempt ranks the request of a command among the requests of its client, which is an access key at one
// address (invariant I6). meta/index/apply/attempts.go has the rule.
type Attempt struct {
	_ struct{} `cbor:",toarray"`
	// Scopes has a hash of the client with each key, part or setting that the command changes.
	Scopes []uint64
	// SignedAt is the date of the signature, in seconds since the Unix epoch on the client's clock.
	SignedAt uint32
	// Fingerprint is equal for commands with the same operation and content.
	Fingerprint uint32
	// Call, unless zero, is a hash that only the attempts of one SDK call share. They are numbered from 1.
	Call   uint64
	Number uint16
	// Lateness is nil if the whole request arrived when SignedAt says, by the gateway's clock.
	Lateness *Lateness
}

// Lateness describes a request that was delayed on its way to the gateway, or whose client has a wrong clock.
type Lateness struct {
	_ struct{} `cbor:",toarray"`
	// Scopes is Attempt.Scopes for everything that the command can undo.
	Scopes []uint64
	// LastConcurrentDate is the latest SignedAt of a request that the client can have signed while it still waited.
	LastConcurrentDate uint32
	// MinRetryAge is in milliseconds. A change that is this much older than the batch preceded the request's arrival
	// by more than a healthy network explains.
	MinRetryAge int64
}

// SlowBody describes a late request whose last byte arrived long after its header. A proxy may have held that byte
// while the client gave up.
type SlowBody struct {
	_ struct{} `cbor:",toarray"`
	// StartIndex is a log index that the gateway knew while the client was certainly waiting.
	StartIndex model.LogIndex
	// IsHeaderOnTime means that no change up to StartIndex can have followed the request, whatever its date.
	IsHeaderOnTime bool
}

// RecordRetry refuses the earlier attempts of a call, for a retry that the gateway answers without another command.
type RecordRetry struct {
	_          struct{} `cbor:",toarray"`
	UniqueCall uint64
	Number     uint16
}
