package keycolumns

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/stretchr/testify/require"
)

// drawKey returns keys that are prefixes of each other, are longer than stackKeySize, and contain escapes.
func drawKey(random *rand.Rand) []byte {
	key := []byte{byte('a' + random.IntN(3))}
	for range random.IntN(5) {
		key = append(key, [...]string{
			"/", "\x00", "\xff", "0", fmt.Sprintf("%016x", random.Uint64()), strings.Repeat("7", stackKeySize),
			fmt.Sprintf("%08x-2fa1-4d2e-883f-0016d3cca427", random.IntN(300)),
		}[random.IntN(7)]...)
	}
	return key
}

// writeTable gives each of the sorted keys, which may repeat, its position as its value.
func writeTable(t *testing.T, schema *colblk.KeySchema, keys [][]byte, blockBytes int) []byte {
	var file objstorage.MemObj
	writer := sstable.NewRawWriter(&file, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev6, KeySchema: schema, BlockSize: blockBytes, DisableValueBlocks: true,
	})
	for position, key := range keys {
		entry := pebble.MakeInternalKey(key, pebble.SeqNum(len(keys)-position), pebble.InternalKeyKindSet)
		require.NoError(t, writer.Add(entry, fmt.Append(nil, position), false))
	}
	require.NoError(t, writer.Close())
	return file.Data()
}

func drawSortedKeys(random *rand.Rand) [][]byte {
	keys := make([][]byte, 2000)
	for i := range keys {
		keys[i] = drawKey(random)
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func TestIteratorFindsTheSameRowsAsASortedList(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		keys := drawSortedKeys(random)
		schema := NewSchema(func([]byte) bool { return seed%2 == 0 || random.IntN(2) == 0 })
		reader, err := sstable.NewMemReader(writeTable(t, schema, keys, 256<<seed),
			sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(schema)})
		require.NoError(t, err)
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		require.NoError(t, err)
		for range 500 {
			sought := drawKey(random)
			position, _ := slices.BinarySearchFunc(keys, sought, bytes.Compare)
			entry := iterator.SeekGE(sought, 0)
			if random.IntN(2) == 0 {
				entry, position = iterator.SeekLT(sought, 0), position-1
			}
			for step := 0; step < 20 && position >= 0 && position < len(keys); step++ {
				require.NotNil(t, entry, "seed %d", seed)
				if !bytes.Equal(keys[position], entry.K.UserKey) ||
					fmt.Sprint(position) != string(entry.InPlaceValue()) {
					t.Fatalf("seed %d: row %s has key %q, expected row %d with %q",
						seed, entry.InPlaceValue(), entry.K.UserKey, position, keys[position])
				}
				if random.IntN(2) == 0 {
					entry, position = iterator.Next(), position+1
				} else {
					entry, position = iterator.Prev(), position-1
				}
			}
			require.Equal(t, position < 0 || position == len(keys), entry == nil, "seed %d", seed)
		}
		require.NoError(t, iterator.Close())
		require.NoError(t, reader.Close())
	}
}

func TestTableWithoutPackedBlocksEqualsThatOfPebblesDefaultSchema(t *testing.T) {
	t.Parallel()
	keys := drawSortedKeys(rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, writeTable(t, nil, keys, 4096),
		writeTable(t, NewSchema(func([]byte) bool { return false }), keys, 4096))
}
