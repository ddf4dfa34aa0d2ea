package s3api

import (
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func buildInventory(id, destinationBucket string) *types.InventoryConfiguration {
	return &types.InventoryConfiguration{
		Id: &id, IsEnabled: new(true), IncludedObjectVersions: types.InventoryIncludedObjectVersionsAll,
		Filter:         &types.InventoryFilter{Prefix: new("a/")},
		OptionalFields: []types.InventoryOptionalField{"ObjectLockLegalHoldStatus", "Size"},
		Schedule:       &types.InventorySchedule{Frequency: types.InventoryFrequencyWeekly},
		Destination: &types.InventoryDestination{S3BucketDestination: &types.InventoryS3BucketDestination{
			Bucket: new("arn:aws:s3:::" + destinationBucket), Format: types.InventoryFormatCsv, Prefix: new("out"),
			Encryption: &types.InventoryEncryption{SSES3: &types.SSES3{}},
		}},
	}
}

func (c client) putInventory(configuration *types.InventoryConfiguration) (errorCode string) {
	_, err := c.newSDK().PutBucketInventoryConfiguration(c.t.Context(), &s3.PutBucketInventoryConfigurationInput{
		Bucket: &c.bucket, Id: configuration.Id, InventoryConfiguration: configuration,
	})
	if err != nil {
		require.NotEmpty(c.t, harness.GetErrorCode(err), err)
	}
	return harness.GetErrorCode(err)
}

func (c client) TestInventoryConfiguration(t *testing.T) {
	destination := c.withNewBucket()
	expected := []types.InventoryConfiguration{*buildInventory("a", c.bucket), *buildInventory("b", destination.bucket)}
	owner := c.withNewKey("--owner", c.bucket)
	require.Equal(t, "AccessDenied", owner.putInventory(&expected[1]))
	require.Empty(t, c.putInventory(&expected[1]))
	require.Empty(t, owner.putInventory(&expected[0]))
	listed, err := c.withOtherGateway().newSDK().ListBucketInventoryConfigurations(t.Context(),
		&s3.ListBucketInventoryConfigurationsInput{Bucket: &c.bucket})
	require.NoError(t, err)
	require.Equal(t, expected, listed.InventoryConfigurationList)

	require.Equal(t, "InvalidArgument", c.putInventory(buildInventory("c", "no-such-bucket")))
	require.Equal(t, "InvalidArgument", c.putInventory(buildInventory("..", c.bucket)))
	unsupported := buildInventory("c", c.bucket)
	unsupported.Destination.S3BucketDestination.Format = types.InventoryFormatOrc
	require.Equal(t, "NotImplemented", c.putInventory(unsupported))
	c.send("GET", "?inventory&id=a", "").expectTexts("Filter/Prefix", "a/")
	c.send("DELETE", "?inventory&id=a", "").expectStatus(204)
	for _, method := range []string{"GET", "DELETE"} {
		c.send(method, "?inventory&id=a", "").expectError(404, "NoSuchConfiguration")
	}
}

func (c client) TestInventoryReport(t *testing.T) {
	destination := c.withNewBucket()
	c.putKeys("a/null", "b/outside")
	c.enableObjectLock("")
	held := c.send("PUT", "a/null", "hello", legalHoldHeader).header.Get("X-Amz-Version-Id")
	marker := c.send("DELETE", "a/null", "").header.Get("X-Amz-Version-Id")
	require.Empty(t, c.putInventory(buildInventory("weekly", destination.bucket)))

	var reports []struct{ Manifest string }
	output := c.runPhotostore("inventory", "run", c.bucket, "--due", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &reports))
	require.Len(t, reports, 1)
	var manifest struct {
		FileSchema string
		Files      []struct{ Key string }
	}
	manifestKey := strings.TrimPrefix(reports[0].Manifest, "s3://"+destination.bucket+"/")
	require.NoError(t, json.Unmarshal([]byte(destination.send("GET", manifestKey, "").body), &manifest))
	require.Equal(t, "Bucket, Key, VersionId, IsLatest, IsDeleteMarker, Size, ObjectLockLegalHoldStatus",
		manifest.FileSchema)
	content, err := gzip.NewReader(strings.NewReader(destination.send("GET", manifest.Files[0].Key, "").body))
	require.NoError(t, err)
	rows, err := csv.NewReader(content).ReadAll()
	require.NoError(t, err)
	require.Equal(t, [][]string{
		{c.bucket, "a/null", marker, "true", "true", "", ""},
		{c.bucket, "a/null", held, "false", "false", "5", "ON"},
		{c.bucket, "a/null", "", "false", "false", "6", ""},
	}, rows)
	require.Regexp(t, c.bucket+` +weekly +CSV +\d{4}-`, c.runPhotostore("inventory", "list"))
}
