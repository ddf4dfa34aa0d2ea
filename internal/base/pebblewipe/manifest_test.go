package pebblewipe

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// markerCrashFS records the outcomes of a power loss right after each creation of a manifest's marker.
type markerCrashFS struct {
	*vfs.MemFS
	random  *rand.Rand
	crashes []*vfs.MemFS
}

func (f *markerCrashFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	const outcomeCount = 20
	file, err := f.MemFS.Create(path, category)
	if strings.Contains(path, "marker.manifest") {
		for range outcomeCount {
			f.crashes = append(f.crashes, f.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: f.random}))
		}
	}
	return file, err
}

func TestDatabaseOpensAfterAPowerLossDuringAChangeOfManifest(t *testing.T) {
	const directory = "/database"
	fileSystem := &markerCrashFS{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 0))}
	options := &pebble.Options{FS: fileSystem, DisableAutomaticCompactions: true}
	Configure(options, directory)
	database, err := pebble.Open(directory, options)
	require.NoError(t, err)
	fileSystem.crashes = nil
	for len(fileSystem.crashes) == 0 {
		require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.Sync))
		require.NoError(t, database.Flush())
	}
	require.NoError(t, database.Close())

	for _, crashed := range fileSystem.crashes {
		recovered, err := pebble.Open(directory, &pebble.Options{FS: crashed})
		require.NoError(t, err)
		value, closer, err := recovered.Get([]byte("key"))
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		require.NoError(t, closer.Close())
		require.NoError(t, recovered.Close())
	}
}
