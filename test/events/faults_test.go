package events

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/wait"
	"photostore/test/harness"
)

// writers overwrite and delete a few keys. With versioning, the bucket then lists every committed change in order.
type writers struct {
	successCount atomic.Int64
	running      sync.WaitGroup
}

func (w *writers) run(ctx context.Context, bucket *harness.Bucket, number int) {
	for step := 0; ctx.Err() == nil; step++ {
		key := fmt.Sprint("key-", (number+step)%5)
		// A request that is abandoned could commit after the listing.
		requestCtx := context.WithoutCancel(ctx)
		var err error
		switch step % 4 {
		case 0:
			err = bucket.DeleteObject(requestCtx, key)
		case 1:
			_, _ = bucket.Client.PutObject(requestCtx, &s3.PutObjectInput{
				Bucket: &bucket.Name, Key: &key, Body: strings.NewReader("refused"), IfMatch: new(`"other"`),
			})
			continue
		default:
			err = bucket.PutObject(requestCtx, key, fmt.Append(nil, number, step))
		}
		if err == nil {
			w.successCount.Add(1)
		}
		_ = wait.Sleep(ctx, 10*time.Millisecond) // The loop ends with ctx.
	}
}

func (w *writers) waitForWrites(t *testing.T) {
	goal := w.successCount.Load() + 30
	harness.WaitUntil(t, func() error {
		if count := w.successCount.Load(); count < goal {
			return fmt.Errorf("%d writes have succeeded, expected %d", count, goal)
		}
		return nil
	})
}

// listVersionIDs returns the versions and delete markers of the bucket, as KEY VERSION.
func listVersionIDs(t *testing.T, bucket *harness.Bucket) (ids []string) {
	pages := s3.NewListObjectVersionsPaginator(bucket.Client, &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	for pages.HasMorePages() {
		page := requireResult(pages.NextPage(t.Context()))(t)
		for _, version := range page.Versions {
			ids = append(ids, *version.Key+" "+*version.VersionId)
		}
		for _, marker := range page.DeleteMarkers {
			ids = append(ids, *marker.Key+" "+*marker.VersionId)
		}
	}
	return ids
}

func testFaults(t *testing.T, c *harness.Cluster) {
	bucket := c.CreateVersionedBucket("faults")
	live, late := addDestination(t, c, "live"), addDestination(t, c, "late")
	late.isDown.Store(true)
	require.NoError(t, putRules(t.Context(), bucket, live.buildRule("s3:ObjectCreated:*", "s3:ObjectRemoved:*"),
		late.buildRule("s3:ObjectCreated:*", "s3:ObjectRemoved:*")))
	var load writers
	ctx, stop := context.WithCancel(t.Context())
	defer load.running.Wait()
	defer stop()
	for number := range 4 {
		load.running.Go(func() { load.run(ctx, bucket, number) })
	}
	load.waitForWrites(t)
	leader := c.GetStatus().Leader
	c.Kill(leader)
	load.waitForWrites(t)
	c.Start(leader)
	c.WaitForReadiness(leader)
	leader = c.GetStatus().Leader
	c.Pause(leader)
	load.waitForWrites(t)
	c.Resume(leader)
	load.waitForWrites(t)
	c.WaitUntilRecoverable()
	c.WipeMetadata()
	c.Run("restore")
	load.waitForWrites(t)
	late.isDown.Store(false)
	stop()
	load.running.Wait()

	for _, d := range []*destination{live, late} {
		var announced []string
		for _, event := range d.waitForEvents(t, c) {
			announced = append(announced, event.S3.Object.Key+" "+event.S3.Object.VersionID)
		}
		require.ElementsMatch(t, listVersionIDs(t, bucket), announced, d.name)
	}
}
