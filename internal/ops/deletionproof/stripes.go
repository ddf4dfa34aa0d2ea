package deletionproof

import (
	"context"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const flushInterval = time.Second

// findPurgeEnd returns a generation by whose end the blobs that were released up to generation had been purged.
// log shows that they have been.
func findPurgeEnd(log []indexquery.GenerationEnd, generation model.Generation) model.Generation {
	hasPurged := func(end indexquery.GenerationEnd) bool { return end.PurgedBelow > generation }
	return log[slices.IndexFunc(log, hasPurged)].Generation
}

// checkStripes covers the stripes that held a blob which was purged by purgeEnd. If one is left, it has the damaged
// stripes rewritten at once, for as long as c.NodeTimeout.
func (c *checker) checkStripes(ctx context.Context, purgeEnd model.Generation) ([]Holder, error) {
	result, _, err := c.index.Query(ctx, indexquery.Query{Coding: &indexquery.CodingQuery{}})
	if err != nil || result.Coding.OldestDamage == nil || *result.Coding.OldestDamage > purgeEnd {
		return nil, err
	}
	const cause = "the parity of erasure coding may hold deleted blobs; "
	for deadline := time.Now().Add(c.NodeTimeout); ; {
		flush, err := metaclient.CallLeader(ctx, c.index, wire.MethodFlushCoding, &rpc.Empty{})
		switch {
		case err != nil:
			return nil, err
		case flush.IsDrained:
			reason := cause + "their stripes have been rewritten, and leave the disks after the grace period"
			return []Holder{{Kind: KindStripe, Reason: reason}}, nil
		case flush.Obstacle != "":
			return []Holder{{Kind: KindStripe, Reason: cause + "their rewrite waits: " + flush.Obstacle}}, nil
		case time.Now().After(deadline):
			reason := fmt.Sprintf("%stheir rewrite has %d blobs left", cause, flush.QueuedBlobs)
			return []Holder{{Kind: KindStripe, Reason: reason}}, nil
		}
		c.OnProgress("rewriting stripes; %d blobs are in the coding queue", flush.QueuedBlobs)
		if err := wait.Sleep(ctx, flushInterval); err != nil {
			return nil, err
		}
	}
}
