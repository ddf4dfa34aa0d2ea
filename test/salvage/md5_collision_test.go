package salvage

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// checkRestoreOfMD5Collision stores two versions with one MD5 digest, and collects the first after the backup.
// It returns an error if the restore keeps that version, whose bytes are on no disk.
func checkRestoreOfMD5Collision(t *testing.T, calculation aws.RequestChecksumCalculation) error {
	first, err := hex.DecodeString("4dc968ff0ee35c209572d4777b721587d36fa7b21bdc56b74a3dc0783e7b9518" +
		"afbfa200a8284bf36e8e4b55b35f427593d849676da0d1555d8360fb5f07fea2")
	require.NoError(t, err)
	second := bytes.Clone(first)
	second[35], second[55] = 0x02, 0xd5
	c := startUnreplicatedCluster(t, 1)
	bucket := c.CreateVersionedBucket("versioned")
	putVersion := func(content []byte) *s3.PutObjectOutput {
		output, err := bucket.Client.PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: &bucket.Name, Key: new("photo"), Body: bytes.NewReader(content)},
			func(options *s3.Options) { options.RequestChecksumCalculation = calculation })
		require.NoError(t, err)
		return output
	}
	deleted, current := putVersion(first), putVersion(second)
	require.Equal(t, deleted.ETag, current.ETag)
	backup := c.takeBackup()
	_, err = bucket.Client.DeleteObject(t.Context(),
		&s3.DeleteObjectInput{Bucket: &bucket.Name, Key: new("photo"), VersionId: deleted.VersionId})
	require.NoError(t, err)
	c.rotateDataKey()
	c.runReencryption()
	c.WaitForCollection("data-1")
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })

	c.runDrill(backup)
	bucket.RequireObject("photo", second)
	if count := len(harness.ListVersions(t, bucket)); count != 1 {
		return fmt.Errorf("the key has %d versions, expected 1", count)
	}
	return nil
}

func TestRestoreDoesNotRepairAVersionFromACopyWithAnotherChecksum(t *testing.T) {
	require.NoError(t, checkRestoreOfMD5Collision(t, aws.RequestChecksumCalculationWhenSupported))
}

func TestRestoreDistinguishesVersionsWithEqualMD5AndNoChecksum(t *testing.T) {
	require.NoError(t, checkRestoreOfMD5Collision(t, aws.RequestChecksumCalculationWhenRequired))
}
