package pebblecheck

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/pebblelog"
	"photostore/internal/base/pebblewipe"
)

const testDirectory = "database"

// testDatabase stores one numbered row in each batch.
type testDatabase struct {
	*pebble.DB
	chain    *Chain
	rowCount int
}

func buildTestOptions(disk vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS: disk, FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true,
		Logger: pebblelog.Logger{Target: slog.New(slog.DiscardHandler)}, L0StopWritesThreshold: 1000,
	}
	options.Experimental.FileCacheShards = 1
	pebblewipe.Configure(options, testDirectory)
	return options
}

// openTestDatabase requires that the rows of a database that opens have no gap.
func openTestDatabase(t *testing.T, disk vfs.FS) (*testDatabase, error) {
	database, chain, err := Open(testDirectory, buildTestOptions(disk), []byte("chain"))
	if err != nil {
		return nil, err
	}
	opened := &testDatabase{DB: database, chain: chain}
	rows, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte("row")})
	require.NoError(t, err)
	for rows.First(); rows.Valid(); rows.Next() {
		require.Equal(t, fmt.Sprintf("row-%06d", opened.rowCount), string(rows.Key()))
		opened.rowCount++
	}
	require.NoError(t, rows.Close())
	return opened, nil
}

// addRows writes as a release without a chain does if d.chain is nil.
func (d *testDatabase) addRows(t *testing.T, rowCount, valueBytes int, options *pebble.WriteOptions) {
	for range rowCount {
		batch := d.NewBatch()
		require.NoError(t, batch.Set(fmt.Appendf(nil, "row-%06d", d.rowCount), make([]byte, valueBytes), nil))
		if d.chain == nil {
			require.NoError(t, batch.Commit(options))
		} else {
			require.NoError(t, d.chain.Commit(batch, options))
		}
		require.NoError(t, batch.Close())
		d.rowCount++
	}
}

// createTestDisk returns a database with two tables and two unflushed write-ahead logs.
func createTestDisk(t *testing.T, hasChain, hasLateCompaction bool) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	database := &testDatabase{}
	for start := range 3 {
		var err error
		if hasChain {
			database, err = openTestDatabase(t, disk)
		} else {
			database.DB, err = pebble.Open(testDirectory, buildTestOptions(disk))
		}
		require.NoError(t, err)
		database.addRows(t, 3, 10, pebble.Sync)
		if start == 2 {
			// The first memtable after a replay has 1 MiB, and is too small to be flushed when it is full.
			database.addRows(t, 120, 10<<10, pebble.Sync)
			if hasLateCompaction {
				require.NoError(t, database.Compact(t.Context(), []byte("row-000000"), []byte("row-000001"), false))
			}
		}
		require.NoError(t, database.Close())
	}
	require.Len(t, listFiles(t, disk, ".log"), 2)
	return disk
}

func listFiles(t *testing.T, disk vfs.FS, part string) (paths []string) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, part) {
			paths = append(paths, disk.PathJoin(testDirectory, name))
		}
	}
	return paths
}

// damageFile returns a copy of disk. The file is missing if damage returns nil.
func damageFile(t *testing.T, disk *vfs.MemFS, path string, damage func([]byte) []byte) *vfs.MemFS {
	disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	file, err := disk.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), disk.Remove(path)))
	if content = damage(content); content != nil {
		file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return disk
}

func removeContent([]byte) []byte { return nil }

func TestDamageToAnyOlderFileIsCorruption(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"missing":   removeContent,
		"empty":     func(content []byte) []byte { return content[:0] },
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
	}
	for _, hasChain := range []bool{true, false} {
		disk := createTestDisk(t, hasChain, false)
		requireCorruption := func(path, name string, damage func([]byte) []byte) {
			damaged := damageFile(t, disk, path, damage)
			paths := listFiles(t, damaged, "")
			_, err := openTestDatabase(t, damaged)
			require.True(t, pebble.IsCorruptionError(err), "%s, %s, chain %t: %v", path, name, hasChain, err)
			require.Equal(t, paths, listFiles(t, damaged, ""), "a refused database keeps its files")
		}
		manifestName, err := atomicfs.ReadMarker(disk, testDirectory, "manifest")
		require.NoError(t, err)
		manifest, olderLog := disk.PathJoin(testDirectory, manifestName), listFiles(t, disk, ".log")[0]
		for _, path := range append(listFiles(t, disk, ".sst"), manifest, olderLog) {
			for name, damage := range damages {
				requireCorruption(path, name, damage)
			}
		}
		for _, path := range listFiles(t, disk, "marker.") {
			requireCorruption(path, "missing", removeContent)
		}
		requireCorruption(manifest, "last record", func(content []byte) []byte {
			content[len(content)-10] ^= 1
			return content
		})
		requireCorruption(olderLog, "log number", func(content []byte) []byte {
			content[7]++
			return content
		})
		database, err := openTestDatabase(t, disk)
		require.NoError(t, err)
		require.Equal(t, 129, database.rowCount)
		require.NoError(t, database.Close())
	}
}

func TestChainFindsGapThatCompactionHidesFromManifest(t *testing.T) {
	disk := createTestDisk(t, true, true)
	disk = damageFile(t, disk, listFiles(t, disk, ".log")[0], removeContent)
	require.NoError(t, CheckFiles(disk, testDirectory))
	for range 2 {
		_, err := openTestDatabase(t, disk)
		require.True(t, pebble.IsCorruptionError(err), "%v", err)
	}
}

// A start that is killed between its flush and the creation of its log leaves no log.
func TestCheckpointOpensAfterAStartWithoutWriteAheadLog(t *testing.T) {
	disk := createTestDisk(t, true, false)
	database, err := openTestDatabase(t, disk)
	require.NoError(t, err)
	require.NoError(t, database.Close())
	for _, path := range listFiles(t, disk, ".log") {
		require.NoError(t, disk.Remove(path))
	}
	database, err = openTestDatabase(t, disk)
	require.NoError(t, err)
	require.NoError(t, errors.Join(database.Checkpoint("checkpoint", pebble.WithFlushedWAL()), database.Close()))
	checkpoint, _, err := Open("checkpoint", &pebble.Options{FS: disk, ReadOnly: true}, []byte("chain"))
	require.NoError(t, err)
	require.NoError(t, checkpoint.Close())
}

func TestPowerLossIsNotCorruption(t *testing.T) {
	random, disk, syncedCount := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem(), 0
	for range 100 {
		database, err := openTestDatabase(t, disk)
		require.NoError(t, err)
		require.GreaterOrEqual(t, database.rowCount, syncedCount)
		for range random.IntN(6) {
			switch random.IntN(5) {
			case 0:
				database.addRows(t, 1, 10, pebble.Sync)
				syncedCount = database.rowCount
			case 1:
				_, err = database.AsyncFlush()
			case 2:
				err = database.Compact(t.Context(), []byte("row-000000"), []byte("row-000001"), false)
			default:
				database.addRows(t, random.IntN(20), 10<<10, pebble.NoSync)
			}
			require.NoError(t, err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		require.NoError(t, database.Close())
	}
}

func TestSystemErrorIsNotCorruption(t *testing.T) {
	disk := createTestDisk(t, true, false)
	for _, part := range []string{"MANIFEST", ".sst", ".log"} {
		err := CheckFiles(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, part) {
				return syscall.EMFILE
			}
			return nil
		})), testDirectory)
		require.ErrorIs(t, err, syscall.EMFILE)
		require.False(t, pebble.IsCorruptionError(err), "%v", err)
	}
}

func TestMissingFormatMarkerBeforeTheFirstFlushIsCorruption(t *testing.T) {
	disk := vfs.NewMem()
	database, err := openTestDatabase(t, disk)
	require.NoError(t, err)
	database.addRows(t, 1, 10, pebble.Sync)
	require.NoError(t, database.Close())
	require.Empty(t, listFiles(t, disk, ".sst"))
	require.NoError(t, disk.Remove(listFiles(t, disk, "marker.format-version.")[0]))
	_, err = openTestDatabase(t, disk)
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
}
