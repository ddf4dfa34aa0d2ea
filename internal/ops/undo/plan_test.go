package undo

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

func TestPlanKey(t *testing.T) {
	type outcome struct {
		action Action
		source model.VersionID
	}
	// The operations are oldest first, and numbered from 1: P is a PUT, D a DELETE, and | the target time. A version in
	// lower case was destroyed after that time. The second outcome is that with undoesOnlyDeletes.
	for operations, expected := range map[string][2]outcome{
		"P|":    {},
		"PD|":   {},
		"PD|D":  {},
		"P|DD":  {{ActionUndelete, 1}, {ActionUndelete, 1}},
		"PP|P":  {{ActionRevert, 2}, {}},
		"P|PD":  {{ActionUndelete, 1}, {ActionUndelete, 3}},
		"P|DP":  {{ActionRevert, 1}, {}},
		"|P":    {{action: ActionHide}, {}},
		"PD|P":  {{action: ActionHide}, {}},
		"PD|PD": {{}, {ActionUndelete, 4}},
		"p|":    {{ActionLost, 1}, {ActionLost, 1}},
		"p|P":   {{ActionLost, 1}, {}},
		"pP|":   {},
		"pd|":   {},
		"P|p":   {{}, {ActionLost, 3}},
		"P|dD":  {{ActionUndelete, 1}, {ActionUndelete, 1}},
		"Pd|":   {{action: ActionHide}, {}},
		"Pd|D":  {{}, {ActionUndelete, 1}},
	} {
		var listed indexread.KeyHistory
		var destroyed []change.Version
		for index, operation := range operations {
			id, writtenAt, isMarker := model.VersionID(index+1), int64(index), strings.ContainsRune("Dd", operation)
			switch operation {
			case 'P', 'D':
				version := indexquery.ListedObject{Version: id, ModifiedAt: writtenAt, IsDeleteMarker: isMarker}
				listed = slices.Insert(listed, 0, version)
			case 'p', 'd':
				destroyed = append(destroyed, change.Version{ID: id, WrittenAt: writtenAt, IsDeleteMarker: isMarker})
			}
		}
		prefix := model.LogPrefix{Time: int64(strings.Index(operations, "|"))}
		for mode, undoesOnlyDeletes := range []bool{false, true} {
			plan := planner{prefix, undoesOnlyDeletes}.planKey("photo", listed, destroyed, true)
			actual := outcome{action: plan.action}
			if plan.action != "" {
				actual.source = plan.source
			}
			require.Equal(t, expected[mode], actual, "%s with undoesOnlyDeletes=%v", operations, undoesOnlyDeletes)
		}
	}
}
