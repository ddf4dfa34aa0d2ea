// Package rewindguard keeps `undo` and `restore --until` from taking back what clients do while they run.
//
// The index records which of the selected keys anybody else changes, and refuses each command for those that carries
// the guard's ID. The records belong to the target time, so they also bind a repetition.
package rewindguard

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// finishTimeout bounds the last commit of a run, which is also sent after an interruption.
const finishTimeout = 10 * time.Second

// Index is the metadata group. *metaclient.Client implements it.
type Index interface {
	indexread.Index
	Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error)
}

// Guard belongs to one run.
type Guard struct {
	// ID becomes indexcmd.Command.Rewind. It is zero in a dry run.
	ID        indexcmd.RewindID
	index     Index
	target    int64
	isResumed bool
}

// CheckFormat fails if an index of that format records no changes for a Guard.
func CheckFormat(format model.Format) error {
	if format < model.Format6 {
		return fmt.Errorf("the cluster has format %d, expected %d; finish the upgrade, or use the program of "+
			"the cluster's release while no client writes", format, model.Format6)
	}
	return nil
}

// Begin follows CheckFormat, and precedes every read on which the run bases a change. It commits nothing in a dry run.
func Begin(ctx context.Context, index Index, request indexcmd.BeginRewind, isDryRun bool) (*Guard, error) {
	guard := &Guard{index: index, target: request.Target}
	if isDryRun {
		return guard, nil
	}
	result, err := index.Commit(ctx, indexcmd.Command{BeginRewind: &request})
	if err != nil {
		return nil, err
	}
	guard.ID, guard.isResumed = result.Rewind.ID, result.Rewind.IsResumed
	return guard, nil
}

// FindChangedKeys reports for each key whether the index would refuse a commit. See indexquery.RewindChangesQuery.
func (g *Guard) FindChangedKeys(ctx context.Context, bucket string, keys ...string) ([]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	query := &indexquery.RewindChangesQuery{Target: g.target, Bucket: bucket, Keys: keys}
	result, _, err := indexread.RunQuery(ctx, g.index, indexquery.Query{RewindChanges: query})
	return result.RewindChanges, err
}

// End lets the index go on recording if the run leaves work for a repetition, which then also spares what clients
// change in between. hasStarted means that the run may have changed something.
func (g *Guard) End(ctx context.Context, hasStarted, isComplete bool) error {
	if g.ID == 0 || (!isComplete && (hasStarted || g.isResumed)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	_, err := g.index.Commit(ctx, indexcmd.Command{FinishRewind: &g.ID})
	return err
}
