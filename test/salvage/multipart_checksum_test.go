package salvage

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestReencryptedMultipartUploadKeepsItsChecksumThroughARestore(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup, client, bucket, key := c.takeBackup(), c.photos.Client, &c.photos.Name, new("video")
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		ChecksumType: types.ChecksumTypeFullObject,
	})
	require.NoError(t, err)
	part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("a"),
	})
	require.NoError(t, err)
	completed, err := client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}},
		},
	})
	require.NoError(t, err)
	require.NotNil(t, completed.ChecksumCRC32)
	c.rotateDataKey()
	c.runReencryption()
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })

	c.runDrill(backup)
	head, err := client.HeadObject(t.Context(),
		&s3.HeadObjectInput{Bucket: bucket, Key: key, ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err)
	require.Equal(t, completed.ChecksumCRC32, head.ChecksumCRC32)
}
