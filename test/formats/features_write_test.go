package formats

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/notify/notifytest"
	"photostore/test/harness"
)

// The archives in featuresDirectory have what the formats from 5 on added. They hold what these names describe, so none
// may change.
const (
	featuresDirectory = "features"
	secretFile        = "archived-secret"
	// format6File is empty, and marks an archive with the features of that format.
	format6File     = "format-6"
	lockedBucket    = "locked"
	smallObjectSize = 2000
	// codedObjectCount fills one stripe. A further object would keep its replicas, and the blob IDs would choose which.
	codedObjectCount  = 4
	codedObjectSize   = model.MinCodedSize
	webhookPortOffset = 7
	// roleIssuer is only stored, and has one of the fixed ports. No test presents a token of it.
	roleIssuer    = "https://127.0.0.1:32008"
	denyingPolicy = `{"Statement":[{"Effect":"Deny","Principal":"*","Action":"s3:DeleteObject",` +
		`"Resource":"arn:aws:s3:::photos/copy"}]}`
	rolePolicy = `{"Statement":[{"Effect":"Allow","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/*"}]}`
)

var retentionEnd = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

func formatCodedKey(number int) string { return fmt.Sprint("coded-", number) }

// createFeatureCluster has the fewest data nodes that form stripes of three replicas.
func createFeatureCluster(t *testing.T) *harness.Cluster {
	return createClusterWithOptions(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 7, LogBytes: 16 << 20})
}

// writeFeatureArchive stores a cluster whose power has failed before its hard disks had the last upload.
func writeFeatureArchive(t *testing.T, path string) {
	cluster, staging := selectWriter(createFeatureCluster(t)), t.TempDir()
	cluster.StartAll()
	cluster.WaitUntilRecoverable()
	photos, dataNodes := cluster.CreateBucket(plainBucket), cluster.ListNames(harness.RoleData)
	writeMirrorQueue(t, cluster, filepath.Join(staging, mirrorDirectory))
	if cluster.GetStatus().Upgrade.Format >= model.Format6 {
		require.NoError(t, os.WriteFile(filepath.Join(staging, format6File), nil, 0o600))
		writeStripe(t, cluster, photos)
		writeSharedCopies(t, photos)
		writePolicies(t, cluster, photos)
		writeLocksAndEvents(t, cluster)
	}
	cluster.WaitForCleanFsck()
	cluster.WaitForCollection(dataNodes...) // The replicas of the stripe would double the size of the archive.

	cluster.Pause(dataNodes...)
	for _, name := range dataNodes {
		require.NoError(t, os.CopyFS(filepath.Join(staging, name), os.DirFS(cluster.Dev.GetNodeDirectory(name))))
	}
	cluster.Resume(dataNodes...)
	require.NoError(t, photos.PutObject(t.Context(), "logged", generateContent("logged", smallObjectSize)))
	cluster.Run("backup", filepath.Join(staging, backupDirectory))
	cluster.KillAll()

	ssd := filepath.Dir(cluster.Dev.GetSSDDirectory("data-1"))
	require.NoError(t, errors.Join(
		os.Rename(ssd, filepath.Join(staging, filepath.Base(ssd))),
		os.Rename(cluster.Dev.GetNodeDirectory("meta-1"), filepath.Join(staging, "meta-1")),
		os.Rename(cluster.Dev.GetSecretPath(), filepath.Join(staging, secretFile)),
		os.MkdirAll(filepath.Dir(path), 0o755),
	))
	packArchive(t, cluster, staging, path)
}

func writeStripe(t *testing.T, cluster *harness.Cluster, bucket *harness.Bucket) {
	for number := range codedObjectCount {
		key := formatCodedKey(number)
		_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &bucket.Name, Key: &key, Body: bytes.NewReader(generateContent(key, codedObjectSize)),
			StorageClass: types.StorageClassStandardIa,
		})
		require.NoError(t, err)
	}
	cluster.Run("cold", "scan", "--wait")
	for number := range codedObjectCount {
		require.NotNil(t, locateObject(t, cluster, formatCodedKey(number)).Blobs[0].Stripe, number)
	}
}

// writeSharedCopies leaves three objects that share one blob.
func writeSharedCopies(t *testing.T, bucket *harness.Bucket) {
	require.NoError(t, bucket.PutObject(t.Context(), "source", generateContent("source", smallObjectSize)))
	for _, key := range []string{"copy", "second copy"} {
		_, err := bucket.Client.CopyObject(t.Context(),
			&s3.CopyObjectInput{Bucket: &bucket.Name, Key: &key, CopySource: new(bucket.Name + "/source")})
		require.NoError(t, err)
	}
}

func writePolicies(t *testing.T, cluster *harness.Cluster, bucket *harness.Bucket) {
	_, err := bucket.Client.PutBucketPolicy(t.Context(),
		&s3.PutBucketPolicyInput{Bucket: &bucket.Name, Policy: new(denyingPolicy)})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "policy.json")
	require.NoError(t, os.WriteFile(path, []byte(rolePolicy), 0o600))
	cluster.Run("role", "create", "viewer", "--issuer", roleIssuer, "--audience", "photos", "--policy", path)
}

// writeLocksAndEvents fills the quota of lockedBucket with two locked versions, whose events stay queued.
func writeLocksAndEvents(t *testing.T, cluster *harness.Cluster) {
	bucket, secretPath := cluster.CreateVersionedBucket(lockedBucket), filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(notifytest.Secret), 0o600))
	webhook := startFixedServer(t, webhookPortOffset, new(notifytest.Receiver))
	cluster.Run("notify", "add", "uploads", "--webhook", webhook.URL, "--signing-secret-file", secretPath)
	_, err := bucket.Client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: &bucket.Name, NotificationConfiguration: &types.NotificationConfiguration{
			QueueConfigurations: []types.QueueConfiguration{{
				QueueArn: new("arn:photostore:sqs::uploads:webhook"), Events: []types.Event{"s3:ObjectCreated:*"},
			}},
		},
	})
	require.NoError(t, err)
	webhook.Close()

	_, err = bucket.Client.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: &bucket.Name, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: "Enabled"},
	})
	require.NoError(t, err)
	for _, input := range []*s3.PutObjectInput{
		{Key: new("retained"), ObjectLockMode: "COMPLIANCE", ObjectLockRetainUntilDate: &retentionEnd},
		{Key: new("held"), ObjectLockLegalHoldStatus: "ON"},
	} {
		input.Bucket, input.Body = &bucket.Name, bytes.NewReader([]byte(*input.Key))
		_, err := bucket.Client.PutObject(t.Context(), input)
		require.NoError(t, err)
	}
	cluster.Run("bucket", "quota", bucket.Name, "--objects", "2")
}
