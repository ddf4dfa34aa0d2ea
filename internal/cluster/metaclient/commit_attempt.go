package metaclient

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
)

// signingResolution is that of the date in a signature.
const signingResolution = time.Second

// Signing describes a request that its client signed in order to send it at once.
type Signing struct {
	// Signer is a hash of the access key and the client's address.
	Signer uint64
	// SignedAt is on the client's clock. It is zero for a presigned or anonymous request.
	SignedAt time.Time
	// Call, unless zero, is a hash that only the attempts of one SDK call share. AttemptNumber counts them from 1.
	Call          uint64
	AttemptNumber uint16
}

// SignedRequester adds a Signing to the timing of a Requester.
type SignedRequester struct {
	Requester
	Signing Signing
}

// GetTiming implements Requester.
func (r SignedRequester) GetTiming() RequestTiming {
	timing := r.Requester.GetTiming()
	timing.Signing = r.Signing
	return timing
}

// describeAttempt returns nil if the attempt rule (invariant I6) cannot apply to pending.
func (c *Core) describeAttempt(pending *Proposal) *indexcmd.Attempt {
	signing := pending.timing.Signing
	if signing.SignedAt.IsZero() || !pending.hasDeadline() {
		return nil
	}
	changedScopes := arrivals.AppendChangedScopes(nil, &pending.command)
	attempt := &indexcmd.Attempt{
		Scopes: restrictScopes(changedScopes, signing.Signer), SignedAt: uint32(signing.SignedAt.Unix()),
		Fingerprint: computeFingerprint(&pending.command), Lateness: c.measureLateness(pending),
	}
	if len(changedScopes) == 0 && attempt.Lateness == nil {
		return nil
	}
	// The commands of one request, such as DeleteObjects, are retried separately.
	if len(changedScopes) > 0 && signing.Call != 0 {
		attempt.Call, attempt.Number = signing.Call^uint64(changedScopes[0]), signing.AttemptNumber
	}
	return attempt
}

// measureLateness returns nil for a request that arrived on time by this host's clock.
func (c *Core) measureLateness(pending *Proposal) *indexcmd.Lateness {
	signing := pending.timing.Signing
	age := c.environment.ReadMonotonicClock().Sub(pending.arrivedAt)
	lag := c.environment.ReadWallClock().Add(-age).Sub(signing.SignedAt)
	if lag >= 0 && lag < signingResolution+MaxUndetectedDelay {
		return nil
	}
	// The client waits at least while it sends, and for MaxUndetectedDelay afterwards.
	wait := max(MaxUndetectedDelay, pending.getDeadline().Sub(pending.arrivedAt))
	return &indexcmd.Lateness{
		Scopes:             restrictScopes(pending.listOverwrittenScopes(), signing.Signer),
		LastConcurrentDate: uint32(signing.SignedAt.Add(signingResolution + wait).Unix()),
		MinRetryAge:        (age + MaxUndetectedDelay).Milliseconds(),
	}
}

func restrictScopes(scopes []arrivals.Scope, signer uint64) []uint64 {
	restricted := make([]uint64, len(scopes))
	for index, scope := range scopes {
		restricted[index] = uint64(scope) ^ signer
	}
	return restricted
}

// computeFingerprint leaves out what each attempt draws anew, such as blob IDs.
func computeFingerprint(command *indexcmd.Command) (fingerprint uint32) {
	switch {
	case command.PutObject != nil:
		return binary.BigEndian.Uint32(command.PutObject.Object.MD5[:])
	case command.CompleteUpload != nil:
		return binary.BigEndian.Uint32(command.CompleteUpload.Object.MD5[:])
	case command.PutPart != nil:
		return binary.BigEndian.Uint32(command.PutPart.Part.MD5[:])
	case command.StageBlob != nil:
		return 0
	}
	codec.UseEncoding(command, func(data []byte) { fingerprint = crc32.ChecksumIEEE(data) })
	return fingerprint
}
