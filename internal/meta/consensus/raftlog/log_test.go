package raftlog

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"photostore/internal/cluster/model"
)

func openTestLog(t *testing.T, fileSystem vfs.FS) (*Log, State) {
	log, state, err := Open(fileSystem, "log", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return log, state
}

func buildEntries(term, firstIndex uint64, count, size int) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, count)
	for offset := range entries {
		entries[offset] = &raftpb.Entry{
			Term: new(term), Index: new(firstIndex + uint64(offset)),
			Type: raftpb.EntryNormal.Enum(), Data: make([]byte, size),
		}
	}
	return entries
}

// The reference is Raft's own in-memory storage.
func TestLogMatchesMemoryStorage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	disk, expected := vfs.NewCrashableMem(), raft.NewMemoryStorage()
	log, _ := openTestLog(t, disk)
	for term := uint64(1); term <= 500; term++ {
		first, _ := expected.FirstIndex()
		last, _ := expected.LastIndex()
		index := first + random.Uint64N(last+2-first)
		switch draw := random.IntN(20); {
		case draw < 15:
			entries := buildEntries(term, max(index, last-min(last, 4)), 1+random.IntN(8), 1+random.IntN(9))
			require.NoError(t, errors.Join(log.Append(State{Term: term}, entries, true), expected.Append(entries)))
		case draw < 16 && index <= last:
			require.NoError(t, errors.Join(log.Truncate(index), expected.Compact(index)))
		case draw < 17:
			snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(term), Index: new(index)}}
			require.NoError(t, errors.Join(log.Reset(model.NewHistory(model.EntryID{Term: term, Index: index})),
				expected.ApplySnapshot(snapshot)))
		default:
			require.NoError(t, log.Append(State{Term: term}, nil, true))
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, log.Close())
			var state State
			log, state = openTestLog(t, disk)
			require.Equal(t, term, state.Term)
		}
		requireSameEntries(t, expected, log)
	}
	require.NoError(t, log.Close())
}

func requireSameEntries(t *testing.T, expected *raft.MemoryStorage, log *Log) {
	first, _ := expected.FirstIndex()
	last, _ := expected.LastIndex()
	lastTerm, _ := expected.Term(last)
	require.Equal(t, model.EntryID{Term: lastTerm, Index: last}, log.GetHistory().GetLastEntry())
	require.Equal(t, []uint64{first, last}, []uint64{log.base.Index + 1, log.GetLastEntry().Index})
	for index := first - min(first, 2); index <= last+1; index++ {
		expectedTerm, expectedErr := expected.Term(index)
		term, err := log.Term(index)
		require.Equal(t, []any{expectedTerm, expectedErr}, []any{term, err})
		if index == last+1 || first > last {
			continue
		}
		expectedEntries, expectedErr := expected.Entries(index, last+1, math.MaxUint64)
		entries, err := log.Entries(index, last+1, math.MaxUint64)
		require.Equal(t, expectedErr, err)
		require.True(t, proto.Equal(&raftpb.Message{Entries: expectedEntries}, &raftpb.Message{Entries: entries}))
	}
}

func TestSizeLimits(t *testing.T) {
	const entryBytes = 1 << 20
	log, _ := openTestLog(t, vfs.NewMem())
	defer log.Close()
	for index := uint64(1); index <= 40; index++ {
		require.NoError(t, log.Append(State{}, buildEntries(1, index, 1, entryBytes-entryOverheadBytes), false))
	}
	require.Len(t, log.tail, maxTailBytes/entryBytes)
	for _, low := range []uint64{1, 30} {
		for maxBytes, expectedCount := range map[uint64]int{0: 1, 3*entryBytes + 1: 3} {
			entries, err := log.Entries(low, 41, maxBytes)
			require.NoError(t, err)
			require.Len(t, entries, expectedCount)
		}
	}
	index, err := log.FindTruncationIndex(10*entryBytes - 1)
	require.NoError(t, err)
	require.NoError(t, log.Truncate(index))
	require.EqualValues(t, 10*entryBytes, log.GetSize())
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	var isFailing atomic.Bool
	log, _ := openTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") {
			return errorfs.ErrInjected
		}
		return nil
	})))
	isFailing.Store(true)
	require.Panics(t, func() { _ = log.Append(State{}, buildEntries(1, 1, 1, 1), true) })
	require.Zero(t, log.GetLastEntry().Index)
}

func TestHistoryOutlivesTruncationAndRestart(t *testing.T) {
	disk := vfs.NewMem()
	log, _ := openTestLog(t, disk)
	for term := range uint64(5) {
		require.NoError(t, log.Append(State{}, buildEntries(10*term+1, 7*term+1, 7, 1), true))
	}
	expected := log.GetHistory()
	require.Len(t, expected.TermStarts, 5)
	require.NoError(t, errors.Join(log.Truncate(17), log.Close()))
	log, _ = openTestLog(t, disk)
	require.Equal(t, expected, log.GetHistory())
	require.NoError(t, log.Close())
}
