package deletionproof

import (
	"context"
	"fmt"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// checkCopies covers the blobs that were stale by the end of generation, and that copies still hold. It has those
// copies rewritten at once. The index does not keep the keys in their labels, so c.Prefix cannot select among them.
func (c *checker) checkCopies(
	ctx context.Context, labels indexquery.StaleLabels, generation model.Generation,
) ([]Holder, error) {
	if labels.Oldest == nil || *labels.Oldest > generation {
		return nil, nil
	}
	response, err := metaclient.CallLeader(ctx, c.index, wire.MethodExpediteCopies, &generation)
	if err != nil {
		return nil, err
	}
	reason := fmt.Sprintf("the blobs of up to %d moved or copied objects hold the key or the attributes of their "+
		"deleted source; ", labels.Count)
	if response.Obstacle != "" {
		return []Holder{{Kind: KindCopy, Reason: reason + "their rewrite waits: " + response.Obstacle}}, nil
	}
	return []Holder{{Kind: KindCopy, Reason: reason + "the gateways are now rewriting them"}}, nil
}

// includeReleasedLabels returns the later of generation and the last release of blobs that were stale by its end.
func includeReleasedLabels(
	log []indexquery.GenerationEnd, labels indexquery.StaleLabels, generation, present model.Generation,
) model.Generation {
	if labels.OldestReleased != nil && *labels.OldestReleased <= generation {
		return present
	}
	lastRelease := generation
	for _, end := range log {
		if end.OldestReleasedLabel != nil && *end.OldestReleasedLabel <= generation {
			lastRelease = max(lastRelease, end.Generation)
		}
	}
	return lastRelease
}
