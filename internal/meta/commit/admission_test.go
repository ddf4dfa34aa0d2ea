package commit

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const testTailBytes, testBatchBytes = 100_000, 2_000

var testBatch = strings.Repeat("k", testBatchBytes)

func startGroupWithTails(t *testing.T, sizesBytes ...int64) (*world, *group) {
	w, g := startServingGroup(t, len(sizesBytes))
	for index, tail := range w.tails {
		tail.sizeBytes = sizesBytes[index]
	}
	w.run(time.Second, g)
	return w, g
}

// fillLog commits until a batch waits, and returns where its outcome will be.
func (w *world) fillLog(g *group) (outcome *error) {
	for range 10 * testTailBytes / testBatchBytes {
		outcome = g.getLeader().commit(testBatch)
		if w.run(probeInterval, g); *outcome != nil {
			require.ErrorIs(w.t, *outcome, errUnreachable)
			return outcome
		}
	}
	require.FailNow(w.t, "no commit has waited")
	return nil
}

func TestCommitWithRoomIsProposedAtOnce(t *testing.T) {
	_, g := startGroupWithTails(t, testTailBytes, testTailBytes, testTailBytes)
	entryCount := len(g.log)
	for range 10 {
		g.getLeader().commit(testBatch)
	}
	require.Len(t, g.log, entryCount+10)
}

func TestBurstOfCommitsWaitsForASegmentInOrder(t *testing.T) {
	w, g := startGroupWithTails(t, testTailBytes, testTailBytes, testTailBytes)
	var outcomes []*error
	for range testTailBytes / testBatchBytes {
		outcomes = append(outcomes, g.getLeader().commit(testBatch))
	}
	small := g.getLeader().commit("small")
	w.run(admissionTimeout/2, g)
	require.ErrorIs(t, *small, errUnreachable)
	require.Equal(t, 1, g.segmentRequestCount)
	require.True(t, g.getLeader().core.GetTailUsage().NeedsSegmentAfter(0))
	for _, tail := range w.tails {
		require.LessOrEqual(t, tail.countUsedBytes(), int64(testTailBytes*clientShare))
	}

	g.segmentEnd = uint64(len(g.log))
	w.run(0, g)
	for _, outcome := range append(outcomes, small) {
		require.NoError(t, *outcome)
	}
	require.Equal(t, "small", g.log[len(g.log)-1].key)
	require.Zero(t, g.getLeader().core.admission.pendingBytes.Load())
}

func TestFullLogRefusesClientsAndTakesElectionsAndOperators(t *testing.T) {
	w, g := startGroupWithTails(t, testTailBytes, testTailBytes, testTailBytes)
	outcome, entryCount := w.fillLog(g), len(g.log)
	w.run(admissionTimeout, g)
	require.ErrorIs(t, *outcome, errLogFull)
	require.Len(t, g.log, entryCount)

	outcome = g.getLeader().commit(testBatch)
	g.elect(g.members[1])
	w.run(time.Second, g)
	require.ErrorIs(t, *outcome, errNotLeader)
	outcome = g.getLeader().commit(testBatch)
	command := g.getLeader().sendCommit(&wire.CommitRequest{Batch: []byte(testBatch), Operator: "root"})
	w.run(admissionTimeout, g)
	require.ErrorIs(t, *outcome, errLogFull)
	require.NoError(t, *command)

	leader := g.getLeader()
	for leader.core.AdmitMaintenance() {
		leader.core.Commit(&wire.CommitRequest{Batch: []byte(testBatch), IsInternal: true},
			func(_ *wire.CommitResponse, err error) { require.NoError(t, err) })
		w.run(probeInterval, g)
	}
	require.InDelta(t, testTailBytes*maintenanceShare, w.tails[0].countUsedBytes(), 2*testBatchBytes)
}

func TestFullLogTakesTheReportsOfDataNodes(t *testing.T) {
	w, g := startGroupWithTails(t, testTailBytes, testTailBytes, testTailBytes)
	w.fillLog(g)
	sendCommand := func(command indexcmd.Command) *error {
		batch := codec.Marshal(indexcmd.Batch{Commands: []indexcmd.Command{command}})
		return g.getLeader().sendCommit(&wire.CommitRequest{Batch: batch})
	}
	reports := []*error{
		sendCommand(indexcmd.Command{MapChange: &ring.Change{Confirm: &ring.Confirm{Node: 1}}}),
		sendCommand(indexcmd.Command{MapChange: &ring.Change{Loss: &ring.Loss{Node: 1}}}),
		sendCommand(indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{}}),
	}
	stripe := sendCommand(indexcmd.Command{AddStripe: &indexcmd.AddStripe{}})
	w.run(admissionTimeout/2, g)
	for index, outcome := range reports {
		require.NoError(t, *outcome, "report %d", index)
	}
	require.ErrorIs(t, *stripe, errUnreachable)
}

func TestSmallestTailLimitsTheCommitsOnlyWhileItsNodeIsUp(t *testing.T) {
	w, g := startGroupWithTails(t, testTailBytes/4, testTailBytes, testTailBytes, testTailBytes)
	outcome := w.fillLog(g)
	require.Less(t, w.tails[0].countUsedBytes(), w.tails[0].sizeBytes)
	w.tails[0].isDown = true
	w.run(2*probeInterval, g)
	require.NoError(t, *outcome)
}

func TestTailOnAFullDiskLimitsTheCommitsOnlyIfTheQuorumNeedsIt(t *testing.T) {
	w, g := startGroupWithTails(t, testTailBytes/4, testTailBytes, testTailBytes, testTailBytes)
	w.tails[0].isDiskFull = true
	w.fillLog(g)
	require.Greater(t, w.tails[1].countUsedBytes(), int64(testTailBytes/2))

	w, g = startGroupWithTails(t, testTailBytes/4, testTailBytes, testTailBytes, testTailBytes)
	w.tails[0].isDiskFull, w.tails[1].isDown = true, true
	w.run(time.Second, g)
	large := g.getLeader().commit(strings.Repeat("k", testTailBytes/4))
	w.run(admissionTimeout, g)
	require.ErrorIs(t, *large, errLogFull)
	w.requireCommit(g, "small")
}

func TestBatchLargerThanTheTailFilesPassesAlone(t *testing.T) {
	w, g := startGroupWithTails(t, testTailBytes, testTailBytes, testTailBytes)
	first, second := g.getLeader().commit(strings.Repeat("k", testTailBytes)), g.getLeader().commit(testBatch)
	w.run(probeInterval, g)
	require.NoError(t, *first)
	require.ErrorIs(t, *second, errUnreachable)
	g.segmentEnd = uint64(len(g.log))
	w.run(0, g)
	require.NoError(t, *second)
}
