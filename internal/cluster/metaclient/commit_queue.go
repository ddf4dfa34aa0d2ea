package metaclient

import (
	"slices"
	"sync"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// maxBatchWeight bounds a batch to 512 commands, and to 2 MiB before its last command.
	maxBatchWeight = 512
	bytesPerWeight = 4096
	// maxQueuedProposals bounds the commands that wait to be sent (invariant I9).
	maxQueuedProposals = 1 << 16
)

// Proposal is one command on its way to the leader.
type Proposal struct {
	command indexcmd.Command
	weight  int
	timing  RequestTiming
	// arrivedAt is timing.ArrivedAt or, without a requester, the time at which the command was queued.
	arrivedAt time.Time
	// knownIndex, isDelayed and cutoff describe the last attempt to send the command. The client had
	// not given up before cutoff.
	knownIndex model.LogIndex
	isDelayed  bool
	cutoff     time.Time
	// deadlineIndex is the knownIndex of a delayed command before ownWrites has raised it.
	deadlineIndex model.LogIndex
	// conflictReading, unless nil, came with the last conflict, and lets the next attempt carry a claim.
	conflictReading      *clockReading
	delayedConflictCount int
	// checkClient reports an error once nobody waits for the command.
	checkClient func() error
	// result is set before done is closed.
	done   chan struct{}
	result indexcmd.CommandResult
}

// PollResult returns the command's result, if it has one.
func (p *Proposal) PollResult() (result indexcmd.CommandResult, isDone bool) {
	select {
	case <-p.done:
		return p.result, true
	default:
		return result, false
	}
}

func (p *Proposal) complete(result indexcmd.CommandResult) {
	p.result = result
	close(p.done)
}

// computeWeight returns the share of maxBatchWeight that command takes.
func computeWeight(command *indexcmd.Command) (weight int) {
	codec.UseEncoding(command, func(data []byte) { weight = 1 + len(data)/bytesPerWeight })
	return weight
}

// commitQueue orders a session's proposals into numbered batches. It performs no I/O.
//
// A key is in at most one batch in flight. A second batch would conflict with the first under
// invariant I6, whereas commands in one batch do not conflict with each other. So the commands for
// a hot key wait for its batch and then travel together.
type commitQueue struct {
	mutex sync.Mutex
	ready []*Proposal
	// blocked has an entry for each key that is in flight, with the proposals that wait for it.
	blocked map[indexcmd.ObjectKey][]*Proposal
	// waitingCount counts the proposals in ready and blocked.
	waitingCount int
	lastSequence uint64
	// openSequences are the batches in flight, in ascending order.
	openSequences []uint64
}

// CommitBatch is a set of proposals that holds its sequence and its keys until they are released.
type CommitBatch struct {
	sequence, ackedSequence uint64
	proposals               []*Proposal
	keys                    []indexcmd.ObjectKey

	// The fields below are set by Core.PrepareBatch. sent has the proposals of the commands in built.
	sent, postponed []*Proposal
	built           *indexcmd.Batch
	preparedAt      time.Time
	// needsSignedChanges means that the batch may be applied in format 4, which ignores each indexcmd.Attempt.
	needsSignedChanges bool
}

// add reports false, and adds nothing, if the queue is full.
func (q *commitQueue) add(proposals []*Proposal) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCount+len(proposals) > maxQueuedProposals {
		return false
	}
	q.waitingCount += len(proposals)
	for _, added := range proposals {
		if !q.blockIfKeyInFlight(added) {
			q.ready = append(q.ready, added)
		}
	}
	return true
}

func (q *commitQueue) blockIfKeyInFlight(pending *Proposal) bool {
	key, _ := pending.command.GetObjectKey() // The zero key is never in flight.
	waiting, isInFlight := q.blocked[key]
	if isInFlight {
		q.blocked[key] = append(waiting, pending)
	}
	return isInFlight
}

// takeBatch returns nil if no proposal can be sent now.
func (q *commitQueue) takeBatch() (batch *CommitBatch, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch = &CommitBatch{}
	takenCount := 0
	for weight := 0; takenCount < len(q.ready) && weight < maxBatchWeight; takenCount++ {
		next := q.ready[takenCount]
		if q.blockIfKeyInFlight(next) {
			continue
		}
		batch.proposals = append(batch.proposals, next)
		weight += next.weight
	}
	q.ready = slices.Delete(q.ready, 0, takenCount)
	if len(batch.proposals) == 0 {
		return nil, false
	}
	for _, taken := range batch.proposals {
		key, hasKey := taken.command.GetObjectKey()
		if _, isListed := q.blocked[key]; hasKey && !isListed {
			q.blocked[key], batch.keys = nil, append(batch.keys, key)
		}
	}
	q.waitingCount -= len(batch.proposals)
	q.lastSequence++
	q.openSequences = append(q.openSequences, q.lastSequence)
	batch.sequence, batch.ackedSequence = q.lastSequence, q.openSequences[0]-1
	return batch, len(q.ready) > 0
}

// finishBatch releases the batch's sequence and queues the proposals that are sent again.
//
// It also releases the keys, except those that were written and have more proposals waiting,
// which it returns. Sending those at once would win every race against another gateway's retry.
func (q *commitQueue) finishBatch(batch *CommitBatch, retries []*Proposal) (heldKeys []indexcmd.ObjectKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openSequences = slices.DeleteFunc(q.openSequences, func(sequence uint64) bool {
		return sequence == batch.sequence
	})
	q.waitingCount += len(retries)
	released := slices.Clip(retries)
	for _, retry := range retries {
		if key, hasKey := retry.command.GetObjectKey(); hasKey {
			released = q.unblockKey(released, key)
		}
	}
	q.ready = slices.Insert(q.ready, 0, released...)
	for _, key := range batch.keys {
		if len(q.blocked[key]) > 0 {
			heldKeys = append(heldKeys, key)
		} else {
			delete(q.blocked, key)
		}
	}
	return heldKeys
}

// releaseKeys lets the proposals for keys that finishBatch returned be sent.
func (q *commitQueue) releaseKeys(keys []indexcmd.ObjectKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var released []*Proposal
	for _, key := range keys {
		released = q.unblockKey(released, key)
	}
	q.ready = slices.Insert(q.ready, 0, released...)
}

// unblockKey appends the proposals that wait for key to released. They have already had their turn,
// so the caller puts them at the front of the queue.
func (q *commitQueue) unblockKey(released []*Proposal, key indexcmd.ObjectKey) []*Proposal {
	released = append(released, q.blocked[key]...)
	delete(q.blocked, key)
	return released
}
