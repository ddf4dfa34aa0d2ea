package uploadlog

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

func openLog(t testing.TB) *Log {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "owner"), nil, 0o600))
	log, _ := Open(Options{
		FS: vfs.Default, Directory: directory, MarkerName: "owner", SizeBytes: 16 << 20, Disk: 5,
		Logger: slog.New(slog.DiscardHandler), WriteTimeout: time.Hour, HungTimeout: time.Hour,
	})
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func appendText(t testing.TB, log *Log, text string) segment.Entry {
	stored := make(chan segment.Entry, 1)
	ref := model.BlobRef{Size: uint32(len(text)), CRC: model.ComputeCRC([]byte(text))}
	require.True(t, log.TryAppend(Write{
		Blob: segment.Blob{Ref: ref, Data: []byte(text)}, OnStored: func(e segment.Entry) { stored <- e },
	}))
	return <-stored
}

func containsText(log *Log, text string) bool {
	paths, _ := filepath.Glob(log.getPath("*"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

// ageFiles moves the files' times into the past.
func ageFiles(log *Log, age time.Duration) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, file := range log.files {
		file.createdAt = file.createdAt.Add(-age)
		if !file.releasedAt.IsZero() {
			file.releasedAt = file.releasedAt.Add(-age)
		}
	}
}

func TestReleasedRecordsAreErasedWithoutARequest(t *testing.T) {
	log := openLog(t)
	released, kept := appendText(t, log, "released photo"), appendText(t, log, "kept photo")
	log.ReleaseRecord(released)
	ageFiles(log, maxRetentionTime)
	require.Eventually(t, func() bool { return !containsText(log, "released photo") }, time.Minute, time.Millisecond)
	content, err := log.ReadExtent(kept.Segment, kept.GetExtent())
	require.NoError(t, err)
	address := segment.Address{Disk: 5, Segment: kept.Segment, Offset: kept.Offset}
	_, isValid := segment.DecodeRecord(content.Bytes, address)
	require.True(t, isValid)

	log.ReleaseRecord(kept)
	require.Eventually(t, func() bool { return log.GetStatus().UsedBytes == 0 }, time.Minute, time.Millisecond)
	require.False(t, containsText(log, "kept photo"))
}

func TestErasureRemovesAReturnedFileButNoneOfAnotherDisk(t *testing.T) {
	log := openLog(t)
	require.NoError(t, os.WriteFile(log.getFilePath(segment.UploadLogBit+3), []byte("returned photo"), 0o600))
	require.NoError(t, os.WriteFile(log.getPath("2147483651-0000000000000006.uploads"), []byte("other photo"), 0o600))
	require.NoError(t, log.WaitUntilErased(t.Context()))
	require.False(t, containsText(log, "returned photo"))
	require.True(t, containsText(log, "other photo"))
}
