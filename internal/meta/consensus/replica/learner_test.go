package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeadLearnerDoesNotBlockReplacementOfCorruptIndex(t *testing.T) {
	c := newCluster(t, 1, 3)
	corrupt, learner := c.listFollowers()[0], c.addEmptyNode()
	report := learner.core.GetReport()
	c.crash(learner)
	require.NoError(t, c.addMember(report))
	corrupt.core.ReportCorruption()
	c.waitUntil("the index is replaced", func() bool { return !corrupt.core.GetStatus().IsCorrupt })
}

func TestLowDiskOfLearnerStopsNoUpload(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, learner := c.waitForLeader(), c.addEmptyNode()
	learner.isIsolated = true
	require.NoError(t, c.addMember(learner.core.GetReport()))
	report := leader.core.GetReport()
	report.ID, report.IsLeader, report.IsDiskLow = learner.core.GetReport().ID, false, true
	leader.core.HandleProbe(report)
	require.Empty(t, leader.core.GetStatus().LowDiskMember)
}
