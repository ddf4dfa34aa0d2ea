package index

import (
	"testing"
	"time"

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

func TestRemovalOfAnOlderVersionKeepsTheHiddenDate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: model.VersioningEnabled})
	first := f.requireCommit(f.buildPut(bucket, "photo"))
	f.now = f.now.Add(time.Second)
	second := f.requireCommit(f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", second.Version))
	f.requireCommit(buildDelete(bucket, "photo", first.Version))
	require.Equal(t, second.ModifiedAt, f.requireCommit(f.buildPut(bucket, "photo")).ModifiedAt)
	require.True(t, f.resolveObject("photos", "photo", model.LatestVersion).SharesDate)
}

func TestNewObjectDoesNotInheritTheDateOfADeletedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitWithClockOffset(time.Hour, f.buildPut(bucket, "photo"))
	f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
	require.Equal(t, f.now.Unix(), f.commitWithClockOffset(0, f.buildPut(bucket, "photo")).Unix())
}
