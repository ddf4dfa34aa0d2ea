package commit

import (
	"time"

	"photostore/internal/cluster/model"
)

// SuccessorTimeout is how long a leader that lacks entries waits for another voter to take over.
const SuccessorTimeout = 2 * time.Second

// missingEntries concerns a Raft log that begins after the end of the recovery log, as that of a member which got a
// snapshot while no frame could be stored. The other voters usually have the entries in between.
type missingEntries struct {
	// The log lacks the entry that follows after. transferCount transfers were requested for it, the last one in term
	// at requestedAt.
	after         model.EntryID
	transferCount int
	term          uint64
	requestedAt   time.Time
}

// deferToSuccessor reports whether the frame that follows cursor should be left to another leader. Every voter may lack
// the entries, so the transfers are bounded. The frame then skips them, and only a checkpoint closes that gap.
func (c *Core) deferToSuccessor(cursor model.EntryID) bool {
	missing, now := &c.missingEntries, c.config.ReadClock()
	if missing.after != cursor {
		*missing = missingEntries{after: cursor}
	}
	if missing.term != c.status.Term {
		if c.config.ResignLeadership == nil || missing.transferCount >= len(c.status.Voters)-1 {
			return false
		}
		missing.transferCount, missing.term, missing.requestedAt = missing.transferCount+1, c.status.Term, now
		c.config.Logger.Warn("this leader lacks the next entries of the recovery log; transferring leadership",
			"after_index", cursor.Index)
		c.runAfterUnlock(c.config.ResignLeadership)
	}
	return now.Sub(missing.requestedAt) < SuccessorTimeout
}
