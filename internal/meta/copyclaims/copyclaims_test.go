package copyclaims

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const retryDelay = time.Hour

// claimFirst returns the first version of a claim among the versions from 1 on, or zero.
func claimFirst(table *Table, request wire.ClaimCopiesRequest, elapsed time.Duration) model.VersionID {
	dueCopies := func(yield func(indexquery.StaleCopy) bool) {
		for version := model.VersionID(1); yield(indexquery.StaleCopy{Version: version}); {
			version++
		}
	}
	if copies := table.Claim(&request, dueCopies, time.Unix(0, 0).Add(elapsed), retryDelay); len(copies) > 0 {
		return copies[0].Version
	}
	return 0
}

func TestClaimIsExclusiveWhileItIsRenewed(t *testing.T) {
	table := NewTable()
	require.EqualValues(t, 1, claimFirst(table, wire.ClaimCopiesRequest{Claimant: 1}, 0))
	require.EqualValues(t, 1+copiesPerClaim, claimFirst(table, wire.ClaimCopiesRequest{Claimant: 2}, 0))
	renewal := wire.ClaimCopiesRequest{Claimant: 1, Renewed: []model.VersionID{1, 2}}
	require.Zero(t, claimFirst(table, renewal, claimTimeout))
	require.EqualValues(t, 3, claimFirst(table, wire.ClaimCopiesRequest{Claimant: 2}, 2*claimTimeout))
	require.EqualValues(t, 1, claimFirst(table, wire.ClaimCopiesRequest{Claimant: 2}, 2*claimTimeout+1))
}

func TestFailedCopyWaitsWhileTheOthersProceed(t *testing.T) {
	table := NewTable()
	require.EqualValues(t, 2, claimFirst(table, wire.ClaimCopiesRequest{Failed: []model.VersionID{1}}, 0))
	require.EqualValues(t, 2, claimFirst(table, wire.ClaimCopiesRequest{}, retryDelay-1))
	require.EqualValues(t, 1, claimFirst(table, wire.ClaimCopiesRequest{}, retryDelay))
}

func TestNumberOfClaimsIsBounded(t *testing.T) {
	table := NewTable()
	for claimant := range uint64(maxClaimCount + 1) {
		first := claimFirst(table, wire.ClaimCopiesRequest{Claimant: claimant}, 0)
		require.Equal(t, claimant < maxClaimCount, first != 0)
	}
}
