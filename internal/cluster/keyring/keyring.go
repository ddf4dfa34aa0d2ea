// Package keyring caches the index's data keys in a process that seals or opens blobs.
package keyring

import (
	"context"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Index reads and commits to the metadata group. *metaclient.Client implements it.
type Index interface {
	Query(ctx context.Context, query indexquery.Query) (indexquery.QueryResult, indexquery.State, error)
	Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error)
	GetState() indexquery.State
}

// Keyring is safe for concurrent use. It needs no invalidation, because a key never changes.
type Keyring struct {
	index Index
	// keys maps a model.DataKeyID to its *model.DataKey.
	keys sync.Map
	// loadSlot admits one load at a time, so that a burst of misses costs one query.
	loadSlot chan struct{}
}

// New returns an empty keyring.
func New(index Index) *Keyring { return &Keyring{index: index, loadSlot: make(chan struct{}, 1)} }

// GetKey returns the key with the given ID. It fails with model.CodeUnavailable if the index lacks it.
func (k *Keyring) GetKey(ctx context.Context, id model.DataKeyID) (*model.DataKey, error) {
	if key := k.findKey(id); key != nil {
		return key, nil
	}
	if err := k.acquireLoadSlot(ctx); err != nil {
		return nil, err
	}
	defer k.releaseLoadSlot()
	if k.findKey(id) == nil {
		if _, err := k.loadKeys(ctx); err != nil {
			return nil, err
		}
	}
	if key := k.findKey(id); key != nil {
		return key, nil
	}
	return nil, model.Errorf(model.CodeUnavailable, "data key %s is not in the index", id)
}

// GetSealingKey returns the key for new blobs. It creates the cluster's first key if there is none.
func (k *Keyring) GetSealingKey(ctx context.Context) (*model.DataKey, error) {
	id := k.index.GetState().SealingKey
	if id == 0 {
		var err error
		id, err = k.createFirstKey(ctx)
		if err != nil {
			return nil, err
		}
	}
	return k.GetKey(ctx, id)
}

func (k *Keyring) createFirstKey(ctx context.Context) (model.DataKeyID, error) {
	if err := k.acquireLoadSlot(ctx); err != nil {
		return 0, err
	}
	defer k.releaseLoadSlot()
	if id := k.index.GetState().SealingKey; id != 0 {
		return id, nil
	}
	command := indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: model.GenerateDataKey(), IfFirst: true}}
	if _, err := k.index.Commit(ctx, command); err != nil {
		// The caller's own request has had no effect, whatever became of the key.
		return 0, model.Errorf(model.CodeUnavailable, "create the first data key: %w", err)
	}
	state, err := k.loadKeys(ctx)
	return state.SealingKey, err
}

func (k *Keyring) findKey(id model.DataKeyID) *model.DataKey {
	value, _ := k.keys.Load(id)
	key, _ := value.(*model.DataKey)
	return key
}

func (k *Keyring) loadKeys(ctx context.Context) (indexquery.State, error) {
	result, state, err := k.index.Query(ctx, indexquery.Query{DataKeys: true})
	for _, key := range result.DataKeys {
		k.keys.LoadOrStore(key.ID, &key)
	}
	return state, err
}

func (k *Keyring) acquireLoadSlot(ctx context.Context) error {
	select {
	case k.loadSlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return model.Errorf(model.CodeUnavailable,
			"the request ended while it waited for the data keys: %w", context.Cause(ctx))
	}
}

func (k *Keyring) releaseLoadSlot() { <-k.loadSlot }
