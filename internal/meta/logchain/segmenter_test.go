package logchain

import (
	"context"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index"
)

// fullStore refuses every blob, and records its size.
type fullStore struct{ sizes []int }

func (s *fullStore) WriteRecoveryBlob(
	_ context.Context, owner indexcmd.AddRecoveryBlob, content []byte,
) (indexcmd.AddRecoveryBlob, error) {
	s.sizes = append(s.sizes, len(content))
	return owner, syscall.ENOSPC
}

func TestSegmentFitsTheReserveWhileNoPartitionIsWritable(t *testing.T) {
	opened, err := index.Open(index.Config{Directory: "/index", FS: vfs.NewMem(), CacheBytes: 8 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	initialize := &indexcmd.Initialize{
		Format: model.NewestFormat, PartitionCount: 8, ReplicaCount: 1,
		Settings: model.NewSettings(time.Minute, time.Minute), AccessKey: model.AccessKey{ID: "root", Secret: "secret"},
	}
	batch := indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: 1, Commands: []indexcmd.Command{{Initialize: initialize}},
	}
	_, err = opened.Apply([]model.Proposal{{Index: 1, Data: codec.Marshal(batch)}}, model.AppliedPosition{Index: 1})
	require.NoError(t, err)

	var run Run
	random := rand.NewChaCha8([32]byte{})
	for logIndex := range uint64(96) {
		proposal := make([]byte, 64<<10)
		_, _ = random.Read(proposal) // It never fails.
		run.Entries = append(run.Entries, model.LogEntry{ID: model.EntryID{Index: logIndex + 1}, Proposal: proposal})
	}
	store := &fullStore{}
	err = newSegmenter(NewKeeper(KeeperConfig{Index: opened, Blobs: store})).writeRunInParts(t.Context(), run)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Len(t, store.sizes, 1)
	require.Less(t, store.sizes[0], 2*fullDiskSegmentBytes, "the entries have 6 MiB")
}
