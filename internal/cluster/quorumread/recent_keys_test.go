package quorumread

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func TestListingDependsOnlyOnTheChangesInItsRange(t *testing.T) {
	table, listed := new(ChangeTable), &indexquery.ListRange{Bucket: 1, Prefix: "user/", After: "user/b"}
	for index, effect := range []indexcmd.Effect{
		{IsGlobal: true}, {Bucket: 1, Key: "user/b"}, {Bucket: 1, Key: "user/a"}, {Bucket: 1, Key: "visitor/c"},
		{Bucket: 2, Key: "user/c"}, {ChangesUploads: true}, {Bucket: 1, Key: "user/c"},
	} {
		table.RecordEffects(uint64(index+1), []indexcmd.Effect{effect})
	}
	require.Equal(t, model.LogIndex(7), table.FindRangeChange(listed, 0, 7))
	require.Equal(t, model.LogIndex(2), table.FindRangeChange(listed, 0, 6))
	require.Equal(t, model.LogIndex(1), table.FindRangeChange(listed, 2, 6))

	for range recentKeyCount {
		table.RecordEffects(8, []indexcmd.Effect{{Bucket: 2, Key: "other"}})
	}
	require.GreaterOrEqual(t, table.FindRangeChange(listed, 6, 8), model.LogIndex(7), "the ring has wrapped")
}
