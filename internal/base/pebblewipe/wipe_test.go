package pebblewipe

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// deadPattern matches the suffix of a deleted key and an overwritten or deleted value.
var deadPattern = regexp.MustCompile(`dead-(key|value)`)

func listFilesWithDeadRows(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		// Pebble may remove an obsolete file at any time.
		content, _ := os.ReadFile(filepath.Join(directory, entry.Name()))
		if deadPattern.Match(content) {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestPassLeavesNoDeadRowInAnyFile(t *testing.T) {
	const keyCount = 3000
	for seed := range uint64(6) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		options := &pebble.Options{FS: vfs.Default, MemTableSize: 64 << 10, FormatMajorVersion: pebble.FormatNewest}
		options.TargetFileSizes[0] = 8 << 10
		options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		eraser := Configure(options, directory)
		eraser.chunkBytes = 32 << 10
		database, err := pebble.Open(directory, options)
		require.NoError(t, err)

		liveValue := bytes.Repeat([]byte("live"), 20)
		formatKey := func(number int, suffix string) []byte { return fmt.Appendf(nil, "%05d%s", number, suffix) }
		order := random.Perm(keyCount)
		for _, number := range order {
			require.NoError(t, database.Set(formatKey(number, ""), liveValue, pebble.NoSync))
		}
		// Few rows die, so that Pebble sees no reason to compact them.
		dying := order[:keyCount/100]
		for _, number := range dying {
			require.NoError(t, database.Set(formatKey(number, ""), []byte("dead-value"), pebble.NoSync))
			require.NoError(t, database.Set(formatKey(number, "dead-key"), liveValue, pebble.NoSync))
		}
		require.NoError(t, database.Compact(t.Context(), nil, endKey, false))
		snapshot := database.NewSnapshot()
		for _, number := range dying {
			require.NoError(t, database.Set(formatKey(number, ""), liveValue, pebble.NoSync))
			require.NoError(t, database.Delete(formatKey(number, "dead-key"), pebble.Sync))
		}
		if seed%2 == 0 {
			require.NoError(t, database.Compact(t.Context(), nil, endKey, false))
		}
		cursor, err := eraser.RunStep(t.Context(), database, Cursor{})
		require.NoError(t, err)
		require.Zero(t, cursor, "the snapshot holds the pass")
		require.NoError(t, snapshot.Close())
		require.NotEmpty(t, listFilesWithDeadRows(t, directory))

		for !cursor.IsDone {
			cursor, err = eraser.RunStep(t.Context(), database, cursor)
			require.NoError(t, err)
		}
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		rowCount := 0
		for iterator.First(); iterator.Valid(); iterator.Next() {
			require.Equal(t, liveValue, iterator.Value())
			rowCount++
		}
		require.Equal(t, keyCount, rowCount)
		require.NoError(t, iterator.Close())
		require.NoError(t, database.Close())
		require.Empty(t, listFilesWithDeadRows(t, directory), "seed %d", seed)
	}
}

// openWithoutCompactions returns a database that is like one whose compactions are all busy with other tables.
func openWithoutCompactions(t *testing.T, listener *pebble.EventListener) (*pebble.DB, *Eraser) {
	options := &pebble.Options{
		FS: vfs.Default, DisableAutomaticCompactions: true, EventListener: listener, LBaseMaxBytes: 4 << 10,
	}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	eraser := Configure(options, t.TempDir())
	database, err := pebble.Open(eraser.directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database, eraser
}

func requireErased(t *testing.T, database *pebble.DB, eraser *Eraser, cursor Cursor) {
	for err := error(nil); !cursor.IsDone; require.NoError(t, err) {
		cursor, err = eraser.RunStep(t.Context(), database, cursor)
	}
	require.Empty(t, listFilesWithDeadRows(t, eraser.directory))
}

func TestPassErasesATableOfOneKey(t *testing.T) {
	for _, key := range []string{"dead-key", "dead-key\x00\x00", "dead-key\x01"} {
		database, eraser := openWithoutCompactions(t, nil)
		require.NoError(t, database.Delete([]byte(key), pebble.NoSync))
		requireErased(t, database, eraser, Cursor{})
	}
}

func TestSnapshotThatOpensDuringAStepKeepsNoProbe(t *testing.T) {
	var database *pebble.DB
	var openOnce sync.Once
	snapshots := make(chan *pebble.Snapshot, 1)
	database, eraser := openWithoutCompactions(t, &pebble.EventListener{TableCreated: func(pebble.TableCreateInfo) {
		openOnce.Do(func() { snapshots <- database.NewSnapshot() })
	}})
	require.NoError(t, database.Delete([]byte("dead-key"), pebble.NoSync))
	require.NoError(t, database.Set([]byte("live-key"), nil, pebble.NoSync))
	cursor, err := eraser.RunStep(t.Context(), database, Cursor{})
	require.NoError(t, err)
	require.NoError(t, (<-snapshots).Close())
	requireErased(t, database, eraser, cursor)
}

func TestPassErasesKeysBeyondTheLastLevel(t *testing.T) {
	database, eraser := openWithoutCompactions(t, nil)
	require.NoError(t, database.Set([]byte("a"), make([]byte, 1<<20), pebble.NoSync))
	require.NoError(t, database.Compact(t.Context(), nil, endKey, false))
	require.NoError(t, database.Delete([]byte("dead-key"), pebble.NoSync))
	requireErased(t, database, eraser, Cursor{NextKey: []byte("b")})
}
