package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/fsck"
)

// A failed encoding, a repair and a rewrite can each leave a stripe without the label of a member.
func TestMemberWithoutALabelIsVisitedOnceUnlessAnotherCopyHasOne(t *testing.T) {
	table, err := createRecordTable(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, table.remove()) }()
	addRecord := func(blob, stripe byte, key string) {
		added := &record{StoredRecord: wire.StoredRecord{
			Ref: model.BlobRef{ID: model.BlobID{blob}, Size: model.MinCodedSize}, Bucket: key, Key: key,
		}}
		if stripe != 0 {
			added.Stripe = &fsck.FoundStripe{Stripe: &model.Stripe{ID: model.BlobID{stripe}}}
		}
		require.NoError(t, table.addRecord(added))
	}
	addRecord(1, 0, "replicated")
	addRecord(1, 10, "")
	addRecord(2, 10, "")
	addRecord(2, 11, "coded")
	addRecord(3, 10, "")
	addRecord(3, 11, "")

	blobsByKey := map[string][]byte{}
	require.NoError(t, table.visitKeys(func(records []record) error {
		for _, visited := range records {
			blobsByKey[visited.Key] = append(blobsByKey[visited.Key], visited.Ref.ID[0])
		}
		return nil
	}))
	require.Equal(t, map[string][]byte{"replicated": {1}, "coded": {2}, "": {3}}, blobsByKey)
}
