package deletionproof

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func TestCheckWaitsOnlyForTheReleaseOfLabelsThatWereStaleAtItsTime(t *testing.T) {
	const present = 13
	log := []indexquery.GenerationEnd{
		{Generation: 10, OldestReleasedLabel: new(model.Generation(2))},
		{Generation: 11, OldestReleasedLabel: new(model.Generation(4))},
		{Generation: 12},
	}
	labels := indexquery.StaleLabels{OldestReleased: new(model.Generation(6))}
	for generation, expected := range map[model.Generation]model.Generation{1: 1, 2: 10, 3: 10, 5: 11, 6: present} {
		require.Equal(t, expected, includeReleasedLabels(log, labels, generation, present))
	}
}
