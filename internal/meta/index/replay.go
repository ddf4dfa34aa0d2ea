package index

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/model"
)

// replayGroup holds the proposals of one transaction.
type replayGroup struct {
	proposals []model.Proposal
	position  model.AppliedPosition
	batches   []*sharedBatch
}

// Replay has the effect of one Apply for each call of submit, but overlaps the stages of consecutive calls as a member
// does. Nothing else may apply meanwhile, and a submitted proposal must not be modified.
//
// Every submitted proposal is applied on return, also after an error of read, unless the index itself has failed.
func (x *Index) Replay(read func(submit func([]model.Proposal, model.AppliedPosition) error) error) error {
	stages, ctx := errgroup.WithContext(context.Background())
	input := make(chan *replayGroup)
	output := (<-chan *replayGroup)(input)
	for _, stage := range []func(*replayGroup) error{
		func(g *replayGroup) error { g.batches = x.decodeBatches(g.proposals); return nil },
		func(g *replayGroup) error { x.prefetchInChunks(g.batches); return nil },
		func(g *replayGroup) error { return x.executeBatches(g.proposals, g.batches, g.position) },
	} {
		source, target := output, make(chan *replayGroup)
		output = target
		stages.Go(func() error {
			defer close(target)
			for group := range source {
				if err := stage(group); err != nil {
					return err
				} else if err := sendGroup(ctx, target, group); err != nil {
					return err
				}
			}
			return nil
		})
	}
	stages.Go(func() error {
		for group := range output {
			if _, err := x.storeTransaction(group.position); err != nil {
				return err
			}
		}
		return nil
	})
	err := read(func(proposals []model.Proposal, position model.AppliedPosition) error {
		return sendGroup(ctx, input, &replayGroup{proposals: proposals, position: position})
	})
	close(input)
	return cmp.Or(stages.Wait(), err)
}

func sendGroup(ctx context.Context, target chan<- *replayGroup, group *replayGroup) error {
	select {
	case target <- group:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
