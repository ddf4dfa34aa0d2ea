package commit

import (
	"errors"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

// errFetchingEntries delays a frame until another member has sent its entries.
var errFetchingEntries = errors.New("the leader is fetching log entries from the other members")

// entryFetch concerns a Raft log that begins after the end of the recovery log, as that of a member which got a
// snapshot while no frame could be stored. No member truncates such entries, so the others have them.
type entryFetch struct {
	request   wire.ReadEntriesRequest
	startedAt time.Time
	// dueTimes holds the time of the next call to each member, or zero while a call is pending.
	dueTimes map[string]time.Time
	// lackingMembers have answered that their logs begin later too.
	lackingMembers []string
	entries        []model.LogEntry
	// transferredAt is the time of the last call of Config.TransferLeadership.
	transferredAt time.Time
}

// readEntries is Storage.ReadEntries for the logs of all members. It returns replica.ErrTruncated only once each of
// them has answered that it lacks the first entry, because a silent one may hold it.
func (l *leadership) readEntries(after model.EntryID, through model.LogIndex) ([]model.LogEntry, error) {
	c, now := l.core, l.core.config.ReadClock()
	entries, err := c.config.Storage.ReadEntries(after.Index, uint64(through), maxFrameBytes)
	if !errors.Is(err, replica.ErrTruncated) {
		return entries, err
	}
	if l.fetch == nil || l.fetch.request.After != after {
		c.config.Logger.Info("fetching the next entries of the recovery log from other members",
			"after_index", after.Index)
		l.fetch = &entryFetch{
			request:   wire.ReadEntriesRequest{Group: c.status.Witness.Group, After: after, Through: through},
			startedAt: now, dueTimes: map[string]time.Time{},
		}
	}
	fetch, addresses := l.fetch, l.listAwaitedMembers()
	switch {
	case len(fetch.entries) > 0:
		l.fetch = nil
		return fetch.entries, nil
	case len(addresses) == 0:
		l.fetch = nil
		return nil, err
	}
	for _, address := range addresses {
		if dueAt, isKnown := fetch.dueTimes[address]; isKnown && (dueAt.IsZero() || now.Before(dueAt)) {
			continue
		}
		fetch.dueTimes[address] = time.Time{}
		startCall(c.startCall, address, &fetch.request, func(page *wire.LogPage, err error) {
			fetch.dueTimes[address] = c.config.ReadClock().Add(retryDelay)
			isForeign := func(entry model.LogEntry) bool { return !c.holdsEntry(entry.ID, c.status.Witness.Index) }
			switch {
			case rpc.IsUnknownMethod(err):
				l.transferToOldMember(fetch, address)
			case err != nil:
			case page.IsTruncated:
				fetch.lackingMembers = append(fetch.lackingMembers, address)
			case len(page.Entries) > 0 && !slices.ContainsFunc(page.Entries, isForeign):
				fetch.entries = page.Entries
			}
		})
	}
	return nil, errFetchingEntries
}

// transferToOldMember lets the member at address store the entries, because release 0.5.0 cannot send them. That
// release skips the entries that it lacks, so the newer members have silenceTimeout to send them first.
func (l *leadership) transferToOldMember(fetch *entryFetch, address string) {
	c, now := l.core, l.core.config.ReadClock()
	if c.leadership != l || l.fetch != fetch || c.config.TransferLeadership == nil ||
		!slices.Contains(c.status.Voters, address) ||
		min(now.Sub(fetch.startedAt), now.Sub(fetch.transferredAt)) < silenceTimeout {
		return
	}
	fetch.transferredAt = now
	c.config.Logger.Warn("a member of an earlier release cannot send the next entries of the recovery log; "+
		"transferring leadership to it", "address", address)
	c.runAfterUnlock(func() { c.config.TransferLeadership(address) })
}

// listAwaitedMembers returns the other members that may hold the entries of l.fetch.
func (l *leadership) listAwaitedMembers() []string {
	return slices.DeleteFunc(slices.Clone(l.core.status.Members), func(address string) bool {
		return address == l.core.config.Address || slices.Contains(l.fetch.lackingMembers, address)
	})
}

// ReadEntries serves wire.MethodReadEntries.
func (c *Core) ReadEntries(request *wire.ReadEntriesRequest) (*wire.LogPage, error) {
	applied := c.config.Member.GetStatus().Witness
	if applied.Group != request.Group || uint64(applied.Index) <= request.After.Index ||
		c.config.Storage.GetHistory().Contradicts(request.After) {
		return nil, model.Errorf(model.CodeUnavailable,
			"the metadata node at %s has applied no entry after entry %d of term %d in group %016x",
			c.config.Address, request.After.Index, request.After.Term, request.Group)
	}
	entries, err := c.config.Storage.ReadEntries(
		request.After.Index, uint64(min(request.Through, applied.Index)), maxFrameBytes)
	if errors.Is(err, replica.ErrTruncated) {
		return &wire.LogPage{IsTruncated: true}, nil
	}
	return &wire.LogPage{Entries: entries}, err
}

func newSilentMembersError(addresses []string) error {
	return model.Errorf(model.CodeUnavailable,
		"the recovery log needs entries that the metadata leader lacks, and the members that may hold them are "+
			"silent (%s); start them, or run 'photostore member remove' if they are lost", formatNames(addresses))
}
