package keystore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

func openStore(fs vfs.FS, secrets ...string) *Store { return New(fs, "/", seal.NewWrappers(secrets)) }

func requireKeys(t *testing.T, store *Store, expected []model.DataKey) {
	t.Helper()
	inventory, err := store.Save(nil)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, inventory.Keys)
}

func TestPowerLossAtAnyStepOfARotationKeepsEveryKey(t *testing.T) {
	keys, disk := []model.DataKey{model.GenerateDataKey(), model.GenerateDataKey()}, vfs.NewCrashableMem()
	_, err := openStore(disk, "old").Save(keys)
	require.NoError(t, err)
	random, crashCount := rand.New(rand.NewPCG(1, 2)), 0
	for _, secrets := range [][]string{{"old", "new"}, {"new", "old"}, {"new"}} {
		crash := func(errorfs.Op) error {
			for _, percent := range []int{0, 50, 100} {
				requireKeys(t, openStore(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}),
					secrets...), keys)
				crashCount++
			}
			return nil
		}
		requireKeys(t, openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(crash)), secrets...), keys)
		for _, secret := range secrets {
			requireKeys(t, openStore(disk.CrashClone(vfs.CrashCloneCfg{}), secret), keys)
		}
	}
	require.Greater(t, crashCount, 50)
	requireKeys(t, openStore(disk, "old"), nil)
}

func TestKeyUnderAnUnknownSecretIsKeptUntilItIsSupplied(t *testing.T) {
	keys, disk := []model.DataKey{model.GenerateDataKey(), model.GenerateDataKey()}, vfs.NewMem()
	_, err := openStore(disk, "old").Save(keys)
	require.NoError(t, err)
	store := openStore(disk, "new")
	inventory, err := store.Save(keys[:1])
	require.NoError(t, err)
	require.Equal(t, keys[:1], inventory.Keys)
	require.Equal(t, []model.DataKeyID{keys[1].ID}, inventory.Locked)
	require.False(t, store.HasKey(keys[1].ID))
	requireKeys(t, openStore(disk, "new", "old"), keys)
}

func TestKeyDoesNotCountAsStoredAfterAnyFailedWrite(t *testing.T) {
	key := model.GenerateDataKey()
	for failingIndex := 0; ; failingIndex++ {
		disk, writeCount := vfs.NewCrashableMem(), 0
		store := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
				return nil
			}
			writeCount++
			if writeCount-1 == failingIndex {
				return errorfs.ErrInjected
			}
			return nil
		})), "old", "new")
		_, err := store.Save([]model.DataKey{key})
		require.Equal(t, err == nil, store.HasKey(key.ID))
		if err == nil {
			require.Greater(t, failingIndex, 6)
			requireKeys(t, openStore(disk.CrashClone(vfs.CrashCloneCfg{}), "new"), []model.DataKey{key})
			return
		}
	}
}
