package deletionproof

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// collectionGenerations is the number of generations after the grace period within which the blobs of a
// deletion leave the index, and the data nodes sweep their generation.
const collectionGenerations = 3

// maxClockLead is how far the metadata nodes' clocks may be ahead of the checker's.
const maxClockLead = time.Second

func (c *checker) checkBlobs(ctx context.Context) ([]Holder, error) {
	log, state, err := c.index.Query(ctx, indexquery.Query{GenerationLog: true})
	if err != nil {
		return nil, err
	}
	if err := checkGenerationTimes(log.GenerationLog, time.Now()); err != nil {
		return nil, err
	}
	var logGeneration model.Generation
	var logHolders []Holder
	if state.Format >= model.Format5 {
		logGeneration, logHolders = checkRecoveryLog(log, c.removedBefore)
	}
	holders, err := c.checkDisks(ctx, log, state.Generation, logGeneration)
	return append(holders, logHolders...), err
}

// checkDisks covers the blobs of the deleted objects, and all others that were deleted up to minGeneration.
func (c *checker) checkDisks(
	ctx context.Context, snapshot indexquery.QueryResult, present, minGeneration model.Generation,
) ([]Holder, error) {
	log := snapshot.GenerationLog
	generation := findGeneration(log, c.removedBefore.UnixMilli(), present)
	if holders, err := c.checkCopies(ctx, snapshot.StaleLabels, generation); err != nil || len(holders) > 0 {
		return holders, err
	}
	generation = includeReleasedLabels(log, snapshot.StaleLabels, generation, present)
	if !isPurged(log, generation) {
		result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
		if err != nil {
			return nil, err
		}
		grace := result.Settings.GCGrace
		end := c.removedBefore.Add(grace + collectionGenerations*grace/model.GenerationsPerGrace)
		reason := fmt.Sprintf("the data nodes keep deleted blobs for %v of the cluster's running time", grace)
		if end.After(time.Now()) {
			reason += "; check again after " + formatTime(end.UnixMilli())
		}
		return []Holder{{Kind: KindGracePeriod, Reason: reason}}, nil
	}
	placementMap, err := c.index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	if placementMap.GetGroupCount() > 0 {
		// A fragment of a failed attempt has at most the generation in which its last member was purged.
		generation = findPurgeEnd(log, generation)
		if holders, err := c.checkStripes(ctx, generation); err != nil || len(holders) > 0 {
			return holders, err
		}
	}
	nodes := slices.Collect(placementMap.Nodes())
	holders := make([]Holder, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			if err := c.checkDataNode(ctx, node, max(generation, minGeneration)); err != nil {
				holders[index] = Holder{KindDataNode, node.Name, err.Error()}
			}
			c.OnProgress("waiting for the data nodes to compare their disks with the index")
		})
	}
	calls.Wait()
	if holders = slices.DeleteFunc(holders, func(holder Holder) bool { return holder.Kind == "" }); len(holders) > 0 {
		return holders, nil
	}
	return c.checkUnknownDisks(ctx, placementMap)
}

// checkGenerationTimes refuses a log from a fast clock, in which a generation seems to follow a later deletion.
func checkGenerationTimes(log []indexquery.GenerationEnd, now time.Time) error {
	if len(log) > 0 && time.UnixMilli(log[len(log)-1].Time).Sub(now) > maxClockLead {
		return fmt.Errorf("the metadata nodes have recorded the time %s, which is ahead of this host's %s; "+
			"correct the clocks, and check again", formatTime(log[len(log)-1].Time), formatTime(now.UnixMilli()))
	}
	return nil
}

// findGeneration returns a generation that is at least that of every deletion before a time, in milliseconds since
// the Unix epoch. present follows the last generation of log.
func findGeneration(log []indexquery.GenerationEnd, before int64, present model.Generation) model.Generation {
	// Leaders' clocks may differ, so the search starts from the newest generation.
	generation := present
	for index := len(log) - 1; index >= 0 && log[index].Time >= before; index-- {
		generation = log[index].Generation
	}
	return generation
}

// isPurged reports whether the blobs that were released up to generation have left the index.
func isPurged(log []indexquery.GenerationEnd, generation model.Generation) bool {
	return len(log) > 0 && log[len(log)-1].PurgedBelow > generation
}

// findPurgedGeneration returns the results of findGeneration and isPurged.
func findPurgedGeneration(log []indexquery.GenerationEnd, before int64) (model.Generation, bool) {
	const unfinished = math.MaxUint32
	if generation := findGeneration(log, before, unfinished); generation != unfinished {
		return generation, isPurged(log, generation)
	}
	return 0, false
}

// checkDataNode returns why node may hold an unindexed blob of generation or an earlier one, or nil.
func (c *checker) checkDataNode(ctx context.Context, node *ring.Node, generation model.Generation) error {
	ctx, cancel := context.WithTimeout(ctx, c.NodeTimeout)
	defer cancel()
	response, err := wire.MethodEraseGarbage.Call(ctx, c.index.GetTransport(), node.Address,
		&wire.EraseGarbageRequest{DiskID: node.Disk})
	switch {
	case err != nil && node.Health.IsDown:
		return fmt.Errorf("it is %s; start it, or destroy its disk and run `photostore node forget`",
			node.FormatState())
	case ctx.Err() != nil:
		return fmt.Errorf("it has not finished erasing within %v", c.NodeTimeout)
	case err == nil && response.CleanBelow <= generation:
		return errors.New("it has not yet collected the unfinished writes of that time; " +
			"check again after the grace period")
	}
	return err
}

// checkReplacedDisks covers the disks that have left the placement map by themselves, with all of their blobs.
func (c *checker) checkReplacedDisks(ctx context.Context) ([]Holder, error) {
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil || c.HasWipedReplacedDisks || result.Settings.LastReplacedDisk == "" {
		return nil, err
	}
	return []Holder{{KindReplacedDisk, result.Settings.LastReplacedDisk, "its former disk was never erased; " +
		"wipe or destroy that and every other replaced disk, and then give --wiped-replaced-disks"}}, nil
}
