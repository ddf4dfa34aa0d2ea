package salvage

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

type multipartCase struct {
	partSizes    []int
	algorithm    types.ChecksumAlgorithm
	checksumType types.ChecksumType
	// hasCompletionChecksum means that only CompleteMultipartUpload names an algorithm.
	hasCompletionChecksum bool
}

// putMultipartObject gives the parts the numbers 1, 3, 5 and so on.
func (c *testCluster) putMultipartObject(key string, test multipartCase) (content []byte) {
	client, bucket := c.photos.Client, &c.photos.Name
	upload, err := client.CreateMultipartUpload(c.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: &key, ChecksumAlgorithm: test.algorithm, ChecksumType: test.checksumType,
	})
	require.NoError(c.t, err)
	completion := &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{},
	}
	for index, size := range test.partSizes {
		body, number := make([]byte, size), new(int32(1+2*index))
		rand.Read(body)
		part, err := client.UploadPart(c.t.Context(), &s3.UploadPartInput{
			Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body),
			ChecksumAlgorithm: test.algorithm,
		}, func(options *s3.Options) {
			options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		})
		require.NoError(c.t, err)
		content = append(content, body...)
		completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts, types.CompletedPart{
			PartNumber: number, ETag: part.ETag, ChecksumSHA256: part.ChecksumSHA256,
		})
	}
	if test.hasCompletionChecksum {
		checksum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content))
		completion.ChecksumCRC32 = new(base64.StdEncoding.EncodeToString(checksum))
		completion.ChecksumType = types.ChecksumTypeFullObject
	}
	_, err = client.CompleteMultipartUpload(c.t.Context(), completion)
	require.NoError(c.t, err)
	return content
}

func (c *testCluster) readPartAttributes(key string) s3.GetObjectAttributesOutput {
	output, err := c.photos.Client.GetObjectAttributes(c.t.Context(), &s3.GetObjectAttributesInput{
		Bucket: &c.photos.Name, Key: &key, ObjectAttributes: types.ObjectAttributes("").Values(),
	})
	require.NoError(c.t, err)
	return s3.GetObjectAttributesOutput{ETag: output.ETag, Checksum: output.Checksum, ObjectParts: output.ObjectParts}
}

// Each subtest leaves only one kind of blobs on the disk.
func TestRestoreKeepsTheETagPartsAndChecksumOfAMultipartObject(t *testing.T) {
	t.Parallel()
	cases := map[string]multipartCase{
		"plain":     {partSizes: []int{minPartSize, 0}},
		"full":      {partSizes: []int{7}, algorithm: "CRC32", checksumType: "FULL_OBJECT"},
		"completed": {partSizes: []int{minPartSize, 3}, hasCompletionChecksum: true},
		"composite": {partSizes: []int{minPartSize + 1, minPartSize, minPartSize, minPartSize, 9}, algorithm: "SHA256"},
	}
	const rewrittenBlobCount = 6
	for name, rewriteBlobs := range map[string]func(c *testCluster, backup string){
		"upload":        nil,
		"salvaged copy": (*testCluster).runDrill,
		"re-encryption": func(c *testCluster, _ string) {
			c.rotateDataKey()
			c.runReencryption()
		},
		"copy onto itself": func(c *testCluster, _ string) {
			for key := range cases {
				_, err := c.photos.Client.CopyObject(c.t.Context(), &s3.CopyObjectInput{
					Bucket: &c.photos.Name, Key: &key, CopySource: new("photos/" + key), MetadataDirective: "REPLACE",
				})
				require.NoError(c.t, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUnreplicatedCluster(t, 1)
			backup := c.takeBackup()
			objects, expected := map[string][]byte{}, map[string]s3.GetObjectAttributesOutput{}
			for key, test := range cases {
				objects[key] = c.putMultipartObject(key, test)
				expected[key] = c.readPartAttributes(key)
				require.EqualValues(t, len(test.partSizes), *expected[key].ObjectParts.TotalPartsCount)
			}
			if rewriteBlobs != nil {
				rewriteBlobs(c, backup)
				c.WaitForCollection("data-1")
				harness.WaitUntil(t, func() error { return c.checkCopyCount(rewrittenBlobCount) })
			}
			c.runDrill(backup)
			c.photos.RequireObjects(objects)
			for key := range cases {
				require.Equal(t, expected[key], c.readPartAttributes(key), key)
			}
		})
	}
}
