package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/consensus"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/logclient"
)

// searchTimeout is shorter than in production, so that a run repeats more restores.
const searchTimeout = 3 * time.Second

var errGroupWorks = errors.New("the members hold a majority of a group that is not fenced")

// restoreIndex takes the steps of consensus.Node.Restore and of package restore, on the first of the members. Every
// decision is the production code's. A fault can end it between any two calls.
func (m *metaProcess) restoreIndex(members []*metaNode) error {
	if _, err := m.collectRestoreTargets(members); err != nil {
		return err
	}
	newest, err := m.findNewestFrame()
	if err != nil {
		return err
	}
	search := commit.NewSearch(commit.SearchConfig{
		ListLaterSets: logclient.Finder{Newest: newest}.ListLaterSets,
		Cluster:       clusterID, Network: m.startLogCall, ReadClock: m.readMonotonicClock, Random: m.random,
		ListAddresses: m.listDataAddresses, ListKeys: func() []model.DataKey { return []model.DataKey{dataKey} },
	})
	if err := m.advanceSearch(search, commit.PhaseFound); err != nil {
		return err
	}
	if err := m.checkFormerMembers(search.GetEnd()); err != nil {
		return err
	}
	storedBefore := m.oracle.stored
	// Without a write quorum, the restored group stores the end of the log.
	if err := m.advanceSearch(search, commit.PhaseDone); err != nil && search.GetPhase() != commit.PhaseStoring {
		return err
	}
	end := search.GetEnd()
	m.oracle.checkEndOfLog(end.Last, storedBefore)
	m.drawInterruption()
	restored, err := m.stageIndex(end)
	if err != nil {
		return err
	}
	m.drawInterruption()
	if err := m.discardStates(members); err != nil {
		return err
	}
	m.drawInterruption()
	reports, err := m.collectReports(members)
	for _, report := range reports {
		err = errors.Join(err, replica.CheckEmpty(report))
	}
	if err != nil {
		return err
	}
	record, err := m.core.BeginContinuation(reports[1:], restored)
	if err == nil {
		requireSuccess(m.storage.ContinueLineage(record), "store the restored index")
		m.completeBootstrap(record)
		m.countPath(pathRestored)
	}
	return err
}

// findNewestFrame asks every data node, and fails if too many are silent. The oracle's map replaces the rebuilt one.
func (m *metaProcess) findNewestFrame() (newest *recoverylog.FrameHeader, _ error) {
	hasAnswered, pendingCount := map[model.DiskID]bool{}, len(m.dataNodes)
	for _, node := range m.dataNodes {
		request := &wire.SealTailRequest{Cluster: clusterID}
		m.startLogCall(commit.Call{Address: node.name, Request: request, Done: func(response any, err error) {
			if pendingCount--; err != nil || node.running == nil {
				return
			}
			hasAnswered[node.running.registration.Disk] = true
			if frame := response.(*wire.TailState).Newest; frame.Outranks(newest) {
				newest = frame
			}
		}})
	}
	for deadline := m.now + probeTimeout; pendingCount > 0 && m.now < deadline; {
		m.sleep(commit.TickInterval)
	}
	names := logchain.ListDoubtfulNodes(m.oracle.reference.GetMap(),
		func(id model.DiskID) bool { return hasAnswered[id] })
	if names != nil {
		return nil, fmt.Errorf("the log may end later on %v", names)
	}
	return newest, nil
}

// drawInterruption lets time pass, and may cut the power.
func (m *metaProcess) drawInterruption() {
	if m.drawPowerCut(m.interruptionRate / 2); m.isPowerCut {
		m.countPath(pathRestoreInterrupted)
	}
	m.sleep(m.drawDuration(0, 100*time.Millisecond))
}

func (s *simulation) listDataAddresses() (addresses []string) {
	for _, node := range s.dataNodes {
		addresses = append(addresses, node.name)
	}
	return addresses
}

func (m *metaProcess) requestReport(node *metaNode, own wire.MemberReport) (wire.MemberReport, error) {
	return callHost(m.process, node.host, probeTimeout,
		func(respond func(wire.MemberReport, error)) { respond(node.running.core.HandleProbe(own), nil) })
}

func (m *metaProcess) collectReports(members []*metaNode) (reports []wire.MemberReport, _ error) {
	for _, node := range members {
		report, err := m.requestReport(node, m.core.GetReport())
		if err != nil {
			return nil, fmt.Errorf("probe %s: %w", node.name, err)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func (m *metaProcess) collectRestoreTargets(members []*metaNode) ([]wire.MemberReport, error) {
	reports, err := m.collectReports(members)
	if err == nil && consensus.FindWorkingGroup(reports) != nil {
		err = errGroupWorks
	}
	return reports, err
}

func (m *metaProcess) advanceSearch(search *commit.Search, finalPhase commit.Phase) error {
	for deadline := m.now + searchTimeout; search.GetPhase() != finalPhase; m.sleep(commit.TickInterval) {
		if m.now > deadline {
			return fmt.Errorf("the log nodes %v are silent", search.ListSilentNodes())
		} else if search.GetPhase() == commit.PhaseFound {
			search.Seal()
		}
		search.Advance()
	}
	return nil
}

// checkFormerMembers gives the operator's word only for the members that really stay stopped.
func (m *metaProcess) checkFormerMembers(end *recoverylog.FrameHeader) error {
	return consensus.CheckFormerGroup(end, func(address string) (*wire.MemberReport, bool) {
		node := m.findMetaNode(address)
		if report, err := m.requestReport(node, wire.MemberReport{}); err == nil {
			return &report, false
		}
		return nil, node.isKeptStopped
	})
}

// stageIndex replays the log after the checkpoint to which end leads, and writes the result to the staged directory.
func (m *metaProcess) stageIndex(end *recoverylog.FrameHeader) (restored replica.Record, _ error) {
	var checkpoint recoverylog.CheckpointRef
	var entries []model.LogEntry
	err := m.readRecoveryLog(func(ctx context.Context, reader *logchain.Reader) error {
		newest, err := reader.OpenSegment(ctx, end.NewestSegment)
		if checkpoint = newest.Checkpoint; err == nil {
			entries, err = readEntries(ctx, reader, checkpoint.Applied, end)
		}
		return err
	})
	if err != nil {
		return restored, err
	}
	if m.countCopies(checkpoint.Manifest.Blobs[0].ID, false) == 0 {
		return restored, fmt.Errorf("no disk has the checkpoint at entry %d", checkpoint.Applied.Index)
	}
	if checkpoint.Applied.Index < end.NewestSegment.Last.Index {
		m.countPath(pathSegmentReplayed)
	}
	files := vfs.NewMem()
	rebuilt, err := index.Open(index.Config{Directory: "index", FS: files, CacheBytes: indexCacheBytes})
	requireSuccess(err, "open an empty index")
	_, err = vfs.Clone(m.checkpoints[checkpoint.ID].files, files, checkpointDirectory, "staged")
	requireSuccess(err, "download the checkpoint")
	requireSuccess(rebuilt.Install("staged"), "install the checkpoint")
	for group := range slices.Chunk(entries, 1+m.random.IntN(100)) {
		requireSuccess(replica.ReplayEntries(rebuilt, group), "replay the recovery log")
	}
	_, err = rebuilt.Checkpoint(checkpointDirectory)
	requireSuccess(err, "copy the rebuilt index")
	restored, err = replica.DecodeRecord(rebuilt.GetPosition())
	requireSuccess(err, "decode the rebuilt record")
	m.stageFiles(files)
	m.oracle.checkRebuiltIndex(rebuilt, end.Last)
	return restored, rebuilt.Close()
}

// discardStates empties the members that hold a state first, since they would contact the others again.
func (m *metaProcess) discardStates(members []*metaNode) error {
	reports, err := m.collectRestoreTargets(members)
	if err != nil {
		return err
	}
	stateful := slices.DeleteFunc(slices.Clone(reports),
		func(report wire.MemberReport) bool { return report.Group == 0 })
	for _, report := range slices.Concat(stateful, reports) {
		node := m.findMetaNode(report.Address)
		if _, err := callHostOnce(m.process, node.host, probeTimeout, node.handleDiscard); err != nil {
			return fmt.Errorf("discard the state of %s: %w", node.name, err)
		}
	}
	return nil
}

func (node *metaNode) handleDiscard(respond func(struct{}, error)) {
	m := node.running
	m.diskStalledUntil, node.discardDelay = max(m.diskStalledUntil, m.now+node.discardDelay), 0
	err := m.core.DiscardState()
	m.startTask(func() {
		for err == nil && replica.CheckEmpty(m.core.GetReport()) != nil {
			m.sleep(retryDelay)
		}
		respond(struct{}{}, err)
	})
}

// checkEndOfLog requires that a restore keeps every entry that was stored before its seal.
func (o *oracle) checkEndOfLog(end model.EntryID, storedBefore *logEntry) {
	if o.findAncestor(end, storedBefore.id.Index) != storedBefore {
		reportViolation("P1: a restore ends at entry %+v, and lacks the stored entry %+v", end, storedBefore.id)
	}
	for id, entry := range o.entries {
		if !entry.isFinal && id.Index > end.Index && o.findAncestor(id, end.Index).id == end {
			o.countPath(pathEntryTakenBack)
			return
		}
	}
}

// checkRebuiltIndex compares every row with the reference, which has applied the entries of the lost group.
func (o *oracle) checkRebuiltIndex(rebuilt *index.Index, end model.EntryID) {
	if o.final.id != end {
		return // The end is not stored yet, or another group has continued the log.
	}
	_, err := o.reference.Apply(nil, model.AppliedPosition{Index: model.LogIndex(end.Index)})
	expected, expectedErr := o.reference.ComputeRowChecksum(context.Background())
	actual, actualErr := rebuilt.ComputeRowChecksum(context.Background())
	requireSuccess(errors.Join(err, expectedErr, actualErr), "compute the checksums of the rows")
	if o.countPath(pathRestoreCompared); actual != expected {
		reportViolation("P1: the index that was restored at entry %+v has checksum %x; expected %x",
			end, actual, expected)
	}
}
