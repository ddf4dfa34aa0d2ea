package metaclient

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// signingResolution is that of the date in a signature.
	signingResolution = time.Second
	// maxPromptLag bounds the time from the date of a request to its arrival, if it is sent at once by a right clock.
	maxPromptLag = signingResolution + MaxUndetectedDelay
)

// IsOnTime reports whether a request that arrived lag after its date counts as sent at once, by a right clock.
func IsOnTime(lag time.Duration) bool { return lag >= 0 && lag < maxPromptLag }

// Signing describes a request that its client signed in order to send it at once.
type Signing struct {
	// Signer is a hash of the access key and the client's address.
	Signer uint64
	// PeerSigner, unless zero, is such a hash of the connection's address, if the client may have invented its own.
	// The request then counts as one of both clients.
	PeerSigner uint64
	// SignedAt is on the client's clock. It is zero for a presigned or anonymous request.
	SignedAt time.Time
	// Call, unless zero, is a hash that only the attempts of one SDK call share. AttemptNumber counts them from 1.
	Call          uint64
	AttemptNumber uint16
	// UniqueCall, unless zero, is such a hash of an ID that the client never reuses. See indexcmd.Command.UniqueCall.
	UniqueCall uint64
	// HasCorrectedDate means that the client numbers its retries, and may set its clock by the Date header of each
	// response. That header has whole seconds, so SignedAt is up to twice signingResolution old.
	HasCorrectedDate bool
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

// describeAttempt sets the fields of the attempt rule (invariant I6) in command, which is a copy of pending's.
func (c *Core) describeAttempt(command *indexcmd.Command, pending *Proposal, known *indexquery.State) {
	signing := pending.timing.Signing
	if signing.SignedAt.IsZero() || !pending.hasDeadline() {
		return
	}
	attempt := &indexcmd.Attempt{SignedAt: uint32(signing.SignedAt.Unix())}
	changedScopes := arrivals.AppendChangedScopes(nil, command, arrivals.NoAlias)
	if len(changedScopes) > 0 && signing.Call != 0 {
		attempt.Call, attempt.Number = signing.Call^uint64(changedScopes[0]), signing.AttemptNumber
	}
	lateness, body := c.measureLateness(pending, known)
	if len(changedScopes) == 0 && lateness == nil {
		return
	}
	// A held request can reach a new bucket with the same name, so changes are recorded under that name.
	alias := arrivals.NoAlias
	if known.Format >= model.Format6 {
		alias = arrivals.ComputeBucketAlias(pending.timing.BucketName)
		changedScopes = arrivals.AppendChangedScopes(changedScopes[:0], command, alias)
	}
	attempt.Scopes = restrictScopes(changedScopes, signing)
	attempt.Fingerprint = computeFingerprint(pending.command, known.Format)
	if attempt.Lateness = lateness; lateness != nil {
		// The changes before model.Format6 are recorded under the bucket's ID.
		scopes := append(pending.listOverwrittenScopes(alias), pending.listOverwrittenScopes(arrivals.NoAlias)...)
		slices.Sort(scopes)
		lateness.Scopes = restrictScopes(slices.Compact(scopes), signing)
		if former := computeFingerprint(pending.command, model.Format5); former != attempt.Fingerprint {
			command.FormerFingerprint = former
		}
	}
	command.Attempt, command.SlowBody = attempt, body
	if attempt.Call != 0 && known.Format >= model.Format6 {
		command.UniqueCall = signing.UniqueCall
	}
}

// measureLateness returns nil for a request that arrived on time by this host's clock. It sets no scopes.
func (c *Core) measureLateness(pending *Proposal, known *indexquery.State) (*indexcmd.Lateness, *indexcmd.SlowBody) {
	timing := &pending.timing
	age := c.environment.ReadMonotonicClock().Sub(pending.arrivedAt)
	headerLag := c.environment.ReadWallClock().Add(-age).Sub(timing.Signing.SignedAt)
	isHeaderOnTime := IsOnTime(headerLag)
	// The arrival of later bytes does not show that the client still waits, because a proxy may have held them.
	waitedUntil := selectLater(pending.arrivedAt, timing.SendingAt).Add(MaxUndetectedDelay)
	endedAt := timing.DelayStart.Add(-timing.probeRoundTrip)
	isBodyLate := endedAt.After(waitedUntil) && known.Format >= model.Format6 &&
		(!isHeaderOnTime || headerLag+endedAt.Sub(pending.arrivedAt) >= maxPromptLag)
	if isHeaderOnTime && !isBodyLate {
		return nil, nil
	}
	wait := waitedUntil.Sub(pending.arrivedAt)
	lateness := &indexcmd.Lateness{
		LastConcurrentDate: uint32(timing.Signing.SignedAt.Add(signingResolution + wait).Unix()),
		MinRetryAge:        (age + MaxUndetectedDelay).Milliseconds(),
	}
	if timing.Signing.HasCorrectedDate && headerLag >= 0 && headerLag < maxPromptLag+signingResolution {
		// An identical command before the header may be an earlier call. A retry would have a higher number.
		lateness.MinRetryAge = math.MaxInt32
	}
	if !isBodyLate {
		return lateness, nil
	}
	startIndex := c.findKnownIndex(waitedUntil, known)
	return lateness, &indexcmd.SlowBody{StartIndex: startIndex, IsHeaderOnTime: isHeaderOnTime}
}

func restrictScopes(scopes []arrivals.Scope, signing Signing) []uint64 {
	restricted := make([]uint64, 0, len(scopes))
	for _, scope := range scopes {
		restricted = append(restricted, uint64(scope)^signing.Signer)
		if signing.PeerSigner != 0 {
			restricted = append(restricted, uint64(scope)^signing.PeerSigner)
		}
	}
	return restricted
}

// computeFingerprint leaves out what each attempt draws anew, such as blob IDs.
func computeFingerprint(command indexcmd.Command, format model.Format) (fingerprint uint32) {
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
	if format >= model.Format6 {
		clearResolvedFields(&command)
	}
	codec.UseEncoding(&command, func(data []byte) { fingerprint = crc32.ChecksumIEEE(data) })
	return fingerprint
}

// clearResolvedFields removes what the gateway has looked up, which may differ between the attempts of one call.
// It modifies nothing that command points to.
func clearResolvedFields(command *indexcmd.Command) {
	command.PolicyVersion, command.SourceBucket = 0, 0
	switch {
	case command.DeleteObject != nil:
		command.DeleteObject = new(*command.DeleteObject)
		command.DeleteObject.Target.Bucket = 0
	case command.UpdateObject != nil:
		command.UpdateObject = new(*command.UpdateObject)
		command.UpdateObject.Target.Bucket = 0
	case command.UpdateBucket != nil:
		command.UpdateBucket = new(*command.UpdateBucket)
		command.UpdateBucket.Bucket = 0
	case command.DeleteBucket != nil:
		command.DeleteBucket = new(model.BucketID)
	}
}
