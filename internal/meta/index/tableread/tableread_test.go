package tableread

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testKeyCount = 1500

// formatKey returns keys of which some are prefixes of others.
func formatKey(number int) []byte { return fmt.Appendf(nil, "k/users/%d", number) }

func newTestLoader(t *testing.T) (*pebble.DB, *Loader) {
	options := &pebble.Options{
		FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6, LBaseMaxBytes: 16 << 10,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 100,
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{BlockSize: 256, FilterPolicy: bloom.FilterPolicy(4)}
		options.TargetFileSizes[level] = 8 << 10
	}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	database, err := pebble.Open("database", options)
	require.NoError(t, err)
	loader := NewLoader(Config{
		Database: database, Options: options, Directory: "database", LowerBound: []byte("k"), UpperBound: []byte("l"),
		MaxMemoryBytes: 1 << 30, MaxTableCount: 1 << 20,
	})
	t.Cleanup(func() {
		require.NoError(t, loader.Close())
		require.Zero(t, loader.GetMemoryBytes())
		require.NoError(t, database.Close())
	})
	return database, loader
}

func loadFlushedVersion(t *testing.T, loader *Loader) *Version {
	require.NoError(t, loader.config.Database.Flush())
	version, err := loader.LoadVersion(t.Context(), 4)
	require.NoError(t, err)
	return version
}

func TestVersionHasTheNewestFlushedValueOfEachKey(t *testing.T) {
	database, loader := newTestLoader(t)
	random, values := rand.New(rand.NewPCG(1, 1)), make([]string, testKeyCount)
	const roundCount = 60
	knownCount := 0
	for round := range roundCount {
		for range 1 + random.IntN(600) {
			// The first keys change so often that their entries span blocks.
			number := random.IntN([]int{3, testKeyCount}[random.IntN(2)])
			if random.IntN(4) == 0 {
				values[number] = ""
				require.NoError(t, database.Delete(formatKey(number), nil))
			} else {
				values[number] = strings.Repeat(fmt.Sprint(random.Uint64()), 1+random.IntN(1<<random.IntN(10)))
				require.NoError(t, database.Set(formatKey(number), []byte(values[number]), nil))
			}
			if random.IntN(300) == 0 {
				start, end := formatKey(number), formatKey(number+random.IntN(100))
				for other := range values {
					if key := string(formatKey(other)); key >= string(start) && key < string(end) {
						values[other] = ""
					}
				}
				if string(start) < string(end) {
					require.NoError(t, database.DeleteRange(start, end, nil))
				}
			}
			// A snapshot keeps the older entries of a key in its table.
			if round > roundCount/2 && random.IntN(20) == 0 {
				snapshot := database.NewSnapshot()
				t.Cleanup(func() { require.NoError(t, snapshot.Close()) })
			}
		}
		require.NoError(t, database.Set([]byte("j/other"), nil, nil))
		require.NoError(t, database.DeleteRange([]byte("j/p"), []byte("k"), nil))
		require.NoError(t, database.DeleteRange([]byte("l"), []byte("m"), nil))
		version := loadFlushedVersion(t, loader)
		for number, expected := range values {
			if value, isKnown := version.AppendValue(nil, formatKey(number)); isKnown {
				require.Equal(t, expected, string(value), "key %d in round %d", number, round)
				knownCount++
			}
			require.True(t, expected == "" || version.MayContain(formatKey(number)), "key %d", number)
		}
	}
	// A compaction may remove a table before it is opened.
	require.Greater(t, knownCount, roundCount*testKeyCount/2)
}

func TestTableWithOnlyRangeDeletionsHasNoKey(t *testing.T) {
	database, loader := newTestLoader(t)
	require.NoError(t, database.DeleteRange([]byte("j"), []byte("k"), nil))
	require.NoError(t, database.DeleteRange([]byte("l"), []byte("m"), nil))
	value, _ := loadFlushedVersion(t, loader).AppendValue(nil, formatKey(1))
	require.Empty(t, value)
}

func TestKeyOfUnreadableTableIsUnknown(t *testing.T) {
	faults := map[string]func(*testing.T, *Loader) *Version{
		"memory limit": func(t *testing.T, loader *Loader) *Version {
			loader.config.MaxMemoryBytes = 0
			return loadFlushedVersion(t, loader)
		},
		"descriptor limit": func(t *testing.T, loader *Loader) *Version {
			loader.config.MaxTableCount = 0
			return loadFlushedVersion(t, loader)
		},
		"closed": func(t *testing.T, loader *Loader) *Version {
			version := loadFlushedVersion(t, loader)
			require.NoError(t, loader.Close())
			return version
		},
		"corrupt": func(t *testing.T, loader *Loader) *Version {
			version := loadFlushedVersion(t, loader)
			for number := range loader.tables {
				file, err := loader.config.Options.FS.OpenReadWrite(fmt.Sprintf("database/%s.sst", number), "")
				require.NoError(t, err)
				_, err = file.WriteAt([]byte{0xff, 0xff}, 20)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			return version
		},
	}
	for name, loadVersion := range faults {
		t.Run(name, func(t *testing.T) {
			database, loader := newTestLoader(t)
			require.NoError(t, database.Set(formatKey(1), []byte("value"), nil))
			_, isKnown := loadVersion(t, loader).AppendValue(nil, formatKey(1))
			require.False(t, isKnown)
		})
	}
}

func TestInterruptedLoadIsContinuedByTheNextOne(t *testing.T) {
	database, loader := newTestLoader(t)
	require.NoError(t, database.Set(formatKey(1), []byte("value"), nil))
	require.NoError(t, database.Flush())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	version, err := loader.LoadVersion(ctx, 1)
	require.NoError(t, err)
	_, isKnown := version.AppendValue(nil, formatKey(1))
	require.True(t, version.IsPartial && !isKnown && version.MayContain(formatKey(1)))

	version = loadFlushedVersion(t, loader)
	value, _ := version.AppendValue(nil, formatKey(1))
	require.False(t, version.IsPartial)
	require.Equal(t, "value", string(value))
}
