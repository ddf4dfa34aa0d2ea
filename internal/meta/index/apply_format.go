package index

import "photostore/internal/cluster/model"

// upgradeFormat raises the cluster's format. Repeating it changes nothing.
func (t *transaction) upgradeFormat(format model.Format) error {
	if format > model.NewestFormat {
		return model.Errorf(model.CodeInvalidArgument, "the format is %d, expected at most %d", format, model.NewestFormat)
	}
	if t.Format < model.Format2 && format >= model.Format2 {
		t.RecentChangesStart, t.ChangePeriodStart = t.batch.index, t.batch.index
		t.IsUsageComplete = len(t.bucketsByID) == 0
	}
	t.Format = max(t.Format, format)
	return nil
}
