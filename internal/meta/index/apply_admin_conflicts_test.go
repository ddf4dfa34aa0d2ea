package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

func TestDelayedAdminCommandUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	setCollection := func(isEnabled bool) indexcmd.Command {
		return indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{CollectionEnabled: &isEnabled}}
	}
	for name, test := range map[string]struct{ delayed, later indexcmd.Command }{
		"access key": {
			indexcmd.Command{CreateAccessKey: &model.AccessKey{ID: "leaked", Secret: "secret"}},
			indexcmd.Command{RevokeAccessKey: new("leaked")},
		},
		"collection": {setCollection(true), setCollection(false)},
		"retirement": {
			indexcmd.Command{MapChange: &ring.Change{Retire: []model.NodeID{1}}},
			indexcmd.Command{MapChange: &ring.Change{CancelRetirement: []model.NodeID{1}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			knownIndex := f.GetState().Index
			f.commit(test.later)
			require.Equal(t, model.CodeConflict, getCode(f.commitKnowing(knownIndex, test.delayed).Error))
			require.NotEqual(t, model.CodeConflict, getCode(f.commit(test.delayed).Error), "its process still waits")
		})
	}
}
