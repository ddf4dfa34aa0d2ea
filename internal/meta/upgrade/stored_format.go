package upgrade

import (
	"context"
	"errors"
	"fmt"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// RaiseStoredFormat raises an index of an earlier release to model.OldestServedFormat. No client accepts the index
// before, so the leader passes the batch to propose. No process of such a release is served, so it waits for none.
func (r *Runner) RaiseStoredFormat(
	ctx context.Context, propose func(context.Context, []byte) ([]byte, model.LogIndex, error),
) error {
	state := r.index.GetState()
	if state.Format >= model.OldestServedFormat {
		return nil
	}
	unfilteredRules := r.index.ListUnfilteredRules()
	commands := []indexcmd.Command{
		{UpgradeFormat: model.OldestServedFormat, FirstDataKey: new(model.GenerateDataKey())},
	}
	_, _, err := propose(ctx, codec.Marshal(indexcmd.Batch{
		Version: indexcmd.SelectBatchVersion(commands), Cluster: state.Cluster, Lineage: state.Lineage,
		KnownIndex: state.Index, Time: time.Now().UnixMilli(), Commands: commands,
	}))
	if format := r.index.GetState().Format; format < model.OldestServedFormat {
		return errors.Join(fmt.Errorf("the index still has format %d", format), err)
	}
	r.logger.Info("raised the cluster's format", "format", model.OldestServedFormat)
	for bucket, ruleIDs := range unfilteredRules {
		r.logger.Warn("disabled lifecycle rules that have neither Filter nor Prefix",
			"bucket", bucket, "rules", ruleIDs)
	}
	return nil
}
