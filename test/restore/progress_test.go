package restore

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

// These tests require uploads while a fault remains, with the default repair delay and without an operator. The
// metadata group and as many data nodes as there are replicas keep running.

// progressTimeout is far below the repair delay, after which the recovery log leaves any dead node.
const progressTimeout = 15 * time.Second

// retryUntilTimeout returns nil once attempt has succeeded, and otherwise its last error.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if err := attempt(ctx); err == nil || wait.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// startClusterWithoutZone starts a data node for each of racks, of which the first three are in zone a and the other
// three in zone b. It kills those of zone a.
func startClusterWithoutZone(t *testing.T, racks ...string) *recoverableCluster {
	arguments := map[string][]string{}
	for index, rack := range racks {
		name := fmt.Sprint("data-", index+1)
		arguments[name] = []string{"--zone=" + "ab"[index/3:][:1], "--rack=" + rack, "--host=host-" + name}
	}
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: len(racks), Arguments: arguments})
	c.WaitForLogNodes(len(racks))
	c.Kill("data-1", "data-2", "data-3")
	return c
}

func (c *recoverableCluster) putObject(ctx context.Context) error {
	return c.photos.PutObject(ctx, "photo", []byte("content"))
}

func TestUploadsContinueInAZoneWithTwoRacks(t *testing.T) {
	c := startClusterWithoutZone(t, "r1", "r1", "r2", "r1", "r1", "r2")
	harness.WaitUntil(t, func() error { return c.putObject(t.Context()) })
}

// The log nodes' failure domains are racks, and a write quorum needs two of those.
func TestKnownBugUploadsStopInAZoneWithOneRack(t *testing.T) {
	c := startClusterWithoutZone(t, "r1", "r1", "r2", "r1", "r1", "r1")
	violation := retryUntilTimeout(t.Context(), progressTimeout, c.putObject)
	if violation != nil {
		// Only a refusal by the recovery log shows the bug. A slow machine may need further attempts to reach it.
		harness.WaitUntil(t, func() error {
			if strings.Contains(c.ReadLog("gateway-1"), wire.WriteQuorumReason) {
				return nil
			}
			return fmt.Errorf("no upload lacked a write quorum; the last one returned %w", c.putObject(t.Context()))
		})
	}
	knownbug.ExpectFailure(t, violation)
}
