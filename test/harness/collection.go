package harness

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
)

// WaitForCollection returns once the data nodes have collected the garbage among all blobs that were
// written before the call. That takes at least the grace period, and collection must be on.
func (c *Cluster) WaitForCollection(names ...string) {
	c.t.Helper()
	query := indexquery.Query{Manifests: &indexquery.ManifestsQuery{Limit: 1}}
	_, state, err := c.ConnectMetadata().Query(c.t.Context(), query)
	require.NoError(c.t, err)
	for _, name := range names {
		WaitUntil(c.t, func() error {
			generation := c.ReadMetric(name, "photostore_collection_swept_generation")
			if generation <= float64(state.Generation) {
				return fmt.Errorf("%s has swept below generation %g, expected above %d",
					name, generation, state.Generation)
			}
			return nil
		})
	}
}
