package fsck

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// counts are a report's objects, dangling, under-replicated, orphans, corrupt and pending.
type counts struct{ objects, dangling, underReplicated, orphans, corrupt, pending int64 }

func requireCounts(t *testing.T, cluster *fakeCluster, maxFindings int, expected counts) *Report {
	t.Helper()
	r, err := Run(t.Context(), cluster, Options{MaxFindings: maxFindings})
	require.NoError(t, err)
	require.Equal(t, expected, counts{r.Objects, r.Dangling, r.UnderReplicated, r.Orphans, r.Corrupt, r.Pending})
	require.Equal(t, expected.dangling+expected.underReplicated+expected.orphans+expected.corrupt == 0, r.IsClean())
	return r
}

func TestEachFaultIsCountedAndNamed(t *testing.T) {
	c := startFakeCluster(t)
	c.addObject("empty", 0)
	c.addObject("intact", 9)
	lost, reduced, corrupt, misplaced := c.addObject("lost", 2), c.addObject("reduced", 1)[0],
		c.addObject("corrupt", 1)[0], c.addObject("misplaced", 1)[0]
	requireCounts(t, c, 10, counts{objects: 6})

	c.removeCopies(lost[0], 1, 2, 3)
	c.removeCopies(reduced, 2)
	c.copies[3][corrupt] = wire.CopyCorrupt
	c.copies[4][misplaced] = wire.CopyPresent
	orphan := c.addCopies(oldGeneration, 1, 4)
	report := requireCounts(t, c, 10, counts{objects: 6, dangling: 1, underReplicated: 2, orphans: 3, corrupt: 1})
	require.Equal(t, "0000000000000003", report.Findings[1].VersionID)
	var findings []string
	for _, finding := range report.Findings {
		findings = append(findings, fmt.Sprint(finding.Kind, " ", finding.Key, " ", finding.Nodes))
	}
	require.ElementsMatch(t, []string{
		"dangling lost [data-1 data-2 data-3]",
		"under_replicated reduced [data-2]",
		"under_replicated corrupt [data-3]",
		"corrupt corrupt [data-3]",
		"orphan stored-" + misplaced.String() + " [data-4]",
		"orphan stored-" + orphan.String() + " [data-1 data-4]",
	}, findings)

	report = requireCounts(t, c, 1, counts{objects: 6, dangling: 1, underReplicated: 2, orphans: 3, corrupt: 1})
	require.Len(t, report.Findings, 4)
	require.True(t, report.IsTruncated)
}

func TestCopiesWithinTheGracePeriodArePending(t *testing.T) {
	c := startFakeCluster(t)
	c.addCopies(testGeneration, 1, 2)
	c.addCopies(testFloor-1, 1)
	pendingDeletion := c.addCopies(oldGeneration, 1, 2, 3)
	c.rows[pendingDeletion] = true
	c.purged = append(c.purged, c.addCopies(oldGeneration, 1, 2, 3))
	requireCounts(t, c, 10, counts{pending: 9})
}

func TestConcurrentChangesCauseNoFindings(t *testing.T) {
	t.Run("object deleted and collected", func(t *testing.T) {
		c := startFakeCluster(t)
		id := c.addObject("deleted", 1)[0]
		c.beforeCheck = func() {
			c.manifests = nil
			delete(c.rows, id)
			c.removeCopies(id, 1, 2, 3)
		}
		requireCounts(t, c, 10, counts{objects: 1})
	})
	t.Run("partition moved", func(t *testing.T) {
		c := startFakeCluster(t)
		id := c.addObject("moved", 1)[0]
		c.beforeCheck = func() {
			c.copies[4][id] = wire.CopyPresent
			c.setOwners(2, 3, 4)
			c.removeCopies(id, 1)
		}
		requireCounts(t, c, 10, counts{objects: 1})
	})
	t.Run("orphan collected", func(t *testing.T) {
		c := startFakeCluster(t)
		id := c.addCopies(oldGeneration, 1)
		c.beforeCheck = func() { c.removeCopies(id, 1) }
		requireCounts(t, c, 10, counts{pending: 1})
	})
}

func TestAfterRestoreEveryUncommittedBlobIsAnOrphan(t *testing.T) {
	c := startFakeCluster(t)
	c.collectionEnabled, c.lineage = false, 1
	newer, inFlight := c.addCopies(testGeneration+5, 1, 2, 3), c.addCopies(testGeneration, 1, 2, 3)
	c.beforeCheck = func() { c.rows[inFlight] = true }
	report := requireCounts(t, c, 10, counts{orphans: 3, pending: 3})
	require.Equal(t, "stored-"+newer.String(), report.Findings[0].Key)
}

func TestUnreachableNodeMakesAnObjectDanglingOnlyIfItsDiskWasReplaced(t *testing.T) {
	c := startFakeCluster(t)
	c.removeCopies(c.addObject("photo", 1)[0], 1, 2)
	c.nodes[2].Disk, c.nodes[2].Health.IsDown = 99, true
	report := requireCounts(t, c, 10, counts{objects: 1, underReplicated: 1})
	require.Equal(t, map[string]string{"data-3": "another disk"}, report.UnreachableNodes)

	c.nodes[2].State = ring.NodeReplaced
	requireCounts(t, c, 10, counts{objects: 1, dangling: 1})
}

func TestIncompleteIndexGivesNoReport(t *testing.T) {
	c := startFakeCluster(t)
	for index := range 5 {
		c.addObject(fmt.Sprint(index), 1)
	}
	c.failManifests = true
	_, err := Run(t.Context(), c, Options{})
	require.ErrorContains(t, err, "no metadata majority")
}

func TestTurningCollectionOffMakesNoRecentCopyAnOrphan(t *testing.T) {
	c := startFakeCluster(t)
	c.collectionEnabled = false
	c.addCopies(testGeneration, 1, 2)
	c.copies[4][c.addObject("moved", 1)[0]] = wire.CopyPresent
	requireCounts(t, c, 10, counts{objects: 1, pending: 3})
	c.addCopies(oldGeneration, 1)
	requireCounts(t, c, 10, counts{objects: 1, pending: 3, orphans: 1})
}

func TestFormerOwnersCopyIsNoOrphanWhileAnOwnerIsDown(t *testing.T) {
	c := startFakeCluster(t)
	c.copies[4][c.addObject("moved", 1)[0]] = wire.CopyPresent
	requireCounts(t, c, 10, counts{objects: 1, orphans: 1})
	c.nodes[0].Health.IsDown = true
	c.setOwners(1, 2, 3)
	requireCounts(t, c, 10, counts{objects: 1, pending: 1})
}

func TestVersionIsLostOnlyIfNoNodeHasItsBlob(t *testing.T) {
	c := startFakeCluster(t)
	moved, lost := c.addObject("moved", 1)[0], c.addObject("lost", 2)[1]
	c.copies[4][moved] = wire.CopyPresent
	c.removeCopies(moved, 1, 2, 3)
	c.removeCopies(lost, 1, 2, 3)
	var keys []string
	require.NoError(t, WalkLosses(t.Context(), c, func(int64) {}, func(losses Losses) error {
		for _, version := range losses.Versions {
			keys = append(keys, version.Object.Key)
		}
		return nil
	}))
	require.Equal(t, []string{"lost"}, keys)
}

func TestLostUploadThatIsCompletedDuringTheWalkIsFound(t *testing.T) {
	c := startFakeCluster(t)
	c.removeCopies(c.addObject("lost", 1)[0], 1, 2, 3)
	c.manifests, c.completingUploads = nil, c.manifests
	lostCount := 0
	require.NoError(t, WalkLosses(t.Context(), c, func(int64) {}, func(losses Losses) error {
		lostCount += len(losses.Versions) + len(losses.Uploads)
		return nil
	}))
	require.Equal(t, 1, lostCount)
}
