package indexread

import (
	"context"
	"fmt"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

// ReadDataKeys returns the index's keys by ID.
func ReadDataKeys(ctx context.Context, index Index) (map[model.DataKeyID]*model.DataKey, indexquery.State, error) {
	result, state, err := RunQuery(ctx, index, indexquery.Query{DataKeys: true})
	keys := map[model.DataKeyID]*model.DataKey{}
	for _, key := range result.DataKeys {
		keys[key.ID] = &key
	}
	return keys, state, err
}

// OpenDescriptor verifies and decodes the descriptor of stored. Both results are zero for a blob of format 1.
func OpenDescriptor(
	stored wire.StoredRecord, keys map[model.DataKeyID]*model.DataKey,
) (blobSeal model.Seal, _ *seal.Descriptor, err error) {
	if len(stored.Descriptor) == 0 {
		return blobSeal, nil, nil
	}
	if blobSeal, err = seal.ParseSeal(stored.Descriptor); err != nil {
		return blobSeal, nil, err
	}
	key := keys[blobSeal.Key]
	if key == nil {
		return blobSeal, nil, fmt.Errorf(
			"data key %s is not in the index; `photostore data-key sync` shows which disks hold it", blobSeal.Key)
	}
	cipher := seal.NewCipher(key, blobSeal, blobSeal.GetContentSize(stored.Ref))
	descriptor, err := cipher.OpenDescriptor(stored.Descriptor, stored.Bucket, stored.Key)
	return blobSeal, descriptor, err
}
