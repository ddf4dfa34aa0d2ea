package simulation

import (
	"log/slog"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/consensus/replica"
)

const abstractAddress = "meta"

// noChanges stays empty, because an abstract group serves no read.
var noChanges = new(quorumread.ChangeTable)

// abstractEntry is a committed entry, and the state after it.
type abstractEntry struct {
	id         model.EntryID
	parent     *abstractEntry
	history    model.History
	logNodes   indexcmd.LogNodes
	placements indexcmd.RecentPlacements
}

// addEntry changes the log nodes unless next is nil.
func (p *logProtocol) addEntry(parent *abstractEntry, term uint64, next *indexcmd.SetLogNodes) *abstractEntry {
	id := model.EntryID{Term: term, Index: parent.id.Index + 1}
	entry := &abstractEntry{id: id, parent: parent, history: parent.history.Append(id), logNodes: parent.logNodes}
	if next != nil {
		entry.logNodes = parent.logNodes.BuildSuccessor(next, model.LogIndex(id.Index))
	}
	entry.placements = parent.placements.RecordEntry(model.LogIndex(id.Index), p.placementMap, &entry.logNodes)
	p.entries = append(p.entries, entry)
	return entry
}

func (e *abstractEntry) hasAncestor(ancestor *abstractEntry) bool {
	return e.history.Contains(ancestor.id)
}

// abstractGroup is a sole voter that commits each entry at once. It implements commit.Member, Storage and Index.
type abstractGroup struct {
	*logProtocol
	core      *commit.Core
	id        uint64
	last      *abstractEntry
	isStopped bool
}

func newAbstractGroup(p *logProtocol, last *abstractEntry) *abstractGroup {
	g := &abstractGroup{logProtocol: p, id: p.random.Uint64() | 1, last: last}
	g.core = commit.New(commit.Config{
		Address: abstractAddress, Member: g, Storage: g, Index: g, ReadClock: p.readTrueTime, Random: p.random,
		Logger: slog.New(slog.DiscardHandler),
		Network: func(call commit.Call) {
			p.observeCall(call)
			p.calls = append(p.calls, call)
		},
	})
	g.extendLog(false, true)
	return g
}

// extendLog commits an entry, and waits for it as a client's commit does. Like the controller, it changes the log
// nodes only once their last change is stored.
func (g *abstractGroup) extendLog(changesNodes, isElection bool) {
	if g.isStopped {
		return
	}
	term := g.last.id.Term
	var next *indexcmd.SetLogNodes
	if isElection {
		term += 1 + uint64(g.random.Uint32())
	} else if isUnstored := g.core.GetStoredIndex() < g.last.logNodes.ChangedAt; changesNodes &&
		(!isUnstored || len(g.last.logNodes.Intermediate) == 0) {
		next = &indexcmd.SetLogNodes{Nodes: g.drawNodeSet(), KeepsEarlierSets: isUnstored}
		g.result.SetChangeCount++
	}
	entry := g.addEntry(g.last, term, next)
	g.last = entry
	g.core.Tick()
	g.core.AwaitStored(model.LogIndex(entry.id.Index), time.Hour, func(err error) {
		if err == nil {
			g.observeAcknowledgement(entry)
		}
	})
}

func (g *abstractGroup) GetStatus() replica.GroupStatus {
	addresses := []string{abstractAddress}
	return replica.GroupStatus{Members: addresses, Voters: addresses, Status: replica.Status{
		IsInitialized: true, IsLeader: !g.isStopped, IsFenced: g.isStopped, HasElectedLeader: true, QuorumReadID: 1,
		Leader: abstractAddress, Term: g.last.id.Term,
		Witness: model.Witness{Group: g.id, Term: g.last.id.Term, Index: model.LogIndex(g.last.id.Index)},
	}}
}

func (g *abstractGroup) Fence(model.Fence) {
	g.isStopped = true
	g.result.FenceCount++
}

func (*abstractGroup) GetCreatedGroup() uint64          { return 0 }
func (*abstractGroup) CheckWitness(model.Witness) error { return nil }
func (*abstractGroup) Read(done func(error))            { done(nil) }
func (*abstractGroup) SetTrust(uint64, replica.Trust)   {}

func (*abstractGroup) ProposeInOrder(func(uint64, time.Time) []byte, replica.ProposalCallback) {
	reportViolation("the commit core proposed an entry of its own")
}

func (g *abstractGroup) GetHistory() model.History         { return g.last.history }
func (*abstractGroup) GetChanges() *quorumread.ChangeTable { return noChanges }

// ReadEntries often ends early, as it does at its limit of bytes.
func (g *abstractGroup) ReadEntries(after, through, _ uint64) (entries []model.LogEntry, _ error) {
	through = min(through, after+1+g.random.Uint64N(6))
	for entry := g.last; entry.id.Index > after; entry = entry.parent {
		if entry.id.Index <= through {
			entries = append(entries, model.LogEntry{ID: entry.id})
		}
	}
	slices.Reverse(entries)
	return entries, nil
}

func (g *abstractGroup) GetState() indexquery.State {
	return indexquery.State{
		Cluster: clusterID, Format: model.NewestFormat, Index: model.LogIndex(g.last.id.Index), SealingKey: dataKey.ID,
	}
}

func (g *abstractGroup) GetLogNodes() (*indexcmd.LogNodes, model.LogIndex) {
	return &g.last.logNodes, model.LogIndex(g.last.id.Index)
}

func (g *abstractGroup) ListRecentPlacements() indexcmd.RecentPlacements { return g.last.placements }

func (g *abstractGroup) GetMap() *ring.Map           { return g.placementMap }
func (*abstractGroup) GetSettings() model.Settings   { return model.Settings{} }
func (*abstractGroup) ListDataKeys() []model.DataKey { return []model.DataKey{dataKey} }

func (*abstractGroup) ListEffects(model.Proposal) []indexcmd.Effect { return nil }

func (*abstractGroup) GetNewestSegment(model.LogIndex) (none recoverylog.SegmentRef) { return none }
