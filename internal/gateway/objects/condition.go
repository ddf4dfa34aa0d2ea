package objects

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// verifyCondition evaluates the request's If-Match and If-None-Match before the last blob is sealed, and records
// in its descriptor that they held. The commit evaluates them again. Salvage cannot, because the disks lack
// the deletes, and a missing record of a failure does not show that the request succeeded.
func (t *transfer) verifyCondition(ctx context.Context) error {
	descriptor := &t.sealer.common
	condition := indexcmd.Condition{IfMatch: descriptor.IfMatch, IfAbsent: descriptor.IfAbsent}
	if !descriptor.RecordsFailure || condition == (indexcmd.Condition{}) {
		return nil
	}
	// The request's own lookup has admitted its access key, if the cluster is closed.
	result, _, err := t.store.index.Query(ctx, indexquery.Query{
		IgnoresClosure: true,
		Resolve:        &indexquery.ResolveQuery{Bucket: t.bucket.Name, Key: t.key, IncludeConfig: true},
	})
	if err != nil || result.Bucket == nil || result.Bucket.ID != t.bucket.ID {
		return err // The commit reports a deleted bucket.
	}
	if current := result.Object; current == nil || current.IsDeleteMarker {
		err = condition.CheckVersion(0, "")
	} else {
		err = condition.CheckVersion(current.Version, current.FormatETag())
		descriptor.MatchPromotedAt = current.PromotedAt
	}
	descriptor.IsConditionVerified = err == nil
	return err
}

func isPreconditionFailure(err error) bool {
	return model.CodeOf(err) == model.CodePreconditionFailed || model.CodeOf(err) == model.CodeNoSuchKey
}
