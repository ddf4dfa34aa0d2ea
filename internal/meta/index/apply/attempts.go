package apply

import (
	"cmp"
	"math"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// The attempt rule (invariant I6). A request that has waited in a proxy or in the network looks new at its
// gateway. But its client has signed it, and may have numbered it. It is refused if that client has moved on:
//
//  1. A higher attempt of the same SDK call has arrived, whatever its result. No clock takes part, unless the
//     client reuses the IDs of its calls, as a mirror does.
//  2. The client has changed the target with a request that it signed after it can have given up this one.
//  3. The client has committed an identical command that it signed no earlier, the target has changed since, and
//     this one has arrived too long after it for a prompt request. That was the retry of a client that numbers none.
//
// Only the dates of one client are compared, so its clock may be wrong. Cases 2 and 3 apply only to a command
// with an indexcmd.Lateness, so another host with a fast clock behind the same address cannot cause them. If only
// the body is late, they apply to the changes that followed the header. A PUT that case 2 finds overtaken
// during its body may still be backdated to before that change.
//
// Example: a client signs a PUT at second 10, gives up, and signs it again at second 11. Somebody deletes the
// key, and a proxy then delivers the first PUT. Case 1 or 3 refuses it. With a retry at second 12, case 2 does too.

// retrySlotCount sizes Caches.retryExpiries, which changes no result.
const retrySlotCount = 1 << 18

// applyAttempt is applyCommand under the attempt rule.
func (t *Transaction) applyAttempt(command *indexcmd.Command) (result indexcmd.CommandResult, err error) {
	attempt := command.Attempt
	if attempt == nil || t.Format < model.Format5 {
		return t.applyCommand(command)
	}
	if t.Format < model.Format6 {
		command.UniqueCall, command.SlowBody, command.FormerFingerprint = 0, nil, 0
	}
	if err := t.rankAmongRetries(attempt, command.UniqueCall); err != nil {
		return result, err
	}
	retryIndex, laterIndex, err := t.findLaterChanges(command)
	if err != nil {
		return result, err
	}
	// The check for conflicts then finds the changes that have followed the retry.
	followsRetry := retryIndex != 0 && retryIndex < t.batch.knownIndex
	if t.Format >= model.Format6 {
		followsRetry = retryIndex != 0 && retryIndex <= min(t.batch.knownIndex, t.batch.index-1)
	}
	if followsRetry {
		t.lowerKnownIndex(retryIndex)
		t.batch.conflictsWithBatch = true
	}
	if laterIndex != 0 {
		t.lowerKnownIndex(t.findBackdatingIndex(command.PutObject, laterIndex) - 1)
	}
	result, err = t.applyCommand(command)
	if err == nil {
		t.recordSignedChange(attempt)
	} else if (followsRetry || laterIndex != 0) && model.CodeOf(err) == model.CodeConflict {
		err = indexcmd.ErrSuperseded
	}
	return result, err
}

func (t *Transaction) lowerKnownIndex(index model.LogIndex) {
	t.batch.knownIndex, t.batch.deadlineIndex = min(index, t.batch.knownIndex), min(index, t.batch.deadlineIndex)
}

// findBackdatingIndex returns the log index of the change that put must precede in order to precede laterIndex.
// That is an earlier one if it has fixed the upload's position among the versions.
func (t *Transaction) findBackdatingIndex(put *indexcmd.PutObject, laterIndex model.LogIndex) model.LogIndex {
	target := indexcmd.ObjectKey{Bucket: put.Bucket, Key: put.Object.Key}
	row := t.ReadBackdatable(encodeBackdatableKey(indexcmd.UploadRef{Target: target, ID: put.Upload}))
	if row == nil || row.OvertakenIndex == 0 {
		return laterIndex
	}
	return min(laterIndex, row.OvertakenIndex)
}

// GetAttemptPeriods returns the previous and the current period, which are equal in the first.
func (t *Transaction) GetAttemptPeriods() (previous, current uint64) {
	current = uint64(t.Uptime / rows.AttemptPeriod)
	return max(current, 1) - 1, current
}

// rankAmongRetries applies case 1. It records a retry whatever its result, since the earlier attempts are abandoned.
func (t *Transaction) rankAmongRetries(attempt *indexcmd.Attempt, uniqueCall uint64) error {
	for _, call := range [...]uint64{attempt.Call, uniqueCall} {
		if retry := t.findRetry(call, attempt.SignedAt); retry.Number > attempt.Number {
			return indexcmd.ErrSuperseded
		}
	}
	// The numbers of a client that reuses its ID wrap around, so they order only the attempts of one second.
	if t.Format >= model.Format6 && uniqueCall == 0 && t.findRetry(attempt.Call, attempt.SignedAt+1).Number != 0 {
		return indexcmd.ErrSuperseded
	}
	switch {
	case attempt.Number <= 1:
	case uniqueCall != 0:
		t.recordUniqueRetry(uniqueCall, attempt.Number)
	case attempt.Call != 0:
		t.recordRetry(attempt.Call, rows.Retry{Number: attempt.Number, SignedAt: attempt.SignedAt})
	}
	return nil
}

// findRetry returns the highest attempt of call that was signed no earlier than signedAt, or the zero value.
// A client that reuses the ID of a call signs its next request later.
func (t *Transaction) findRetry(call uint64, signedAt uint32) (highest rows.Retry) {
	previous, current := t.GetAttemptPeriods()
	if call == 0 || current >= uint64(t.retryExpiries[call%retrySlotCount]) {
		return highest
	}
	for period := previous; period <= current; period++ {
		if retry := t.ReadRetry(period, call); retry.Number > highest.Number && retry.SignedAt >= signedAt {
			highest = retry
		}
	}
	return highest
}

// recordUniqueRetry stores the highest date, because an SDK's correction of its clock can give a retry an earlier one.
func (t *Transaction) recordUniqueRetry(call uint64, number uint16) {
	if number > t.findRetry(call, 0).Number {
		t.recordRetry(call, rows.Retry{Number: number, SignedAt: math.MaxUint32})
	}
}

func (t *Transaction) recordRetry(call uint64, retry rows.Retry) {
	_, period := t.GetAttemptPeriods()
	t.setRow(rows.TableRetry.EncodeNumbers(period, call), retry.Encode())
	t.cacheRetry(period, call)
}

// cacheRetry takes periods that never decrease.
func (c *Caches) cacheRetry(period, call uint64) {
	c.retryExpiries[call%retrySlotCount] = uint32(period + 2)
}

// findLaterChanges applies case 2, and returns the log index of the first retry of case 3, or zero. For a backdated
// PUT, laterIndex is that of the first change of case 2 during its body, or zero.
func (t *Transaction) findLaterChanges(command *indexcmd.Command) (retryIndex, laterIndex model.LogIndex, _ error) {
	attempt, body := command.Attempt, command.SlowBody
	lateness := attempt.Lateness
	if lateness == nil {
		return 0, 0, nil
	}
	isHeaderLate := body == nil || !body.IsHeaderOnTime
	followsHeader := func(change rows.SignedChange) bool { return body != nil && change.Index > body.StartIndex }
	fingerprints := []uint32{attempt.Fingerprint}
	if command.FormerFingerprint != 0 {
		fingerprints = append(fingerprints, command.FormerFingerprint)
	}
	considerRetry := func(change rows.SignedChange, minAge int64) {
		mayFollow := followsHeader(change) || (isHeaderLate && t.batch.time-change.Time >= minAge)
		isRetry := change.Index != 0 && slices.Contains(fingerprints, change.Fingerprint) && mayFollow
		if isRetry && (retryIndex == 0 || change.Index < retryIndex) {
			retryIndex = change.Index
		}
	}
	previous, current := t.GetAttemptPeriods()
	for period := previous; period <= current; period++ {
		for _, scope := range lateness.Scopes {
			if t.isUnchangedSince(rows.PeriodScope{Period: period, Scope: scope}, attempt.SignedAt) {
				continue
			}
			for _, fingerprint := range fingerprints {
				// With an equal date, this request may have been signed almost a second later.
				own := rows.SignedChange{SignedAt: attempt.SignedAt, Fingerprint: fingerprint}
				considerRetry(t.ReadSignedChange(period, scope, own), lateness.MinRetryAge+time.Second.Milliseconds())
			}
			for change := range t.ScanSignedChanges(period, scope, attempt.SignedAt) {
				isLater := change.SignedAt > lateness.LastConcurrentDate && (isHeaderLate || followsHeader(change))
				overtakesPut := command.PutObject != nil && followsHeader(change)
				switch {
				case !isLater:
				case overtakesPut && command.IsBackdated:
					laterIndex = min(cmp.Or(laterIndex, change.Index), change.Index)
				default:
					return 0, 0, indexcmd.ErrSuperseded
				}
				considerRetry(change, lateness.MinRetryAge)
				t.batch.work++
			}
		}
	}
	return retryIndex, laterIndex, nil
}

// isUnchangedSince is true only if the reads of findLaterChanges would find nothing. Its scan after the highest
// date wraps around.
func (t *Transaction) isUnchangedSince(scope rows.PeriodScope, signedAt uint32) bool {
	unchangedSince, isPrefetched := t.UnchangedScopes[scope]
	return isPrefetched && unchangedSince <= signedAt && signedAt < math.MaxUint32
}

func (t *Transaction) recordSignedChange(attempt *indexcmd.Attempt) {
	_, period := t.GetAttemptPeriods()
	change := rows.SignedChange{
		SignedAt: attempt.SignedAt, Fingerprint: attempt.Fingerprint, Index: t.batch.index, Time: t.batch.time,
	}
	for _, scope := range attempt.Scopes {
		t.setRow(change.EncodeKey(period, scope), change.Encode())
		delete(t.UnchangedScopes, rows.PeriodScope{Period: period, Scope: scope})
	}
}

// trimAttempts is called in each new generation.
func (t *Transaction) trimAttempts() {
	previous, _ := t.GetAttemptPeriods()
	for _, table := range []rows.Table{rows.TableSignedChange, rows.TableRetry} {
		t.deleteRange(table.EncodePrefix(), table.EncodeNumber(previous))
	}
}
