package faults_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const (
	operationBucket = "operations"
	stableKeyPrefix = "stable-"
	stableKeyCount  = 40
	// operationTimeout ends a request to a paused gateway.
	operationTimeout = 2 * time.Second
)

// operationCheck has one client for each promise that the recorded history does not cover.
type operationCheck struct {
	*run
	clients    []*s3.Client
	stableKeys []string
	// The counts are those of the answers that were checked.
	policyCount, keyCount, listingCount, partCount, dropCount atomic.Int64
}

// TestUnrecordedOperationsUnderFaults requires that an acknowledged change of a policy or an access key decides the
// next request on every gateway, that a listing of several pages has each unchanged key once, that a large part with a
// wrong digest replaces nothing, and that drop-lost removes nothing.
func TestUnrecordedOperationsUnderFaults(t *testing.T) {
	if !*namespacesFlag {
		t.Skip("scripts/run-faults.sh runs this test")
	}
	c := &operationCheck{run: startRun(t, 7, 0)}
	bucket := c.cluster.CreateBucket(operationBucket)
	c.stableKeys = harness.PutNumberedObjects(t, bucket, stableKeyPrefix, stableKeyCount)
	slices.Sort(c.stableKeys)
	for _, gateway := range c.cluster.ListNames(harness.RoleGateway) {
		c.clients = append(c.clients, c.cluster.NewS3Client(gateway, func(options *s3.Options) {
			options.HTTPClient = harness.SDKHTTPClient{Client: &http.Client{Timeout: operationTimeout}}
		}))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	for _, check := range []func(context.Context, int){
		c.checkPolicy, c.checkAccessKey, c.checkPages, c.checkLargePart, c.checkDropLost,
	} {
		loops.Go(func() {
			for round := 0; ctx.Err() == nil && !t.Failed(); round++ {
				check(ctx, round)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	for episode := range *episodesFlag {
		c.runEpisode(episode%2 == 0)
	}
	cancel()
	loops.Wait()
	c.finishRun()
	counts := []int64{
		c.policyCount.Load(), c.keyCount.Load(), c.listingCount.Load(), c.partCount.Load(), c.dropCount.Load(),
	}
	c.logEvent("unrecorded: policy_answers=%d key_answers=%d paged_listings=%d large_parts=%d drop_lost_runs=%d",
		counts[0], counts[1], counts[2], counts[3], counts[4])
	require.Positive(t, slices.Min(counts))
}

func (c *operationCheck) drawClient() *s3.Client { return c.clients[rand.IntN(len(c.clients))] }

// requireDecision reads key through every gateway, and returns the number that granted or denied the request.
func (c *operationCheck) requireDecision(
	ctx context.Context, key string, isAllowed bool, setCredentials func(*s3.Options),
) (answerCount int64) {
	for index, client := range c.clients {
		_, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(operationBucket), Key: &key}, setCredentials)
		if err == nil || harness.GetHTTPStatus(err) == http.StatusForbidden {
			assert.Equal(c.t, isAllowed, err == nil, "whether gateway-%d allows the read of %s", index+1, key)
			answerCount++
		}
	}
	return answerCount
}

// checkPolicy publishes one key in place of the previous one.
func (c *operationCheck) checkPolicy(ctx context.Context, round int) {
	key, previousKey := c.stableKeys[(round+1)%stableKeyCount], c.stableKeys[round%stableKeyCount]
	policy := fmt.Sprintf(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
		"Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/%s"}]}`, operationBucket, key)
	input := &s3.PutBucketPolicyInput{Bucket: new(operationBucket), Policy: &policy}
	if _, err := c.drawClient().PutBucketPolicy(ctx, input); err == nil {
		removeCredentials := func(options *s3.Options) { options.Credentials = nil }
		c.policyCount.Add(c.requireDecision(ctx, previousKey, false, removeCredentials))
		c.policyCount.Add(c.requireDecision(ctx, key, true, removeCredentials))
	}
}

func (c *operationCheck) checkAccessKey(ctx context.Context, round int) {
	created := c.cluster.TryRun("key", "create", "reader-"+strconv.Itoa(round), "--json", "--read", operationBucket)
	var key map[string]any
	if created.ExitCode != 0 || !assert.NoError(c.t, json.Unmarshal([]byte(created.Stdout), &key)) {
		return
	}
	id, secret := fmt.Sprint(key["access_key_id"]), fmt.Sprint(key["secret_access_key"])
	setKey := func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(id, secret, "")
	}
	c.keyCount.Add(c.requireDecision(ctx, c.stableKeys[0], true, setKey))
	if c.cluster.TryRun("key", "revoke", id).ExitCode == 0 {
		c.keyCount.Add(c.requireDecision(ctx, c.stableKeys[0], false, setKey))
	}
}

// checkPages takes each page from a random gateway, and writes or deletes a key among the stable ones after it.
func (c *operationCheck) checkPages(ctx context.Context, _ int) {
	const changingSuffix = "-changing"
	input := &s3.ListObjectsV2Input{Bucket: new(operationBucket), Prefix: new(stableKeyPrefix), MaxKeys: new(int32(7))}
	var listedKeys []string
	for isTruncated := true; isTruncated; {
		page, err := c.drawClient().ListObjectsV2(ctx, input)
		if ctx.Err() != nil {
			return
		} else if err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		for _, object := range page.Contents {
			if !strings.HasSuffix(*object.Key, changingSuffix) {
				listedKeys = append(listedKeys, *object.Key)
			}
		}
		input.ContinuationToken, isTruncated = page.NextContinuationToken, *page.IsTruncated
		// The outcome of the change does not affect the expected keys.
		if key := c.stableKeys[rand.IntN(stableKeyCount)] + changingSuffix; rand.IntN(2) == 0 {
			_, _ = c.drawClient().PutObject(ctx, &s3.PutObjectInput{Bucket: input.Bucket, Key: &key})
		} else {
			_, _ = c.drawClient().DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: input.Bucket, Key: &key})
		}
	}
	assert.Equal(c.t, c.stableKeys, listedKeys)
	c.listingCount.Add(1)
}

// checkLargePart uploads a part that is written before its MD5 is known, and then other bytes with the same digest.
func (c *operationCheck) checkLargePart(ctx context.Context, round int) {
	defer time.Sleep(500 * time.Millisecond)
	bucket, key := new(operationBucket), new("multipart-"+strconv.Itoa(round))
	upload, err := c.drawClient().CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	if err != nil {
		return
	}
	content := bytes.Repeat([]byte(*key), 1<<20/len(*key)+rand.IntN(1<<14)+1)
	digest := md5.Sum(content)
	input := &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(content),
		ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])),
	}
	part, err := c.drawClient().UploadPart(ctx, input)
	if err != nil {
		return
	}
	input.Body = bytes.NewReader(bytes.ToUpper(content))
	_, err = c.drawClient().UploadPart(ctx, input)
	assert.Error(c.t, err, "the upload of a part with a wrong Content-MD5")
	_, err = c.drawClient().CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: input.PartNumber}},
		},
	})
	if err != nil {
		assert.NotEqual(c.t, "InvalidPart", harness.GetErrorCode(err))
		return
	}
	stored, err := (&harness.Bucket{Name: *bucket, Client: c.drawClient()}).GetObject(ctx, *key)
	if assert.NotEqual(c.t, "NoSuchKey", harness.GetErrorCode(err)); err == nil {
		assert.True(c.t, bytes.Equal(content, stored), "whether %s has the bytes of its part", *key)
		c.partCount.Add(1)
	}
}

// checkDropLost accepts a refusal. The faults leave every blob a copy, so the command must name no version.
func (c *operationCheck) checkDropLost(context.Context, int) {
	result := c.cluster.TryRun("object", "drop-lost")
	assert.Empty(c.t, result.Stdout, result.Stderr)
	if result.ExitCode == 0 {
		assert.Contains(c.t, result.Stderr, "Dropped 0 versions and 0 unfinished uploads")
		c.dropCount.Add(1)
	}
}
