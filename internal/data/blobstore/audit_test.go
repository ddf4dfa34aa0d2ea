package blobstore

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

func requireFetchCode(t *testing.T, store *Store, expected model.Code, ref model.BlobRef) {
	t.Helper()
	var actual error
	store.FetchBlobs(t.Context(), diskqueue.Repair, []model.BlobRef{ref},
		func(_ int, _ Blob, err error) { actual = err })
	requireCode(t, expected, actual)
}

func TestAuditOfAnUnmountedDiskProvesNothing(t *testing.T) {
	t.Parallel()
	directory, generator := filepath.Join(t.TempDir(), "data"), newBlobGenerator(1)
	store := openStore(t, Options{Directory: directory})
	stored, absent := putBlobs(t, store, generator, 1, 100)[0].Ref, generator.generateBlob(1).Ref
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	for _, isDeep := range []bool{false, true} {
		requireCode(t, model.CodeUnavailable, store.NewAuditor().CheckBlob(stored, isDeep))
		requireCode(t, model.CodeUnavailable, store.NewAuditor().CheckBlob(absent, isDeep))
	}
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	require.NoError(t, store.NewAuditor().CheckBlob(stored, false))
	requireCode(t, model.CodeBlobMissing, store.NewAuditor().CheckBlob(absent, false))
}

func TestAuditTakesNoReadErrorForALoss(t *testing.T) {
	t.Parallel()
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"file system": func(errorfs.Op) bool { return true },
		"file":        func(op errorfs.Op) bool { return strings.HasSuffix(op.Path, segment.RecordSuffix) },
		"sector":      func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt },
	} {
		t.Run(name, func(t *testing.T) {
			disk := &faultyDevice{base: vfs.NewMem()}
			store := openStore(t, Options{FS: disk.wrap()})
			ref := putBlobs(t, store, newBlobGenerator(2), 1, 100)[0].Ref
			disk.setFault(func(op errorfs.Op) error {
				if isFailing(op) {
					return syscall.EIO
				}
				return nil
			})
			requireCode(t, model.CodeUnavailable, store.NewAuditor().CheckBlob(ref, true))
			require.EqualValues(t, 1, store.GetUsage().CorruptBlobs, "a repair must still replace the copy")
			disk.fault.Store(nil)
			require.NoError(t, store.NewAuditor().CheckBlob(ref, true))
		})
	}
}

func TestUnreadUploadLogMakesAbsenceUncertain(t *testing.T) {
	t.Parallel()
	s := openLoggedStore(t)
	ref := s.crashWithBacklog(1000)[0].Ref
	s.ssd.setFault(func(errorfs.Op) error { return syscall.EIO })
	requireCode(t, model.CodeUnavailable, s.open().NewAuditor().CheckBlob(ref, false))
	requireFetchCode(t, s.Store, model.CodeUnavailable, ref)
	require.True(t, s.MayHaveHiddenRecords())

	s.DiscardHiddenRecords()
	requireCode(t, model.CodeBlobMissing, s.NewAuditor().CheckBlob(ref, false))
	requireFetchCode(t, s.Store, model.CodeBlobMissing, ref)
}

func TestUnreadablePageMakesAbsenceUncertain(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	ref := putBlobs(t, openStore(t, Options{FS: memory}), newBlobGenerator(3), 1, 100)[0].Ref
	disk := &faultyDevice{base: memory.CrashClone(vfs.CrashCloneCfg{})}
	disk.failRequests(errorfs.OpFileReadAt, syscall.EIO)
	store := openStore(t, Options{FS: disk.wrap()})
	require.ErrorIs(t, store.NewAuditor().CheckBlob(ref, false), ErrUnreadablePages)
	requireFetchCode(t, store, model.CodeUnavailable, ref)
}
