package disks_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const unshareCommand = "unshare --map-root-user --mount"

func skipUnlessMountsWork(t *testing.T) {
	output, err := exec.Command("sh", "-c", unshareCommand+" mount -t tmpfs tmpfs /tmp").CombinedOutput()
	if err != nil {
		t.Skipf("cannot mount in a user namespace: %v: %s", err, output)
	}
}

// startOnSmallDisk copies the directory of a stopped node to a file system of sizeBytes, which ends with the process.
// shellCommand runs before the node.
func startOnSmallDisk(cluster *harness.Cluster, name string, sizeBytes int, shellCommand string) {
	// The working directory keeps the original files reachable below the mount.
	cluster.StartAfterShellCommand(fmt.Sprintf(`[ -n "$IS_UNSHARED" ] || IS_UNSHARED=1 exec %s "$0" "$@"
		cd %[2]q; mount -t tmpfs -o size=%[3]d tmpfs %[2]q; cp -R . %[2]q; cd /
		%[4]s`, unshareCommand, cluster.Dev.GetNodeDirectory(name), sizeBytes, shellCommand), name)
}

// deleteAbsentKeys adds about 200 KB to the recovery log, and does not wait long for room there.
func deleteAbsentKeys(t *testing.T, bucket *harness.Bucket) error {
	batch := &types.Delete{Quiet: new(true)}
	for range 200 {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new(strings.Repeat(rand.Text(), 38))})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	output, err := bucket.Client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &bucket.Name, Delete: batch})
	if err == nil && len(output.Errors) > 0 {
		err = errors.New(*output.Errors[0].Code)
	}
	return err
}

// The entries of the outage exceed the 2 MiB that a full disk keeps free.
func TestFullDisksTakeDeletesAfterTheRecoveryLogHasFilled(t *testing.T) {
	t.Parallel()
	skipUnlessMountsWork(t)
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, LogBytes: 64 << 20, GCGrace: 2 * shortGrace,
	})
	bucket, objectCount := cluster.CreateBucket("photos"), 0
	for _, name := range []string{"data-1", "data-2", "data-3"} {
		cluster.Kill(name)
		startOnSmallDisk(cluster, name, 40<<20, "")
	}
	harness.WaitUntil(t, func() error {
		for bucket.PutObject(t.Context(), fmt.Sprint(objectCount), make([]byte, 200_000)) == nil {
			objectCount++
		}
		// A disk can count as full too early while its upload log has a backlog.
		for _, node := range cluster.GetStatus().DataNodes {
			if objectCount < 160 || node.FreeBytes > 2<<20 || node.UploadLog == nil || node.UploadLog.BacklogBytes > 0 {
				return fmt.Errorf("%s has %d bytes free after %d uploads", node.Name, node.FreeBytes, objectCount)
			}
		}
		return nil
	})

	cluster.Pause("data-3")
	harness.WaitUntil(t, func() error {
		var err error
		for err == nil {
			err = deleteAbsentKeys(t, bucket)
		}
		if !cluster.GetStatus().IsLogFull {
			return fmt.Errorf("the recovery log is not full after: %w", err)
		}
		return nil
	})
	cluster.Resume("data-3")
	for number := range objectCount {
		harness.WaitUntil(t, func() error { return bucket.DeleteObject(t.Context(), fmt.Sprint(number)) })
	}
	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "later", make([]byte, 200_000)) })
	require.False(t, cluster.GetStatus().IsLogFull)
}
