package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// Format 3 does not record whether a node that has left the map was replaced, and so never erased.
func TestUpgradeFromFormat3RecordsAnUnknownReplacedDisk(t *testing.T) {
	for hasRemovedNode, expected := range map[bool]string{false: "", true: "unknown"} {
		f := newFixtureWithFormat(t, 1, model.Format3)
		if hasRemovedNode {
			for _, change := range []ring.Change{
				{Register: []ring.Registration{{Disk: 2, StartID: 1, Name: "data-2", Address: "data-2:1", Weight: 1}}},
				{Retire: []model.NodeID{2}},
				{Health: []ring.HealthChange{{Node: 2, Incarnation: 1, Health: ring.Health{IsDown: true}}}},
				{Forget: []model.NodeID{2}},
			} {
				f.requireCommit(indexcmd.Command{MapChange: &change})
			}
		}
		f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format4})
		require.Equal(t, expected, f.GetSettings().LastReplacedDisk)
	}
}
