package salvage

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/test/harness"
)

// putRefusedOverwrite sends a PUT of an existing key that the index refuses after its blob has been stored.
func (c *testCluster) putRefusedOverwrite(bucket *harness.Bucket, key string) {
	var accessKey struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	output := c.Run("key", "create", "--json", strings.ToLower(rand.Text()), "--write", bucket.Name, "--deny-deletes")
	require.NoError(c.t, json.Unmarshal([]byte(output), &accessKey))
	_, err := bucket.Client.PutObject(c.t.Context(),
		&s3.PutObjectInput{Bucket: &bucket.Name, Key: &key, Body: strings.NewReader("refused")},
		func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(accessKey.ID, accessKey.Secret, "")
		})
	require.Equal(c.t, "AccessDenied", harness.GetErrorCode(err))
}

func TestUploadThatFailedOnOneOwnerReplacesNothing(t *testing.T) {
	c := startCluster(t, 3)
	c.Run("collection", "off")
	acknowledged := c.photos.PutRandomObject("photo", 100)
	backup := c.takeBackup()
	c.Kill("data-1")
	err := c.photos.PutObject(t.Context(), "photo", []byte("failed"))
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err))
	c.Start("data-1")

	c.runDrill(backup)
	c.photos.RequireObject("photo", acknowledged)
}

func TestRestoreKeepsTheUpdateThatFollowedAReturnToAnEarlierVersion(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.Run("collection", "off")
	_, err := c.photos.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &c.photos.Name})
	require.NoError(t, err)
	c.photos = c.CreateVersionedBucket("photos")
	etag, err := c.putConditionally("photo", "first", "")
	require.NoError(t, err)
	backup := c.takeBackup()
	deleted, err := c.photos.Client.PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &c.photos.Name, Key: new("photo"), Body: strings.NewReader("deleted")})
	require.NoError(t, err)
	_, err = c.photos.Client.DeleteObject(t.Context(),
		&s3.DeleteObjectInput{Bucket: &c.photos.Name, Key: new("photo"), VersionId: deleted.VersionId})
	require.NoError(t, err)
	_, err = c.putConditionally("photo", "last", etag)
	require.NoError(t, err)

	c.runDrill(backup)
	c.photos.RequireObject("photo", []byte("last"))
	c.copyBackKeys(map[string][]byte{"photo": nil})
	c.photos.RequireObject("photo", []byte("last"))
}

// Release 0.3.0 wrote only the receipts of salvage itself.
func TestConfirmedKeysPublishCopiesThatHaveNoReceipt(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	backup := c.takeBackup()
	c.putText(c.photos, "shared", "photo", "public-read")
	c.runDrill(backup)
	index := c.ConnectMetadata()
	receipts, _, err := index.Query(t.Context(), indexquery.Query{
		Resolve: &indexquery.ResolveQuery{Bucket: model.InternalBucketPrefix + "salvage-receipts", IncludeConfig: true},
	})
	require.NoError(t, err)
	for _, prefix := range []string{"linked/", "copied/"} {
		deleteReceipt := func(keys []indexread.KeyHistory) error {
			_, err := index.Commit(t.Context(), indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{
				Target: indexcmd.ObjectKey{Bucket: receipts.Bucket.ID, Key: keys[0][0].Key},
			}})
			return err
		}
		require.NoError(t, indexread.WalkKeys(t.Context(), index, receipts.Bucket.ID, prefix, deleteReceipt))
	}
	_, err = c.photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: &c.photos.Name, Key: new("vault"), CopySource: new("photos/shared"), ACL: "private",
	})
	require.NoError(t, err)

	c.copyBackKeys(map[string][]byte{"shared": nil, "vault": nil})
	require.Equal(t, http.StatusOK, c.getAnonymousStatus("photos/shared"))
	require.Equal(t, http.StatusForbidden, c.getAnonymousStatus("photos/vault"))
}

func TestDownNodeIsNotCalledSafeToSwitchOffBeforeItIsSearched(t *testing.T) {
	c := startCluster(t, 4)
	backup := c.takeBackup()
	c.photos.PutRandomObjects("photo", 20, 100)
	c.Kill("data-4")
	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	c.WaitForState("data-4", "down")
	result := c.TryRun("node", "retire", "--wait", "data-4")
	require.Contains(t, result.Stderr, "no salvage has searched it")
	require.Equal(t, 1, result.ExitCode)
	require.NotContains(t, result.Stdout, "safe to switch off")
}
