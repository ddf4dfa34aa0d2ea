package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// oldRelease can run beside the current code.
type oldRelease struct {
	version string
	format  model.Format
}

var (
	release040 = oldRelease{"0.4.0", model.Format4}
	release050 = oldRelease{"0.5.0", model.Format5}
)

// runForEachRelease runs test as one subtest for each oldRelease.
func runForEachRelease(t *testing.T, test func(*testing.T, oldRelease)) {
	t.Parallel()
	for _, release := range []oldRelease{release040, release050} {
		t.Run(release.version, func(t *testing.T) { test(t, release) })
	}
}

// getBinary returns the binary of the release, which .ci/run builds.
func (r oldRelease) getBinary(t *testing.T) string {
	variable := "PHOTOSTORE_TEST_BINARY_" + strings.ReplaceAll(r.version, ".", "_")
	path := os.Getenv(variable)
	if path == "" {
		t.Skip("set " + variable + " to the binary of release " + r.version)
	}
	return path
}

func (r oldRelease) formatHoldFlag() string { return fmt.Sprint("--hold-format=", r.format) }

// startOldCluster returns a cluster that release created and runs. Later starts use the current binary.
// The test becomes parallel.
func startOldCluster(t *testing.T, release oldRelease) *harness.Cluster {
	return startOldClusterOfSize(t, release, 4, 0)
}

func startOldClusterOfSize(t *testing.T, release oldRelease, dataNodeCount, rackCount int) *harness.Cluster {
	oldBinary := release.getBinary(t)
	t.Parallel()
	currentBinary := harness.GetBinary(t)
	harness.ReserveProcessors(t)
	options := harness.Options{
		DataNodeCount: dataNodeCount, RackCount: rackCount,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	}
	if release.format >= model.Format5 {
		options.LogBytes = 32 << 20
	}
	cluster := harness.CreateCluster(t, options)
	cluster.Dev.Executable = oldBinary
	cluster.Start(cluster.ListNames(harness.RoleMeta)...)
	var key map[string]string
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("init", "--json", "--partitions=64", "--gc-grace=8s")), &key))
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		layout.IsInitialized, layout.AccessKeyID, layout.SecretAccessKey = true,
			key["access_key_id"], key["secret_access_key"]
		return nil
	}))
	cluster.StartAll()
	cluster.WaitUntilSettled()
	cluster.Dev.Executable = currentBinary
	return cluster
}

func waitForNewestFormat(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, func() error {
		if format := readFormat(t, cluster); format != model.NewestFormat {
			return fmt.Errorf("the format is %d after the last upgrade, expected %d", format, model.NewestFormat)
		}
		return nil
	})
}
