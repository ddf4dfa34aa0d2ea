package keyring

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// EnsureFirstKey creates the first data key of a cluster that has none, as after the adoption of unsealed disks.
// That key cannot await a backup, because the first upload needs it. The state of index must be current.
func EnsureFirstKey(ctx context.Context, index Index) (err error) {
	if index.GetState().SealingKey == 0 {
		_, err = New(index).createFirstKey(ctx)
	}
	return err
}

// FindPendingKey returns the newest data key if it awaits a backup, and otherwise nil.
func FindPendingKey(ctx context.Context, index Index) (*model.DataKey, error) {
	result, _, err := index.Query(ctx, indexquery.Query{DataKeys: true})
	if keys := result.DataKeys; err == nil && len(keys) > 0 && keys[len(keys)-1].AwaitsBackup {
		return &keys[len(keys)-1], nil
	}
	return nil, err
}

// ActivateKey lets key seal new blobs. A backup holds it if it began after FindPendingKey returned it.
func ActivateKey(ctx context.Context, index Index, key model.DataKey) error {
	key.AwaitsBackup = false
	_, err := index.Commit(ctx, indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: key}})
	return err
}
