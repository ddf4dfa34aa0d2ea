package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func TestDeletedObjectSharesItsDateOnlyWithItsOwnKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	var collidingKeys []string
	keysBySlot := map[uint64][]string{}
	for number := 0; len(collidingKeys) < 3; number++ {
		slot := rows.HashChange(bucket, formatKey(number)).GetSlot()
		keysBySlot[slot] = append(keysBySlot[slot], formatKey(number))
		collidingKeys = keysBySlot[slot]
	}
	for _, isSecondWrite := range []bool{false, true} {
		for _, key := range collidingKeys {
			f.requireCommit(f.buildPut(bucket, key))
			require.Equal(t, isSecondWrite, f.resolveObject("photos", key, model.LatestVersion).SharesDate, key)
			f.requireCommit(buildDelete(bucket, key, model.LatestVersion))
		}
	}
}
