package harness

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// StartBackupFollower runs backup --follow with further arguments, at most until the test ends.
func (c *Cluster) StartBackupFollower(directory string, arguments ...string) *exec.Cmd {
	follower := c.NewCommand(c.Dev.Executable, append([]string{"backup", "--follow", directory}, arguments...)...)
	follower.Stderr = c.t.Output()
	require.NoError(c.t, follower.Start())
	c.t.Cleanup(func() { _ = follower.Wait() }) // The end of the test kills it.
	return follower
}

// WaitUntilArchived returns once the archive in directory can restore every change so far.
func (c *Cluster) WaitUntilArchived(directory string) {
	var expected model.Witness
	client := c.ConnectMetadata()
	WaitUntil(c.t, func() error {
		// This query waits until its whole view is stored. The bare state of a restarted member names an early entry.
		_, state, err := indexread.RunQuery(c.t.Context(), client, indexquery.Query{LastID: true})
		expected = state.Witness
		return err
	})
	WaitUntil(c.t, func() error {
		checkpoints, err := filepath.Glob(filepath.Join(directory, "chain-*", "checkpoint-*"))
		require.NoError(c.t, err)
		var stored struct {
			Record struct {
				Group       uint64         `json:"group,string"`
				EndIndex    model.LogIndex `json:"end_index"`
				LaterGroups []uint64       `json:"later_groups"`
			}
		}
		if len(checkpoints) > 0 {
			encoded, err := os.ReadFile(filepath.Join(checkpoints[len(checkpoints)-1], "..", "chain.json"))
			require.NoError(c.t, err)
			require.NoError(c.t, json.Unmarshal(encoded, &stored))
		}
		groups := append(stored.Record.LaterGroups, stored.Record.Group)
		if !slices.Contains(groups, expected.Group) || stored.Record.EndIndex < expected.Index {
			return fmt.Errorf("the archive ends at %+v, expected %+v", stored.Record, expected)
		}
		return nil
	})
}
