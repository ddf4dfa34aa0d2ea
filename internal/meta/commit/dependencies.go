package commit

import (
	"errors"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

// This file bounds the last entry on which an answer depends. A read waits until that entry is stored, so a loose
// bound refuses reads for as long as the log nodes have no write quorum.

// baseReadInterval separates two reads of the log nodes by readBaseChanges.
const baseReadInterval = time.Second

// changeFinder is a method of quorumread.ChangeTable with its arguments.
type changeFinder func(*quorumread.ChangeTable) model.LogIndex

// findChange returns the result of find, for an entry up to viewIndex.
func (c *Core) findChange(viewIndex model.LogIndex, find changeFinder) model.LogIndex {
	index := min(find(c.config.Storage.GetChanges()), viewIndex)
	if base := c.baseChanges.Load(); base != nil && uint64(index) <= base.lastIndex.Load() {
		return min(index, find(&base.table))
	}
	return index
}

// findLastChange bounds the last entry that can change result. A query that it does not list depends on every entry.
func (c *Core) findLastChange(
	query *indexquery.Query, result *indexquery.QueryResult, view *indexquery.State,
) model.LogIndex {
	var find changeFinder
	switch {
	case query.Resolve != nil:
		return c.findLookupChange(query.Resolve, result.Bucket, view)
	case query.ListObjects != nil:
		listed, storedIndex := &query.ListObjects.Range, c.GetStoredIndex()
		isConfigStored := c.isConfigStored(view)
		find = func(changes *quorumread.ChangeTable) model.LogIndex {
			lastChange := changes.FindRangeChange(listed, storedIndex, view.Index)
			if isConfigStored {
				return lastChange
			}
			return max(lastChange, changes.FindBucketChange(listed.Bucket))
		}
	case query.DataKeys:
		find = (*quorumread.ChangeTable).GetLookupChange
	case query.ListBuckets, query.ListAccessKeys, query.Restores:
		find = (*quorumread.ChangeTable).GetConfigChange
	case query.ListUploads != nil, query.ListParts != nil, query.Manifests != nil, query.BucketUsage:
		find = (*quorumread.ChangeTable).GetClientChange
	case query.Settings:
		find = func(changes *quorumread.ChangeTable) model.LogIndex {
			return max(changes.GetClientChange(), changes.GetSettingsChange())
		}
	case query.MapSince != nil:
		find = (*quorumread.ChangeTable).GetControlChange
	default:
		return view.Index
	}
	return c.findChange(view.Index, find)
}

// findLookupChange is findLastChange for a lookup that has returned bucket.
func (c *Core) findLookupChange(
	query *indexquery.ResolveQuery, bucket *model.Bucket, view *indexquery.State,
) model.LogIndex {
	isConfigStored := c.isConfigStored(view)
	return c.findChange(view.Index, func(changes *quorumread.ChangeTable) model.LogIndex {
		lastChange := changes.FindKeyChange(query.Key)
		switch {
		case isConfigStored:
			return lastChange
		case view.Format < model.Format6: // Such a client would take indexquery.UnknownConfigVersion for a version.
			return max(lastChange, changes.GetConfigChange())
		}
		return max(lastChange, changes.FindRecordChange(query, bucket))
	})
}

// configSample says that no entry after index has changed a bucket or an access key in a view with version.
type configSample struct {
	version uint64
	index   model.LogIndex
}

func (c *Core) sampleConfig() {
	if state, known := c.config.Index.GetState(), c.configSample.Load(); known == nil ||
		known.version != state.ConfigVersion {
		c.configSample.Store(&configSample{state.ConfigVersion, state.Index})
	}
}

// isConfigStored reports whether the buckets and access keys of view are those of a stored entry. The sample shows
// that for a command that the index has refused, such as the CreateBucket with which some clients begin.
func (c *Core) isConfigStored(view *indexquery.State) bool {
	storedIndex := c.GetStoredIndex()
	if c.findChange(view.Index, (*quorumread.ChangeTable).GetConfigChange) <= storedIndex {
		return true
	}
	known := c.configSample.Load()
	return known != nil && known.version == view.ConfigVersion && known.index <= storedIndex
}

// describeLookupState is DescribeState for a response by which a client validates its cache. A restore can give the
// version of an unstored entry to other records.
func (c *Core) describeLookupState(view indexquery.State) indexquery.State {
	if view.Format >= model.Format6 && !c.isConfigStored(&view) {
		view.ConfigVersion = indexquery.UnknownConfigVersion
	}
	return c.DescribeState(view)
}

// baseChanges describes the unstored entries that the member's own table has as a change to every key: those that a
// restore or a snapshot has supplied, and those that were too old to be decoded at a start or while catching up.
type baseChanges struct {
	// table covers the entries up to lastIndex.
	table     quorumread.ChangeTable
	lastIndex atomic.Uint64
}

// readBaseChanges reads those entries while the leader reports that it cannot store them. It asks the log nodes for
// the ones that precede this member's log.
func (c *Core) readBaseChanges() {
	if published := c.published.Load(); published.problem == nil || published.confirmedTerm == 0 {
		return
	}
	afterIndex := c.getDescribedIndex()
	lastIndex := uint64(min(c.config.Storage.GetChanges().GetLookupChange(), c.status.Witness.Index))
	if afterIndex >= lastIndex {
		return
	}
	entries, err := c.config.Storage.ReadEntries(afterIndex, lastIndex, maxFrameBytes)
	if err == nil {
		c.addBaseChanges(entries)
	}
	if !errors.Is(err, replica.ErrTruncated) || c.config.ReadClock().Before(c.nextBaseReadAt) {
		return
	}
	c.nextBaseReadAt = c.config.ReadClock().Add(baseReadInterval)
	request := &wire.ReadTailRequest{Cluster: c.config.Index.GetState().Cluster, AfterIndex: afterIndex}
	for _, node := range c.getLogNodes().GetSetAfter(model.LogIndex(afterIndex)).Nodes {
		startCall(c.startCall, c.locateNode(node)[0], request, func(page *wire.TailPage, err error) {
			for index := 0; err == nil && index < len(page.Frames); index++ {
				c.addBaseChanges(c.openFrame(&page.Frames[index]))
			}
		})
	}
}

// getDescribedIndex returns the index up to which every entry is stored or in c.baseChanges.
func (c *Core) getDescribedIndex() uint64 {
	index := uint64(c.GetStoredIndex())
	if base := c.baseChanges.Load(); base != nil {
		return max(index, base.lastIndex.Load())
	}
	return index
}

// openFrame returns nil for a frame that is of another history, or that cannot be opened.
func (c *Core) openFrame(frame *recoverylog.Frame) []model.LogEntry {
	key := findKey(c.config.Index.ListDataKeys(), frame.Entries.Seal.Key)
	if key == nil || !c.holdsFrame(&frame.Header) {
		return nil
	}
	entries, err := frame.Entries.Open(key)
	if err != nil {
		return nil
	}
	return entries
}

// addBaseChanges ignores consecutive entries that do not continue the described ones.
func (c *Core) addBaseChanges(entries []model.LogEntry) {
	describedIndex := c.getDescribedIndex()
	if len(entries) == 0 || entries[0].ID.Index-1 > describedIndex ||
		entries[len(entries)-1].ID.Index <= describedIndex {
		return
	}
	base := c.baseChanges.Load()
	if base == nil || base.lastIndex.Load() < describedIndex {
		base = &baseChanges{}
		base.table.RecordGlobalChange(describedIndex)
	}
	for _, entry := range entries {
		if entry.ID.Index > describedIndex && len(entry.Proposal) > 0 {
			proposal := model.Proposal{Index: model.LogIndex(entry.ID.Index), Data: entry.Proposal}
			base.table.RecordEffects(entry.ID.Index, c.config.Index.ListEffects(proposal))
		}
	}
	base.lastIndex.Store(entries[len(entries)-1].ID.Index)
	c.baseChanges.Store(base)
}
