package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
)

func TestCachedLookupDeclinesAMissAndAnInstallation(t *testing.T) {
	t.Parallel()
	f, _, _ := newColdFixture(t)
	f.rowCache = newRowCache(cacheSetBytes)
	lookups := []indexquery.ResolveQuery{{Bucket: "photos", Key: formatKey(2)}, {Bucket: "photos", Key: formatKey(4)}}
	_, _, _, err := f.LookUp(lookups[:1])
	require.NoError(t, err)
	_, _, _, err = f.LookUpCached(lookups)
	require.ErrorIs(t, err, ErrNotCached, "the second row was never read")

	expected, expectedState, _, err := f.LookUp(lookups)
	require.NoError(t, err)
	results, state, _, err := f.LookUpCached(lookups)
	require.NoError(t, err)
	require.Equal(t, expected, results)
	require.Equal(t, expectedState, state)

	f.lockDatabase()
	defer f.databaseLock.Unlock()
	_, _, _, err = f.LookUpCached(lookups)
	require.ErrorIs(t, err, ErrNotCached)
}
