package datanode

import (
	"context"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/seal"
	"photostore/internal/data/keystore"
)

// keylessIndex has no data key, and records those that are committed.
type keylessIndex struct {
	keyring.Index
	importedKeys []model.DataKey
}

func (*keylessIndex) Query(context.Context, indexquery.Query) (indexquery.QueryResult, indexquery.State, error) {
	return indexquery.QueryResult{}, indexquery.State{}, nil
}

func (i *keylessIndex) Commit(_ context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	i.importedKeys = append(i.importedKeys, command.AddDataKey.Key)
	return indexcmd.CommandResult{}, nil
}

func TestFailedDiskOffersItsDataKeys(t *testing.T) {
	store := keystore.New(vfs.Default, t.TempDir(), seal.NewWrappers(rpctest.NewCredentials(t).GetSecrets()))
	inventory, err := store.Save([]model.DataKey{model.GenerateDataKey()})
	require.NoError(t, err)
	index := &keylessIndex{}
	keys := &keySynchronizer{
		store: store, index: index, logger: slog.New(slog.DiscardHandler), isRetired: func() bool { return false },
		checkDisk: func() error { return nil }, getDiskFailure: func() error { return syscall.EROFS },
	}
	_, err = keys.synchronizeKeys(t.Context())
	require.ErrorIs(t, err, syscall.EROFS)
	require.Equal(t, inventory.Keys, index.importedKeys)
}
