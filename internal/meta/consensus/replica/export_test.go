package replica

// HasForkedProposals reports whether the log of c has left that of other, and holds more than elections from there on.
func (c *Core) HasForkedProposals(other *Core) bool {
	firstEntry, isForked := c.getCommittedHistory().FindConflict(other.getCommittedHistory())
	return isForked && hasProposalsFrom(c.history, firstEntry.Index)
}
