package restore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/logchain"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

// newSegmentFinder returns a function that reads the segment which the newest frame names, or the zero value.
func (c *recoverableCluster) newSegmentFinder() func() recoverylog.SegmentRef {
	client := c.ConnectMetadata()
	placementMap, err := client.RefreshMap(c.t.Context())
	require.NoError(c.t, err)
	reader := logchain.NewReader(client.GetTransport(), placementMap, nil)
	return func() recoverylog.SegmentRef {
		if newest, _ := reader.FindNewestFrame(c.t.Context(), client.GetState().Cluster); newest != nil {
			return newest.NewestSegment
		}
		return recoverylog.SegmentRef{}
	}
}

// fillSegment commits changes until a frame names a segment with every entry that was stored before the call.
func (c *recoverableCluster) fillSegment() {
	findSegment, storedIndex := c.newSegmentFinder(), c.readStoredIndex()
	for {
		// A change gets status 503 if the tail files fill before the segment is stored.
		harness.WaitUntil(c.t, func() error { return c.photos.DeleteObject(c.t.Context(), "photo") })
		if findSegment().Last.Index >= storedIndex {
			return
		}
	}
}

func TestAcceptedLossKeepsTheSegmentsBeforeALostOne(t *testing.T) {
	t.Parallel()
	for name, laterCount := range map[string]int{"newest": 0, "earlier": 1} {
		t.Run(name, func(t *testing.T) {
			c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: 16 << 20})
			c.CreateVersionedBucket("intact-bucket")
			c.fillSegment()
			c.CreateVersionedBucket("lost-bucket")
			for range 1 + laterCount {
				c.fillSegment()
			}
			c.Kill("meta-1")
			c.CorruptEveryCopy([]byte("lost-bucket"))
			c.WipeMetadata()
			c.Run("restore", "--accept-loss")
			buckets := c.Run("bucket", "list")
			require.Contains(t, buckets, "intact-bucket")
			require.NotContains(t, buckets, "lost-bucket")
		})
	}
}

func TestAcceptedLossKeepsTheSegmentsBeforeTheNewestLostOnes(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: 16 << 20})
	c.CreateVersionedBucket("intact-bucket")
	var patterns [][]byte
	for index := range 3 {
		c.fillSegment()
		c.waitForEvidence(c.ListNames(harness.RoleData), getListedSegmentIndex, c.newSegmentFinder()().Last.Index)
		patterns = append(patterns, []byte(c.CreateVersionedBucket(fmt.Sprint("lost-bucket-", index)).Name))
	}
	c.fillSegment()
	c.Kill("meta-1")
	c.CorruptEveryCopy(patterns...)
	c.WipeMetadata()
	c.Run("restore", "--accept-loss")
	buckets := c.Run("bucket", "list")
	require.Contains(t, buckets, "intact-bucket")
	require.NotContains(t, buckets, "lost-bucket-2")
}

func getListedSegmentIndex(evidence *wire.LogEvidence) uint64 {
	if len(evidence.Segments.Segments) == 0 {
		return 0
	}
	return evidence.Segments.Segments[0].Last.Index
}

func TestAcceptedLossKeepsTheFramesBeforeALostOne(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	client, findSegment := c.ConnectMetadata(), c.newSegmentFinder()
	c.CreateVersionedBucket("intact-bucket")
	request := &wire.ReadTailRequest{AfterIndex: c.readStoredIndex()}
	c.CreateVersionedBucket("lost-bucket")
	c.Kill("meta-1")
	for _, name := range c.ListNames(harness.RoleData) {
		page, err := wire.MethodReadTail.Call(t.Context(), client.GetTransport(), c.GetNode(name).Address, request)
		require.NoError(t, err)
		for _, frame := range page.Frames {
			if frame.Header.Previous.Index >= request.AfterIndex && len(frame.Entries.Ciphertext) > 0 {
				c.CorruptBytes(name, frame.Entries.Ciphertext)
			}
		}
	}
	isInSegment := findSegment().Last.Index > request.AfterIndex
	c.WipeMetadata()
	c.Run("restore", "--accept-loss")
	buckets := c.Run("bucket", "list")
	require.Contains(t, buckets, "intact-bucket")
	require.True(t, isInSegment || !strings.Contains(buckets, "lost-bucket"), buckets)
}

// The two other copies are corrupt too, so the replaced disk makes the repair read them.
func TestCheckpointWithoutAValidCopyIsReplaced(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	c.WaitUntilSettled()
	countCheckpoints := func() int { return strings.Count(c.ReadLog("meta-1"), "stored a checkpoint") }
	formerCount := countCheckpoints()
	// Every checkpoint begins with the magic number of its compression.
	c.CorruptEveryCopy([]byte("S2sTwO"))
	c.Kill("data-1")
	c.Wipe("data-1")
	c.Start("data-1")
	harness.WaitUntil(t, func() error {
		if countCheckpoints() == formerCount {
			return errors.New("no checkpoint has replaced the corrupt one")
		}
		return nil
	})
	c.WaitUntilRecoverable()
	require.NoError(t, c.checkRestorability(c.commitChange()))
}

// Without collection, a blob that is pending deletion never leaves its partition.
func TestReplacedCorruptCheckpointLeavesTheClusterSafe(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	c.WaitUntilSettled()
	c.Run("collection", "off")
	c.replaceCorruptCheckpoint()
	c.Run("collection", "on")
}

// replaceCorruptCheckpoint corrupts every copy of the checkpoint, and returns once the next one has released it.
func (c *recoverableCluster) replaceCorruptCheckpoint() {
	c.CorruptEveryCopy([]byte("S2sTwO"))
	countCheckpoints := func() int { return strings.Count(c.ReadLog("meta-1"), "stored a checkpoint") }
	formerCount := countCheckpoints()
	harness.WaitUntil(c.t, func() error {
		c.TryRun("restore", "--dry-run") // Its reads find the corruption.
		if countCheckpoints() == formerCount {
			return errors.New("no checkpoint has replaced the corrupt one")
		}
		return nil
	})
	c.WaitUntilRecoverable()
	c.WaitUntilSettled()
}

// Only the step that releases a blob of the recovery log purges it as lost.
func TestKnownBugSegmentThatIsLostAfterItsReleaseBlocksCollection(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, LogBytes: 16 << 20})
	c.WaitUntilSettled()
	c.Run("collection", "off")
	name := "bucket-of-a-released-segment"
	c.CreateVersionedBucket(name)
	_, err := c.photos.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &name})
	require.NoError(t, err)
	c.fillSegment()
	c.fillSegment()
	c.replaceCorruptCheckpoint()

	c.CorruptEveryCopy([]byte(name))
	c.Kill("data-1")
	c.Wipe("data-1")
	c.Start("data-1")
	c.WaitForStatus(func(status *statusapi.Status) error {
		if status.Safety != statusapi.SafetyUnavailable {
			return fmt.Errorf("the safety is %q, expected %q", status.Safety, statusapi.SafetyUnavailable)
		}
		return nil
	})
	var violation error
	for range 10 {
		result := c.TryRun("collection", "on")
		if violation = nil; result.ExitCode == 0 {
			break
		}
		violation = fmt.Errorf("a lost segment that no restore needs blocks 'collection on': %s", result.Stderr)
		time.Sleep(time.Second)
	}
	knownbug.ExpectFailure(t, violation)
}
