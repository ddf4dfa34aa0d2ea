package datanode

import (
	"path/filepath"
	"testing"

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
