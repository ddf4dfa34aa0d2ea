// Package events tests bucket notifications on a running cluster.
package events

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/notify/notifytest"
	"photostore/test/harness"
)

// destination is a webhook that the cluster knows.
type destination struct {
	notifytest.Receiver
	name   string
	isDown atomic.Bool
}

func addDestination(t *testing.T, c *harness.Cluster, name string) *destination {
	d := &destination{name: name}
	d.ChooseStatus = func(*notifytest.Document) int {
		if d.isDown.Load() {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(notifytest.Secret+"\n"), 0o600))
	output := c.Run("notify", "add", name, "--webhook", server.URL+"/hidden-path", "--signing-secret-file", secretPath)
	require.Contains(t, output, *d.buildRule().QueueArn)
	return d
}

func (d *destination) buildRule(events ...types.Event) types.QueueConfiguration {
	return types.QueueConfiguration{
		Id: &d.name, QueueArn: new("arn:photostore:sqs::" + d.name + ":webhook"), Events: events,
	}
}

func (d *destination) waitForStatus(c *harness.Cluster, isReached func(statusapi.EventDestination) bool) {
	c.WaitForStatus(func(status *statusapi.Status) error {
		for _, described := range status.EventDestinations {
			if described.Name == d.name && isReached(described) {
				return nil
			}
		}
		return fmt.Errorf("the destinations are %+v", status.EventDestinations)
	})
}

// waitForEvents returns the events of all writes that have ended.
func (d *destination) waitForEvents(t *testing.T, c *harness.Cluster) []notifytest.Event {
	d.waitForStatus(c, func(s statusapi.EventDestination) bool { return s.Backlog == 0 && s.Loss == nil })
	events, violation := d.ListEvents()
	require.NoError(t, violation)
	require.Empty(t, d.ListNotices())
	return slices.SortedFunc(slices.Values(events),
		func(a, b notifytest.Event) int { return strings.Compare(a.S3.Object.Sequencer, b.S3.Object.Sequencer) })
}

func putRules(ctx context.Context, bucket *harness.Bucket, rules ...types.QueueConfiguration) error {
	_, err := bucket.Client.PutBucketNotificationConfiguration(ctx, &s3.PutBucketNotificationConfigurationInput{
		Bucket: &bucket.Name, NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: rules},
	})
	return err
}

func requireResult[Result any](result Result, err error) func(*testing.T) Result {
	return func(t *testing.T) Result {
		t.Helper()
		require.NoError(t, err)
		return result
	}
}

func TestEvents(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{
		DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: 8 * time.Second,
		Arguments: map[string][]string{"meta": {"--erasure-interval=1s"}},
	})
	// This comes first, because the record of a completed multipart upload delays the erasure too.
	t.Run("BacklogHoldsADeletedKey", func(t *testing.T) { testErasure(t, c) })
	t.Run("EachOperationHasItsEvent", func(t *testing.T) { testOperations(t, c) })
	t.Run("DeliveryContinuesThroughFaultsAndARestore", func(t *testing.T) { testFaults(t, c) })
}

func postForm(t *testing.T, bucket *harness.Bucket, key string) {
	form := requireResult(s3.NewPresignClient(bucket.Client).PresignPostObject(t.Context(),
		&s3.PutObjectInput{Bucket: &bucket.Name, Key: &key}))(t)
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	for name, value := range form.Values {
		require.NoError(t, writer.WriteField(name, value))
	}
	require.NoError(t, errors.Join(writer.WriteField("file", "form"), writer.Close()))
	request := requireResult(http.NewRequestWithContext(t.Context(), http.MethodPost, form.URL, &body))(t)
	request.Header.Set("Content-Type", writer.FormDataContentType())
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNoContent, response.StatusCode)
}

func testOperations(t *testing.T, c *harness.Cluster) {
	ctx, bucket := t.Context(), c.CreateVersionedBucket("photos")
	client, name, key := bucket.Client, &bucket.Name, new("in/my photo+ä.jpg")
	all, filtered := addDestination(t, c, "all"), addDestination(t, c, "filtered")
	rules := []types.QueueConfiguration{
		all.buildRule("s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:ObjectTagging:*", "s3:LifecycleExpiration:*"),
		filtered.buildRule("s3:ObjectCreated:*"),
	}
	rules[1].Filter = &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{FilterRules: []types.FilterRule{
		{Name: "prefix", Value: new("in/")}, {Name: "suffix", Value: new(".jpg")},
	}}}
	unknown := (&destination{name: "unknown"}).buildRule("s3:ObjectCreated:*")
	require.Equal(t, "InvalidArgument", harness.GetErrorCode(putRules(ctx, bucket, unknown)))
	require.NoError(t, putRules(ctx, bucket, rules...))
	read := &s3.GetBucketNotificationConfigurationInput{Bucket: name}
	require.Equal(t, rules, requireResult(client.GetBucketNotificationConfiguration(ctx, read))(t).QueueConfigurations)

	put := &s3.PutObjectInput{Bucket: name, Key: key, Body: strings.NewReader("photo"), IfNoneMatch: new("*")}
	first := requireResult(client.PutObject(ctx, put))(t)
	put.Body = strings.NewReader("refused")
	_, err := client.PutObject(ctx, put)
	require.Equal(t, "PreconditionFailed", harness.GetErrorCode(err))
	postForm(t, bucket, "in/form.png")
	requireResult(client.CopyObject(ctx,
		&s3.CopyObjectInput{Bucket: name, Key: new("out/copy.jpg"), CopySource: new("photos/in/form.png")}))(t)
	upload := requireResult(client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: name, Key: key}))(t)
	part := requireResult(client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part"),
	}))(t)
	second := requireResult(client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: name, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}},
		},
	}))(t)
	requireResult(client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
		Bucket: name, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("b")}}},
	}))(t)
	requireResult(client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: name, Key: key}))(t)
	marker := requireResult(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: key}))(t)
	requireResult(client.DeleteObject(ctx,
		&s3.DeleteObjectInput{Bucket: name, Key: key, VersionId: first.VersionId}))(t)
	requireResult(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: name, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: "Enabled", Filter: &types.LifecycleRuleFilter{Prefix: new("out/")},
			Expiration: &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
		}}},
	}))(t)
	harness.WaitUntil(t, func() error {
		if _, err := bucket.GetObject(ctx, "out/copy.jpg"); harness.GetHTTPStatus(err) != http.StatusNotFound {
			return errors.New("the copy has not expired")
		}
		return nil
	})

	const encodedKey = "in/my+photo%2B%C3%A4.jpg"
	var names []string
	events := all.waitForEvents(t, c)
	for _, event := range events {
		names = append(names, event.EventName+" "+event.S3.Object.Key)
	}
	require.Equal(t, []string{
		"ObjectCreated:Put " + encodedKey, "ObjectCreated:Post in/form.png", "ObjectCreated:Copy out/copy.jpg",
		"ObjectCreated:CompleteMultipartUpload " + encodedKey, "ObjectTagging:Put " + encodedKey,
		"ObjectTagging:Delete " + encodedKey, "ObjectRemoved:DeleteMarkerCreated " + encodedKey,
		"ObjectRemoved:Delete " + encodedKey, "LifecycleExpiration:DeleteMarkerCreated out/copy.jpg",
	}, names)
	describe := func(event notifytest.Event) string {
		return fmt.Sprintf("%s %d %q", event.S3.Object.VersionID, event.S3.Object.Size, event.S3.Object.ETag)
	}
	require.Equal(t, *first.VersionId+" 5 "+*first.ETag, describe(events[0]))
	require.Equal(t, *second.VersionId+" 4 "+*second.ETag, describe(events[3]))
	require.Equal(t, *marker.VersionId+` 0 ""`, describe(events[6]))
	require.Equal(t, describe(events[0]), describe(events[7]))
	require.Equal(t, c.GetLayout().AccessKeyID, events[0].UserIdentity.PrincipalID)
	selected := filtered.waitForEvents(t, c)
	require.Len(t, selected, 2)
	require.Equal(t, events[3].S3.Object, selected[1].S3.Object)

	require.Contains(t, c.TryRun("notify", "remove", "all").Stderr, `the bucket "photos" sends events`)
	require.NoError(t, putRules(ctx, bucket))
	require.Empty(t, requireResult(client.GetBucketNotificationConfiguration(ctx, read))(t).QueueConfigurations)
	c.Run("notify", "remove", "all")
}

func testErasure(t *testing.T, c *harness.Cluster) {
	const key = "Jq4wZx8Rv2Nc7KpT"
	bucket, d := c.CreateBucket("erased"), addDestination(t, c, "dead")
	d.isDown.Store(true)
	require.NoError(t, putRules(t.Context(), bucket, d.buildRule("s3:ObjectCreated:*")))
	bucket.PutRandomObject(key, 100)
	require.NoError(t, bucket.DeleteObject(t.Context(), key))
	deletedAt := time.Now().Add(time.Millisecond)
	d.waitForStatus(c, func(status statusapi.EventDestination) bool { return status.LastError != "" })
	require.Subset(t, c.ListErasureHolders(deletedAt, "erased"), []string{"event_backlog:dead", "metadata_node:meta-1"})

	readOnlyPath := filepath.Join(t.TempDir(), "read-only")
	c.Run("secret", "--read-only-from", c.Dev.GetSecretPath(), readOnlyPath)
	outputs := c.Run("status") + c.Run("status", "--json") + c.Run("notify", "list", "--secret-file", readOnlyPath)
	require.Contains(t, outputs, "dead: 1 event in the backlog")
	for _, name := range c.ListNames(harness.RoleMeta) {
		outputs += c.ReadLog(name)
	}
	require.NotRegexp(t, "hidden-path|whsec_", outputs)
	refusal := c.TryRun("notify", "discard", "dead", "--all", "--secret-file", readOnlyPath)
	require.Contains(t, refusal.Stderr, "a read-only credential does not allow")

	c.Run("notify", "discard", "dead", "--all")
	harness.WaitUntil(t, func() error {
		holders, err := c.CheckErased(deletedAt, "erased")
		if slices.ContainsFunc(holders, func(holder string) bool {
			return strings.HasPrefix(holder, "metadata_node") || strings.HasPrefix(holder, "event_backlog")
		}) {
			return fmt.Errorf("the holders are %q", holders)
		}
		return err
	})
	for _, name := range c.ListNames(harness.RoleMeta) {
		require.Empty(t, harness.ListFilesContaining(t, key, c.Dev.GetNodeDirectory(name)))
	}
}
