package quorumread

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
)

func TestTableBoundsEveryChangedKeyAndFewOthers(t *testing.T) {
	const changedCount, otherCount = 2000, 100_000
	table := &ChangeTable{}
	var changed, changedLow, others []Slot
	for number := range changedCount {
		key := "changed-" + strconv.Itoa(number)
		table.RecordEffects(uint64(number+1), []indexcmd.Effect{{Key: key}})
		require.GreaterOrEqual(t, int(table.FindKeyChange(key)), number+1)
		changed, changedLow = append(changed, ComputeSlot(key)), append(changedLow, ComputeSlot(key)%lowSlotCount)
	}
	for _, slots := range [][]Slot{changed, changedLow} {
		_, changes := table.FindChanges(slots, 0)
		require.Len(t, changes, changedCount)
		for number, change := range changes {
			require.GreaterOrEqual(t, int(change.Index), number+1)
		}
	}
	for number := range otherCount {
		others = append(others, ComputeSlot("other-"+strconv.Itoa(number)))
	}
	_, changes := table.FindChanges(others, 0)
	require.Less(t, len(changes), otherCount/2000)
}
