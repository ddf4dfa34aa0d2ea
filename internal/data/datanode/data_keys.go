package datanode

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"golang.org/x/sync/singleflight"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/keystore"
)

const (
	// keyPollInterval is how often the state from the last heartbeat is checked for new data keys.
	keyPollInterval = 250 * time.Millisecond
	// keyVerifyInterval is how often the key files are read again although nothing has changed.
	keyVerifyInterval = time.Hour
	keySyncTimeout    = 10 * time.Second
)

// keySynchronizer keeps the same data keys on the disk and in the index, by adding to both.
type keySynchronizer struct {
	store *keystore.Store
	index keyring.Index
	// secrets are those of store, and getSecrets returns those of the secret file.
	secrets    []string
	getSecrets func() []string
	// checkDisk returns an error unless the disk has joined a cluster.
	checkDisk func() error
	// getDiskFailure returns nil if the disk may be written.
	getDiskFailure func() error
	// failDisk stops all writes to the disk, and returns the error that reports it.
	failDisk func(cause error) error
	// isRetired reports whether the node is retired, and so stores no further key.
	isRetired func() bool
	logger    *slog.Logger
	loads     singleflight.Group
}

// keyVersion changes whenever the index's data keys may have changed.
type keyVersion struct {
	lineage   model.Lineage
	keyCount  int
	isRetired bool
}

func (k *keySynchronizer) run(ctx context.Context) {
	var synchronized keyVersion
	var verifiedAt time.Time
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	wait.Repeat(ctx, keyPollInterval, func() {
		if secrets := k.getSecrets(); !slices.Equal(secrets, k.secrets) {
			k.secrets, verifiedAt = secrets, time.Time{}
			k.store.SetWrappers(seal.NewWrappers(secrets))
		}
		state := k.index.GetState()
		version := keyVersion{state.Lineage, state.DataKeyCount, k.isRetired()}
		isCurrent := version == synchronized && time.Since(verifiedAt) < keyVerifyInterval
		if isCurrent || state.Cluster == 0 || k.checkDisk() != nil || k.getDiskFailure() != nil {
			return
		}
		_, err := k.synchronizeKeys(ctx)
		if err == nil {
			synchronized, verifiedAt = version, time.Now()
		} else if ctx.Err() == nil {
			errorLog.Do(func() { k.logger.Warn("cannot synchronize the data keys with the index", "error", err) })
		}
	})
}

// synchronizeKeys stores the index's keys, and imports those that a restore has taken from the index.
func (k *keySynchronizer) synchronizeKeys(ctx context.Context) (*wire.SyncDataKeysResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, keySyncTimeout)
	defer cancel()
	if err := k.checkDisk(); err != nil {
		return nil, err
	}
	indexed, _, err := k.index.Query(ctx, indexquery.Query{DataKeys: true})
	if err != nil {
		return nil, err
	}
	added := indexed.DataKeys
	if k.isRetired() {
		added = nil
	}
	// A full or failed disk can store no key, and must still offer those that it has.
	inventory, saveErr := k.saveKeys(added)
	response := &wire.SyncDataKeysResponse{Locked: inventory.Locked, Wrappers: inventory.Wrappers}
	for _, key := range inventory.Keys {
		response.Keys = append(response.Keys, key.ID)
		if _, isIndexed := slices.BinarySearchFunc(indexed.DataKeys, key, model.CompareDataKeys); isIndexed {
			continue
		}
		if _, err := k.index.Commit(ctx, indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: key}}); err != nil {
			return nil, errors.Join(err, saveErr)
		}
		k.logger.Info("imported a data key into the index", "key", key.ID)
	}
	if len(inventory.Locked) > 0 {
		k.logger.Error("the index lacks data keys that this disk holds under another cluster secret; add that "+
			"secret to the secret file",
			"keys", inventory.Locked)
	}
	return response, saveErr
}

// saveKeys is keystore.Store.Save, but only reads a failed disk.
func (k *keySynchronizer) saveKeys(added []model.DataKey) (keystore.Inventory, error) {
	if failure := k.getDiskFailure(); failure != nil {
		inventory, err := k.store.ReadInventory()
		return inventory, errors.Join(failure, err)
	}
	inventory, err := k.store.Save(added)
	return inventory, k.classifyError(err)
}

// EraseKeys implements reconcile.KeyEraser.
func (k *keySynchronizer) EraseKeys(selectKeys func() ([]model.DataKey, error)) error {
	return k.classifyError(k.store.EraseKeys(selectKeys))
}

// classifyError fails the disk if err is a failed fsync.
func (k *keySynchronizer) classifyError(err error) error {
	if errors.Is(err, keystore.ErrSyncFailed) {
		return k.failDisk(err)
	}
	return err
}

// hasKeyFor reports whether the disk may acknowledge the blob with the given descriptor (invariant I11).
func (k *keySynchronizer) hasKeyFor(descriptor []byte) bool {
	descriptor = stripecode.GetMemberDescriptor(descriptor)
	if len(descriptor) == 0 {
		return true
	}
	blobSeal, err := seal.ParseSeal(descriptor)
	return err != nil || k.store.HasKey(blobSeal.Key)
}

// storeKeyFor returns nil once hasKeyFor is true. Concurrent callers share one synchronization.
func (k *keySynchronizer) storeKeyFor(ctx context.Context, descriptor []byte) error {
	// The first synchronization may have begun before the key was created.
	const maxAttemptCount = 2
	var err error
	for attempt := 0; !k.hasKeyFor(descriptor); attempt++ {
		if attempt == maxAttemptCount || err != nil {
			if err == nil {
				err = errors.New("the index lacks it")
			}
			return model.Errorf(model.CodeUnavailable, "the blob's data key is not on this disk: %v", err)
		}
		_, err, _ = k.loads.Do("", func() (any, error) { return k.synchronizeKeys(context.WithoutCancel(ctx)) })
	}
	return nil
}

// openDataKeys rewraps the disk's keys under the current secrets, before the node serves anything.
func (n *node) openDataKeys(config *Config) {
	secrets := config.Credentials.GetSecrets()
	n.keys = &keySynchronizer{
		store:   keystore.New(config.FS, config.Directory, seal.NewWrappers(secrets)),
		secrets: secrets, getSecrets: config.Credentials.GetSecrets, index: n.meta, logger: n.logger,
		failDisk: n.store.FailDisk, isRetired: func() bool { return n.reconciler.IsRetired() },
		checkDisk: func() error {
			if n.store.GetIdentity().ClusterID == 0 {
				return n.membership.CheckRegistered()
			}
			return nil
		},
		getDiskFailure: func() error { return n.store.GetUsage().Failure },
	}
	if _, err := n.keys.store.Save(nil); err != nil {
		n.logger.Error("cannot wrap the data keys under every cluster secret", "error", n.keys.classifyError(err))
	}
}

func (n *node) handleSyncDataKeys(
	ctx context.Context, request *wire.SyncDataKeysRequest,
) (*wire.SyncDataKeysResponse, error) {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	return n.keys.synchronizeKeys(ctx)
}
