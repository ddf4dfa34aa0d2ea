package replica_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/replica"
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

func TestOfferAfterInstallStartsNoSecondTransfer(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, learner := c.waitForLeader(), c.addEmptyNode()
	report := learner.core.GetReport()
	c.submit(leader, func(done replica.ProposalCallback) { leader.core.AddMember(report, done) })
	// The leader commits more before the acknowledgement of the install reaches it.
	learner.isDiskStalled = true
	c.waitUntil("the install is issued", func() bool {
		isInstalling := slices.ContainsFunc(learner.appends,
			func(task replica.AppendTask) bool { return task.Install != nil })
		learner.isIsolated = isInstalling
		c.executeAppends(learner)
		return isInstalling
	})
	learner.isDiskStalled = false
	c.commit(3)
	learner.isIsolated = false
	c.requireConverged()
	require.Equal(t, 1, learner.core.GetStatus().InstallCount)
}

func TestLearnerWithSlowDiskIsPromotedUnderSteadyWrites(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, learner := c.waitForLeader(), c.addEmptyNode()
	learner.isDiskStalled = true
	require.NoError(t, c.addMember(learner.core.GetReport()))
	// Each write of the learner's log takes four ticks.
	var writing []replica.AppendTask
	c.waitUntil("the learner votes", func() bool {
		c.startProposal(leader)
		if c.tickCount%4 == 0 {
			next := learner.appends
			learner.appends = writing
			c.executeAppends(learner)
			writing, learner.appends = append(next, learner.appends...), nil
		}
		return leader.core.GetStatus().LearnerCount == 0
	})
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
