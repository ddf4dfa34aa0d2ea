package replica

import (
	"photostore/internal/cluster/wire"
)

const (
	// checksumIntervalTicks is the running time between two comparisons of the members' states.
	// Each one reads the whole state on every member. raftlog.State counts it across restarts.
	checksumIntervalTicks = 24 * 3600 * ticksPerSecond
	// checksumRetryTicks is the time between two requests of one process.
	checksumRetryTicks = 3600 * ticksPerSecond
)

type checksumState struct {
	last wire.StateChecksum
	// startedIndex is the index of the last ChecksumTask.
	startedIndex uint64
	// divergedIndex is the index of the last checksum that a peer contradicted.
	divergedIndex uint64
	// retryAt is the value of Core.now before which no checksum is scheduled.
	retryAt int
}

func (s *checksumState) isComputing() bool { return s.startedIndex > s.last.Index }

// RequestChecksum appends an entry at which every member computes the checksum of its state.
func (c *Core) RequestChecksum(done ProposalCallback) { c.queueEntry([]byte{entryKindChecksum}, done) }

func (c *Core) scheduleChecksum() {
	checksums := &c.health.checksums
	if c.state.TicksSinceChecksum >= checksumIntervalTicks && c.now >= checksums.retryAt && !checksums.isComputing() {
		checksums.retryAt = c.now + checksumRetryTicks
		c.RequestChecksum(ignoreResult)
	}
}

// CompleteChecksum takes the result of a ChecksumTask.
func (c *Core) CompleteChecksum(checksum wire.StateChecksum) {
	if checksum.Index > c.health.checksums.last.Index {
		c.health.checksums.last, c.state.TicksSinceChecksum = checksum, 0
	}
}

func (c *Core) hasDiverged(other wire.StateChecksum) bool {
	own := c.health.checksums.last
	return other.Index == own.Index && other.Value != own.Value && !other.IsUnreadable && !own.IsUnreadable
}

func (c *Core) compareChecksum(report wire.MemberReport) {
	checksums := &c.health.checksums
	if c.hasDiverged(report.Checksum) && checksums.divergedIndex != report.Checksum.Index {
		checksums.divergedIndex = report.Checksum.Index
		c.config.Logger.Error("the index differs between two members; see 'photostore member list'",
			"member", report.Name, "index", report.Checksum.Index,
			"checksum", checksums.last.Value, "member_checksum", report.Checksum.Value)
	}
}
