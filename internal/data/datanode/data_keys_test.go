package datanode

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// The leader announces no key here, so only the write itself makes the node store one.
func TestBlobIsAcknowledgedOnlyWithItsDataKeyOnTheDisk(t *testing.T) {
	c, key, data := newTestCluster(t), model.GenerateDataKey(), []byte("0123456789")
	c.startNode("")
	request := c.newPutRequest(data)
	request.Descriptor = seal.GenerateCipher(&key, 0).SealDescriptor(&seal.Descriptor{}, request.Bucket, request.Key)
	_, err := c.putBlob(request, data)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	_, err = c.getBlob(request, 0, 1)
	require.Equal(t, model.CodeBlobMissing, model.CodeOf(err))

	c.mutex.Lock()
	c.dataKeys = []model.DataKey{key}
	c.mutex.Unlock()
	_, err = c.putBlob(request, data)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(c.config.Directory, key.ID.String()+"-*.key"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
}

func TestFailedSyncOfADataKeyFailsTheDisk(t *testing.T) {
	c := newTestCluster(t)
	var isKeyRenamed atomic.Bool
	c.config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.HasSuffix(operation.Path, ".key") {
			isKeyRenamed.Store(true)
		}
		if operation.Kind == errorfs.OpFileSync && isKeyRenamed.Swap(false) {
			return syscall.EIO
		}
		return nil
	}))
	key, data := model.GenerateDataKey(), []byte("0123456789")
	c.dataKeys = []model.DataKey{key}
	c.startNode("")
	request := c.newPutRequest(data)
	request.Descriptor = seal.GenerateCipher(&key, 0).SealDescriptor(&seal.Descriptor{}, request.Bucket, request.Key)
	_, err := c.putBlob(request, data)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.ErrorContains(t, (*c.readiness.Load())(), "has failed")
}
