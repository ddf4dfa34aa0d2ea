package harness

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// WaitForGracePeriods waits for count grace periods of the cluster's own clock, whether or not any data
// node collects meanwhile.
func (c *Cluster) WaitForGracePeriods(count int) {
	c.t.Helper()
	client := c.ConnectMetadata()
	start, err := client.RefreshState(c.t.Context())
	require.NoError(c.t, err)
	expected := start.Generation + model.Generation(count)*model.GenerationsPerGrace
	WaitUntil(c.t, func() error {
		state, err := client.RefreshState(c.t.Context())
		if err == nil && state.Generation < expected {
			return fmt.Errorf("the generation is %d, expected %d", state.Generation, expected)
		}
		return err
	})
}
