package datanode

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

func (c *testCluster) getSealedBlob(put *wire.PutBlobRequest, offset, length uint32) (*buffer.Buffer, error) {
	request := &wire.GetBlobRequest{DiskID: put.DiskID, ID: put.ID, CRC: put.CRC, Offset: offset, Length: length}
	_, payload, err := wire.MethodGetSealedBlob.CallWithPayload(c.t.Context(),
		c.client, c.getHeartbeat().Registration.Address, request, nil)
	return payload, err
}

// flipStoredByte inverts the first byte of data in the file that holds it.
func (c *testCluster) flipStoredByte(data []byte) {
	paths, err := filepath.Glob(filepath.Join(c.config.Directory, "*"))
	require.NoError(c.t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The node replaces some files.
		if offset := bytes.Index(content, data); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(c.t, err)
			_, err = file.WriteAt([]byte{^data[0]}, int64(offset))
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
			return
		}
	}
	require.Fail(c.t, "no file holds the blob")
}

func TestOnlyAVerifiedReadFlagsACopy(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems verify every read")
	}
	const size = 300_000
	c, data := newTestCluster(t), make([]byte, size)
	rand.Read(data)
	c.startNode("")
	put := c.newPutRequest(data)
	_, err := c.putBlob(put, data)
	require.NoError(t, err)
	payload, err := c.getSealedBlob(put, 65_536, 131_072)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data[65_536:][:131_072], payload.Bytes))
	_, err = c.getSealedBlob(put, 1, size)
	require.Equal(t, model.CodeInvalidArgument, model.CodeOf(err))

	c.flipStoredByte(data)
	payload, err = c.getSealedBlob(put, 0, size)
	require.NoError(t, err)
	require.Equal(t, ^data[0], payload.Bytes[0])
	_, err = c.getBlob(put, 0, 10)
	require.Equal(t, model.CodeBlobCorrupt, model.CodeOf(err))
	_, err = c.getSealedBlob(put, 0, size)
	require.Equal(t, model.CodeBlobCorrupt, model.CodeOf(err))
}
