package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/ops/indexread"
)

func TestPlanChange(t *testing.T) {
	type outcome struct {
		action      Action
		sourceIndex int64
	}
	// The operations are oldest first: P is a PUT, D a DELETE, and | the target time.
	for operations, expected := range map[string][2]outcome{
		"P|":    {},
		"PD|":   {},
		"PD|D":  {},
		"P|DD":  {{ActionUndelete, 0}, {ActionUndelete, 0}},
		"PP|P":  {{ActionRevert, 1}, {}},
		"P|PD":  {{ActionUndelete, 0}, {ActionUndelete, 2}},
		"P|DP":  {{ActionRevert, 0}, {}},
		"|P":    {{action: ActionHide}, {}},
		"PD|P":  {{action: ActionHide}, {}},
		"PD|PD": {{}, {ActionUndelete, 3}},
	} {
		var history indexread.KeyHistory
		var targetTime int64
		for index, operation := range operations {
			if operation == '|' {
				targetTime = int64(index)
				continue
			}
			version := indexquery.ListedObject{ModifiedAt: int64(index), IsDeleteMarker: operation == 'D'}
			history = append(indexread.KeyHistory{version}, history...)
		}
		for mode, undoesOnlyDeletes := range []bool{false, true} {
			planned := planChange(history, targetTime, undoesOnlyDeletes)
			actual := outcome{action: planned.action}
			if planned.action != "" && planned.source != nil {
				actual.sourceIndex = planned.source.ModifiedAt
			}
			require.Equal(t, expected[mode], actual, "%s with undoesOnlyDeletes=%v", operations, undoesOnlyDeletes)
		}
	}
}
