package commit

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
	"photostore/test/knownbug"
)

// truncatedStorage is the log of a member that has just installed a snapshot.
type truncatedStorage struct {
	Storage
	snapshotIndex uint64
}

func (s truncatedStorage) ReadEntries(after, through, maxBytes uint64) ([]model.LogEntry, error) {
	if after < s.snapshotIndex {
		return nil, replica.ErrTruncated
	}
	return s.Storage.ReadEntries(after, through, maxBytes)
}

// startLeaderWithoutEntries elects the second member, which lacks an entry that no log node has, as do the members
// with the indexes in lacking. The third member does not answer for entries.
func startLeaderWithoutEntries(t *testing.T, lacking ...int) (*world, *group) {
	w, g := startServingGroup(t, 3)
	w.setTailsDown(true, 0, 1, 2)
	g.getLeader().appendEntry("unstored", nil)
	w.run(time.Second, g)
	for _, index := range append(lacking, 1) {
		config := &g.members[index].core.config
		config.Storage = truncatedStorage{config.Storage, uint64(len(g.log))}
	}
	g.members[2].withholdsEntries = true
	g.elect(g.members[1])
	w.setTailsDown(false, 0, 1, 2)
	w.run(time.Second, g)
	return w, g
}

func TestLeaderFetchesTheEntriesThatItLacks(t *testing.T) {
	w, g := startLeaderWithoutEntries(t)
	w.requireCommit(g, "second")
	w.requireCompleteLog(g, 1)
}

func TestLeaderWaitsForASilentMemberThatMayHoldItsMissingEntries(t *testing.T) {
	w, g := startLeaderWithoutEntries(t, 0)
	w.run(time.Minute, g)
	require.ErrorContains(t, *g.getLeader().commit("refused"), "silent ("+g.members[2].address+")")
	require.NoError(t, *g.getLeader().lookUp("first"))

	g.members[2].withholdsEntries = false
	w.run(time.Second, g)
	w.requireCommit(g, "second")
	w.requireCompleteLog(g, 1)
}

func TestLeaderTransfersLeadershipToAMemberThatCannotSendEntries(t *testing.T) {
	w, g := startLeaderWithoutEntries(t, 0)
	config, oldMember := &g.getLeader().core.config, g.members[2]
	network := config.Network
	config.Network = func(call Call) {
		if _, isFetch := call.Request.(*wire.ReadEntriesRequest); isFetch && call.Address == oldMember.address {
			done := call.Done
			call.Done = func(any, error) { done(nil, errors.New("the node does not serve the method")) }
		}
		network(call)
	}
	var targets []string
	config.TransferLeadership = func(address string) { targets = append(targets, address) }
	w.run(silenceTimeout, g)
	require.Equal(t, []string{oldMember.address}, targets)

	g.elect(oldMember)
	w.run(time.Second, g)
	w.requireCommit(g, "second")
	w.requireCompleteLog(g, 1)
}

func TestLeaderSkipsTheEntriesThatEveryMemberLacks(t *testing.T) {
	w, g := startLeaderWithoutEntries(t, 0, 2)
	g.members[2].withholdsEntries = false
	w.run(time.Second, g)
	w.requireCommit(g, "second")
}

func TestKnownBugReplacementOfEveryMemberLeavesAGap(t *testing.T) {
	w, g := startLeaderWithoutEntries(t, 0, 2)
	g.members[2].withholdsEntries = false
	w.run(time.Second, g)
	unstoredIndex := g.members[1].core.config.Storage.(truncatedStorage).snapshotIndex
	hasEntry := func(frame recoverylog.Frame) bool {
		return frame.Header.Previous.Index < unstoredIndex && unstoredIndex <= frame.Header.Last.Index
	}
	var violation error
	if g.getLeader().core.GetStoredIndex() > model.LogIndex(unstoredIndex) &&
		!slices.ContainsFunc(w.tails[0].frames, hasEntry) {
		violation = fmt.Errorf("no frame has entry %d", unstoredIndex)
	}
	knownbug.ExpectFailure(t, violation)
}

// The snapshot does not say which keys its unstored entries have changed.
func TestKnownBugSilentMemberWithUnstoredEntriesBlocksReads(t *testing.T) {
	w, g := startLeaderWithoutEntries(t, 0)
	leader := g.getLeader()
	leader.changes.RecordGlobalChange(leader.core.config.Storage.(truncatedStorage).snapshotIndex)
	w.run(time.Minute, g)
	knownbug.ExpectFailure(t, *leader.lookUp("first"))
}
