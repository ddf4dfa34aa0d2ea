package datanode

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

func TestListRecordsPagesThroughNamesAndDescriptors(t *testing.T) {
	c, data := newTestCluster(t), []byte("data")
	c.startNode("")
	var expected, actual []wire.StoredRecord
	for index := range 100 {
		put := c.newPutRequest(data)
		if index > 0 {
			put.Descriptor = bytes.Repeat([]byte{byte(100 + index)}, model.MaxDescriptorSize)
		}
		_, err := c.putBlob(put, data)
		require.NoError(t, err)
		ref := model.BlobRef{ID: put.ID, Size: uint32(len(data)), CRC: put.CRC}
		expected = append(expected, wire.StoredRecord{
			Ref: ref, Bucket: put.Bucket, Key: put.Key, Descriptor: put.Descriptor,
		})
	}
	registration, pageCount := c.getHeartbeat().Registration, 0
	for from := new(wire.CopyPosition); from != nil; pageCount++ {
		request := &wire.ListCopiesRequest{DiskID: registration.Disk, From: *from, EndPartition: testPartitionCount}
		page, err := wire.MethodListRecords.Call(t.Context(), c.client, registration.Address, request)
		require.NoError(t, err)
		actual, from = append(actual, page.Records...), page.Next
	}
	require.ElementsMatch(t, expected, actual)
	require.Greater(t, pageCount, 1)
}
