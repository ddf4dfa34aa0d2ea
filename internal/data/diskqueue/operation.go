package diskqueue

import (
	"slices"
	"time"
)

// Class is the purpose of an operation. A lower value has the higher priority.
type Class uint8

// The classes from Urgent on are background work, which runs in the disk's idle time and in its floor.
const (
	ClientRead Class = iota
	// Commit appends records, or stores the node's progress.
	Commit
	// Urgent copies a partition that has lost several replicas, or frees space on a nearly full disk.
	Urgent
	// Erasure erases a short backlog of deleted blobs. It ends soon, so it precedes Repair, but its bursts
	// must not take time from clients.
	Erasure
	// Repair copies a partition that has lost one replica, erases a long backlog or answers an audit.
	Repair
	// Routine is rebalancing, the scrub and compaction.
	Routine
	classCount
)

// floorDivisors holds the reciprocal of the share of the disk's time that a class gets under any load.
var floorDivisors = [classCount]time.Duration{Commit: 2, Urgent: 4, Erasure: 50, Repair: 10, Routine: 25}

// String returns the class's label in metrics.
func (c Class) String() string {
	return [classCount]string{"read", "commit", "urgent", "erasure", "repair", "routine"}[c]
}

// Kind selects the cost model of an operation.
type Kind uint8

// The kinds of I/O.
const (
	Read Kind = iota
	Write
	// Sync is an fsync, with the bytes that it writes back.
	Sync
	// Other is any mix of calls, such as the removal of a file.
	Other
	kindCount
)

// Caller is the origin of a client's read.
type Caller interface {
	// IsCanceled reports whether the caller has stopped waiting. It must not block.
	IsCanceled() bool
}

// Operation is one access to the disk.
type Operation struct {
	Class Class
	Kind  Kind
	Bytes int64
	// CopiedBytes is the part of a commit's Bytes that background work has supplied.
	CopiedBytes int64
	// IsFirstOfClass makes the operation overtake those of its class that wait. Its sender runs one at a time.
	IsFirstOfClass bool
	// HasWaited marks an operation of a commit whose clients have used up their time. No later read overtakes it.
	HasWaited bool
	// IsDeferred marks an operation of a commit for which no client waits. It yields to the reads (deferred.go).
	IsDeferred bool
	// Timeout, MaxQueueTime and Caller are optional, and apply to ClientRead only. Timeout is the time
	// for which the caller waits, and MaxQueueTime the wait from which it prefers another replica.
	Timeout, MaxQueueTime time.Duration
	Caller                Caller
	// OnDispatch is called once for a submitted operation: with nil when its I/O may start, or with the
	// reason why it was dropped. It must not call the Scheduler.
	OnDispatch func(error)

	cost, submittedAt time.Duration
}

// operationList is a FIFO queue, with the total cost of its operations.
type operationList struct {
	operations []*Operation
	cost       time.Duration
}

// getFirst returns nil if the list is empty.
func (l *operationList) getFirst() *Operation {
	if len(l.operations) == 0 {
		return nil
	}
	return l.operations[0]
}

func (l *operationList) push(operation *Operation) {
	index := len(l.operations)
	if operation.IsFirstOfClass {
		index = 0
	}
	l.operations, l.cost = slices.Insert(l.operations, index, operation), l.cost+operation.cost
}

func (l *operationList) popFirst() *Operation {
	first := l.operations[0]
	l.operations[0] = nil
	l.operations, l.cost = l.operations[1:], l.cost-first.cost
	return first
}
