package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// Members on old disks elect nobody once a client has shown them a later entry, so no leader ever fences them.
func TestGroupWorksOnlyIfOneLogReachesTheKnownCommit(t *testing.T) {
	members := []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	var reports []wire.MemberReport
	for _, member := range members {
		reports = append(reports, wire.MemberReport{
			Group: 1, ID: member.ID, Members: members, LastEntry: model.EntryID{Term: 1, Index: 5 + member.ID},
			KnownCommittedEntry: model.EntryID{Term: 1, Index: 10},
		})
	}
	require.Nil(t, FindWorkingGroup(reports))
	require.NoError(t, checkFormerReports(reports, nil, len(members)))
	require.ErrorContains(t, checkFormerReports(reports[:2], []string{"meta-3:9000"}, len(members)), "do not answer")
	reports[1].LastEntry.Index = 10
	require.NotNil(t, FindWorkingGroup(reports))
	require.ErrorContains(t, checkFormerReports(reports, nil, len(members)), "still form a majority")
}

func TestMembersOnDifferentBranchesFormNoMajority(t *testing.T) {
	members := []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	buildReport := func(id, term, lastIndex uint64) wire.MemberReport {
		history := model.History{
			TermStarts: []model.EntryID{{Term: 1, Index: 1}, {Term: term, Index: 10}}, LastIndex: lastIndex,
		}
		return wire.MemberReport{
			Group: 1, ID: id, Members: members, History: history, LastEntry: history.GetLastEntry(),
		}
	}
	reports := []wire.MemberReport{buildReport(1, 5, 12), buildReport(2, 7, 20), {}}
	require.Nil(t, FindWorkingGroup(reports))
	require.NoError(t, checkFormerReports(reports, nil, len(members)))
	reports[2] = buildReport(3, 5, 11)
	require.EqualValues(t, 1, FindWorkingGroup(reports).ID)
}

// A power loss returns a member to an earlier member list, until it has applied its log again.
func TestVotersOfTheCandidateCountBeforeTheyApplyTheirPromotion(t *testing.T) {
	voters := []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	learners := []model.Member{{ID: 1}, {ID: 2, IsLearner: true}, {ID: 3, IsLearner: true}}
	reports := []wire.MemberReport{
		{Group: 1, ID: 1, Members: voters}, {Group: 1, ID: 2, Members: learners}, {Group: 1, ID: 3, Members: learners},
	}
	require.NotNil(t, FindWorkingGroup(reports))
	reports[1].ID, reports[2].ID = 4, 5
	require.Nil(t, FindWorkingGroup(reports))
}

func TestFormerMembersOfDifferentGroupsFormNoMajority(t *testing.T) {
	members := []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	reports := []wire.MemberReport{{Group: 1, ID: 1, Members: members}, {Group: 2, ID: 2, Members: members}, {}}
	require.NoError(t, checkFormerReports(reports, nil, len(members)))
	require.ErrorContains(t, checkFormerReports(reports[:2], []string{"silent"}, len(members)), "do not answer")
	reports[1].Group = 1
	require.ErrorContains(t, checkFormerReports(reports, nil, len(members)), "still form a majority")
}

// The group has grown to four voters since the last frame, which lists three members.
func TestHalfOfTheVotersAreNoMajorityForARestore(t *testing.T) {
	const frameMemberCount = 3
	voters := []model.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	reports := []wire.MemberReport{
		{Group: 1, ID: 1, Address: "meta-1:9000", Members: voters},
		{Group: 1, ID: 2, Address: "meta-2:9000", Members: voters},
		{Address: "meta-3:9000"},
	}
	require.Nil(t, FindWorkingGroup(reports))
	require.NoError(t, checkFormerReports(reports, nil, frameMemberCount))
}

// The voter with the longer log has removed the other, which was rolled back to before that.
func TestVoterWithALongerLogCountsForNoCandidate(t *testing.T) {
	voters := []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	reports := []wire.MemberReport{
		{Group: 1, ID: 1, Members: []model.Member{{ID: 1}, {ID: 3}}, LastEntry: model.EntryID{Term: 1, Index: 56}},
		{Group: 1, ID: 2, Members: voters, LastEntry: model.EntryID{Term: 1, Index: 51}},
	}
	require.Nil(t, FindWorkingGroup(reports))
	require.NoError(t, checkFormerReports(reports, nil, len(voters)))
}

func checkReportsByAddress(end *recoverylog.FrameHeader, reports map[string]*wire.MemberReport) error {
	return CheckFormerGroup(end, func(address string) (*wire.MemberReport, bool) { return reports[address], false })
}

// The two silent members are a majority of the three voters, although they are only half of the members.
func TestLearnerDoesNotHideASilentMajorityFromARestore(t *testing.T) {
	end := &recoverylog.FrameHeader{Members: []string{"a", "b", "c", "d"}, Learners: []string{"d"}}
	require.ErrorContains(t, checkReportsByAddress(end, map[string]*wire.MemberReport{"c": {}, "d": {}}),
		"at a, b do not answer")
	require.NoError(t, checkReportsByAddress(end, map[string]*wire.MemberReport{"b": {}, "c": {}}))
}

func TestVoterThatHasJoinedAfterTheLastFrameCountsForARestore(t *testing.T) {
	end := &recoverylog.FrameHeader{Members: []string{"a", "b", "c"}, Last: model.EntryID{Term: 1, Index: 5}}
	voters := []model.Member{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c"}, {ID: 4, Address: "d"}}
	buildReport := func(id uint64) *wire.MemberReport {
		return &wire.MemberReport{Group: 1, ID: id, Members: voters, MembershipIndex: 7}
	}
	reports := map[string]*wire.MemberReport{"a": buildReport(1), "b": buildReport(2), "c": {}}
	require.ErrorContains(t, checkReportsByAddress(end, reports), "at d do not answer")
	reports["d"] = buildReport(4)
	require.ErrorContains(t, checkReportsByAddress(end, reports), "still form a majority")
	reports["d"] = &wire.MemberReport{}
	require.NoError(t, checkReportsByAddress(end, reports))
}
