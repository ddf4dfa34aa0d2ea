package simulation

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/logtail"
	"photostore/internal/meta/commit"
)

// A wrong rule of the seal shows only if several epochs, changes of the log nodes and silent nodes meet within a few
// frames. A whole cluster seldom has that. RunLogProtocol therefore runs the production commit core and tail files
// under an abstract Raft: three groups at once, each from a log that some group once had.
//
// All acknowledged entries must lie in one log. The oracle also audits, as for quorum reads: it runs the production
// search against random subsets of the nodes, and each search that ends must find every acknowledged entry.

const (
	protocolStepCount  = 1500
	protocolGroupCount = 3
	protocolAuditCount = 6
)

// ProtocolResult counts what one run of RunLogProtocol has reached.
type ProtocolResult struct {
	EpochCount, AcknowledgedCount, SetChangeCount, FenceCount, AuditCount int
}

type logProtocol struct {
	scheduler
	result       ProtocolResult
	placementMap *ring.Map
	nodes        []recoverylog.Node
	tails        map[string]*logtail.Tail
	isSilent     map[string]bool
	groups       []*abstractGroup
	calls        []commit.Call
	// entries has every entry of any group, oldest first. acknowledged is the last one that a client has seen.
	entries      []*abstractEntry
	acknowledged *abstractEntry
	// epochStarts has the end of the frame with which each epoch began.
	epochStarts map[recoverylog.Epoch]uint64
}

// RunLogProtocol simulates one seed and returns the first violation.
func RunLogProtocol(seed uint64) (result ProtocolResult, err error) {
	p := &logProtocol{
		scheduler: scheduler{random: rand.New(rand.NewPCG(seed, 1))}, tails: map[string]*logtail.Tail{},
		isSilent: map[string]bool{}, epochStarts: map[recoverylog.Epoch]uint64{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d at step %d: %w", seed, p.stepCount, convertPanic(cause).error)
		}
		result = p.result
	}()
	p.addNodes(drawElement(&p.scheduler, 3, 6, 6, 9))
	first := p.addEntry(&abstractEntry{}, 1, &indexcmd.SetLogNodes{Nodes: p.drawNodeSet()})
	p.acknowledged = p.addEntry(first, 1, &indexcmd.SetLogNodes{Nodes: first.logNodes.Current})
	changeRate, electionRate := p.random.Float64(), p.random.Float64()/3
	for ; p.stepCount < protocolStepCount; p.stepCount++ {
		switch draw := p.random.Float64(); {
		case draw < 0.012 || len(p.groups) == 0:
			p.startGroup()
		case draw < 0.025:
			silenceRate := drawElement(&p.scheduler, 0, 0, 0.3, 0.5)
			for _, node := range p.nodes {
				p.isSilent[node.Address] = p.drawChance(silenceRate)
			}
		case draw < 0.1:
			drawElement(&p.scheduler, p.groups...).extendLog(p.drawChance(changeRate), p.drawChance(electionRate))
		case draw < 0.14 || len(p.calls) == 0:
			p.now += p.drawDuration(0, 4*commit.TickInterval)
			for _, group := range p.groups {
				group.core.Tick()
			}
		default:
			p.deliverCall()
		}
	}
	return result, nil
}

// Errorf implements require.TestingT.
func (*logProtocol) Errorf(format string, arguments ...any) { reportViolation(format, arguments...) }

// FailNow implements require.TestingT. Errorf has ended the run before.
func (*logProtocol) FailNow() {}

func (p *logProtocol) addNodes(count int) {
	var registrations []ring.Registration
	for number := range count {
		name, disk := fmt.Sprint("data-", number+1), model.DiskID(number+1)
		p.tails[name] = logtail.Open(logtail.Options{
			FS: vfs.NewMem(), Disk: disk, MaxSizeBytes: logtail.MaxSizeBytes, Logger: slog.New(slog.DiscardHandler),
			DrawID: func() uint64 { return uint64(disk) },
		})
		p.nodes = append(p.nodes, recoverylog.Node{
			Tail: p.tails[name].GetStatus().ID, Disk: disk, Name: name, Address: name, Domain: number % 3,
		})
		registrations = append(registrations,
			ring.Registration{Disk: disk, StartID: 1, Name: name, Address: name, Host: name, Weight: 100})
	}
	p.placementMap = ringtest.NewMap(p, 2, 3, registrations)
}

func (p *logProtocol) drawNodeSet() recoverylog.NodeSet {
	for {
		nodes := slices.DeleteFunc(slices.Clone(p.nodes), func(recoverylog.Node) bool { return p.drawChance(0.45) })
		set := recoverylog.NewNodeSet(nodes, 3)
		if len(nodes) >= 3 && set.IsWriteQuorum(func(recoverylog.Node) bool { return true }) {
			return set
		}
	}
}

// startGroup begins cold, from a recent log or from a prefix of one. It ends the oldest group.
func (p *logProtocol) startGroup() {
	last := drawElement(&p.scheduler, p.entries[max(1, len(p.entries)-8):]...)
	if p.drawChance(0.4) {
		last = p.acknowledged
	}
	for last.id.Index > 2 && p.drawChance(0.3) {
		last = last.parent
	}
	if len(p.groups) == protocolGroupCount {
		p.groups[0].isStopped, p.groups = true, p.groups[1:]
	}
	p.groups = append(p.groups, newAbstractGroup(p, last))
}

// deliverCall serves a random call, and may lose its response. A call to a silent node waits, or fails.
func (p *logProtocol) deliverCall() {
	position := p.random.IntN(len(p.calls))
	call := p.calls[position]
	if p.isSilent[call.Address] && p.drawChance(0.7) {
		return
	}
	p.calls = slices.Delete(p.calls, position, position+1)
	if p.isSilent[call.Address] {
		call.Done(nil, errTimeout)
		return
	}
	response, err := p.serveCall(call)
	if p.drawChance(0.03) {
		response, err = nil, errTimeout
	}
	call.Done(response, err)
	if _, isAppend := call.Request.(*wire.AppendFrameRequest); isAppend {
		p.auditSearches()
	}
}

func (p *logProtocol) serveCall(call commit.Call) (any, error) {
	switch tail := p.tails[call.Address]; request := call.Request.(type) {
	case *wire.AppendFrameRequest:
		return tail.Append(request)
	case *wire.SealTailRequest:
		return tail.Seal(request)
	default:
		return tail.Read(request.(*wire.ReadTailRequest))
	}
}

// observeCall requires that no frame of an epoch ends inside the first one, which a search has stored again.
func (p *logProtocol) observeCall(call commit.Call) {
	request, isAppend := call.Request.(*wire.AppendFrameRequest)
	if !isAppend {
		return
	}
	header := &request.Frame.Header
	if start, isKnown := p.epochStarts[header.Epoch]; !isKnown {
		p.epochStarts[header.Epoch] = header.Last.Index
		p.result.EpochCount++
	} else if header.Previous.Index < start && header.Last.Index != start {
		reportViolation("I8: a frame of entries %d to %d begins before the start of its epoch at %d",
			header.Previous.Index+1, header.Last.Index, start)
	}
}

func (p *logProtocol) observeAcknowledgement(entry *abstractEntry) {
	switch p.result.AcknowledgedCount++; {
	case entry.hasAncestor(p.acknowledged):
		p.acknowledged = entry
		p.auditSearches()
	case !p.acknowledged.hasAncestor(entry):
		reportViolation("P1: the acknowledged entries %+v and %+v are in different logs", p.acknowledged.id, entry.id)
	}
}

// auditSearches changes no tail file. Each search is a possible one, because any node may be silent.
func (p *logProtocol) auditSearches() {
	for range protocolAuditCount {
		own := drawElement(&p.scheduler, p.entries...).logNodes
		var calls []commit.Call
		search := commit.NewSearch(commit.SearchConfig{
			Cluster: clusterID, ReadClock: p.readTrueTime, Random: p.random,
			Network: func(call commit.Call) { calls = append(calls, call) }, ListAddresses: p.listAddresses,
			OwnSets: []recoverylog.NodeSet{own.Former, own.Current},
		})
		search.Advance()
		p.random.Shuffle(len(calls), func(a, b int) { calls[a], calls[b] = calls[b], calls[a] })
		for ; len(calls) > 0 && search.GetPhase() == commit.PhaseReading; calls = calls[1:] {
			calls[0].Done(p.serveCall(calls[0]))
		}
		// Without a frame, the search relies on OwnSets, which are those of a stored entry only in a real group.
		if end := search.GetEnd(); end != nil && search.GetPhase() == commit.PhaseFound {
			p.result.AuditCount++
			p.checkEnd(end.Last)
		}
	}
}

func (p *logProtocol) checkEnd(end model.EntryID) {
	last := p.entries[slices.IndexFunc(p.entries, func(entry *abstractEntry) bool { return entry.id == end })]
	if p.acknowledged.id.Index > 2 && !last.hasAncestor(p.acknowledged) {
		reportViolation("P1: a search can end at entry %+v, and lacks the acknowledged entry %+v",
			end, p.acknowledged.id)
	}
}

func (p *logProtocol) listAddresses() (addresses []string) {
	for _, node := range p.nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
