package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

func locateObject(t *testing.T, cluster *harness.Cluster, key string) (location fsck.Location) {
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("object", "locate", "photos", key, "--json")), &location))
	return location
}

func TestLocateNamesTheNodesThatHoldIntactCopies(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, GatewayCount: 1, GCGrace: 4 * time.Second})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 1000)
	pattern := bucket.PutRandomObject("photo", 1000)[:64]
	holders := cluster.WaitForHolders(pattern, 3)
	require.Equal(t, holders, locateObject(t, cluster, "photo").Nodes)

	cluster.Run("background", "pause")
	cluster.CorruptBytes(holders[0], pattern)
	cluster.Kill(holders[1])
	location := locateObject(t, cluster, "photo")
	require.Equal(t, holders[2:], location.Nodes)
	require.Equal(t, 1, location.IntactCopyCount)
	output := cluster.Run("object", "locate", "photos", "photo")
	require.Regexp(t, holders[0]+` .* corrupt`, output)
	require.Regexp(t, holders[1]+` .* unreachable`, output)

	require.NoError(t, bucket.PutObject(t.Context(), "empty", nil))
	require.Len(t, locateObject(t, cluster, "empty").Nodes, 3)
	require.Contains(t, cluster.TryRun("object", "locate", "photos", "absent").Stderr,
		`no object with the key "absent"`)
	require.Contains(t, cluster.TryRun("object", "locate", "absent", "photo").Stderr, `no bucket is named "absent"`)

	cluster.Kill(cluster.ListNames(harness.RoleData)...)
	require.Contains(t, cluster.TryRun("object", "locate", "photos", "empty", "--json").Stdout, `"nodes": []`)
}

// startClusterWithHosts returns a cluster in which host-K has the nodes data-(2K-1) and data-2K.
func startClusterWithHosts(t *testing.T, hostCount int) *harness.Cluster {
	arguments := map[string][]string{"gateway": {"--cache-size=0"}}
	for index := range 2 * hostCount {
		arguments[fmt.Sprint("data-", index+1)] = []string{fmt.Sprint("--host=host-", index/2+1)}
	}
	return harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 2 * hostCount, GatewayCount: 1, Arguments: arguments,
	})
}

func TestHostsRestartOneAfterTheOther(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithHosts(t, 4)
	load := cluster.StartLoad(harness.LoadOptions{})
	for host := 1; host <= 4; host++ {
		require.Contains(t, cluster.Run("node", "check-stop", "--wait", fmt.Sprint("--host=host-", host)),
			"at least 2 of 3 copies")
		names := []string{fmt.Sprint("data-", 2*host-1), fmt.Sprint("data-", 2*host)}
		cluster.Terminate(names...)
		// The map still shows the stopped nodes as up.
		next := cluster.TryRun("node", "check-stop", fmt.Sprint("--host=host-", host%4+1))
		require.Equal(t, 1, next.ExitCode)
		require.Contains(t, next.Stderr, "fewer than 3 verified copies")
		cluster.Start(names...)
	}
	load.StopAndVerify()

	cluster.WaitUntilSettled()
	require.Contains(t, cluster.TryRun("node", "check-stop", "--host=host-1,host-2,host-3").Stderr, "every copy")
	require.Contains(t, cluster.TryRun("node", "check-stop", "--host=host-9").Stderr,
		`no data node is on the host "host-9"`)
}

func TestHostWithTheLastMemberOfTheMajorityMayNotStop(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		DataNodeCount: 6, GatewayCount: 1, Arguments: map[string][]string{"data-1": {"--host=meta-1"}},
	})
	cluster.Run("node", "check-stop", "--wait", "--host=meta-1")
	cluster.Kill("meta-3")
	harness.WaitUntil(t, func() error {
		result := cluster.TryRun("node", "check-stop", "--host=meta-1")
		require.NotZero(t, result.ExitCode)
		if !strings.Contains(result.Stderr, "without meta-1 the metadata nodes have no majority") {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
	cluster.Run("node", "check-stop", "--wait", "data-1")
	cluster.Run("node", "check-stop", "--wait", "--host=data-2")
}

func TestHostRetiresWithOneCommand(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithHosts(t, 4)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("photo-", 50, 1000)
	require.NotZero(t, cluster.TryRun("node", "retire").ExitCode)
	require.NotZero(t, cluster.TryRun("node", "retire", "--rack", "").ExitCode)
	require.Contains(t, cluster.Run("node", "retire", "--wait", "--host=host-2"),
		"data-3, data-4: retired and safe to switch off")
	cluster.Kill("data-3", "data-4")
	require.Zero(t, cluster.RunFsck().UnderReplicated)
	bucket.RequireObjects(objects)
	cluster.WaitForState("data-3", "retired")
	harness.WaitUntil(t, func() error {
		if result := cluster.TryRun("node", "forget", "--host=host-2"); result.ExitCode != 0 {
			return fmt.Errorf("node forget: %s", result.Stderr)
		}
		return nil
	})
	require.Len(t, cluster.GetStatus().DataNodes, 6)
}

func TestGracePeriodChangesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("deleted")
	deleteNewObject := func() []byte {
		pattern := bucket.PutRandomObject("photo", 300<<10)[100<<10:][:64]
		require.NoError(t, bucket.DeleteObject(t.Context(), "photo"))
		return pattern
	}
	load := cluster.StartLoad(harness.LoadOptions{Rate: 50})
	pattern := deleteNewObject()
	require.Contains(t, cluster.TryRun("background", "gc-grace", "10ms").Stderr, "expected at least 1s")
	require.Contains(t, cluster.Run("background", "gc-grace", "4s"), "on, after 4s")
	harness.WaitUntil(t, func() error {
		if holders := cluster.ListHolders(pattern); len(holders) > 0 {
			return fmt.Errorf("%v still hold the deleted object", holders)
		}
		return nil
	})

	pattern = deleteNewObject()
	cluster.Run("background", "gc-grace", "1h")
	time.Sleep(8 * time.Second) // Twice the previous grace period.
	require.Len(t, cluster.ListHolders(pattern), 3)
	load.StopAndVerify()
}

func TestStatusNamesAWrongSecretAndAMissingMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(strings.Repeat("x", 64)), 0o600))
	for _, command := range [][]string{{"status"}, {"key", "list"}} {
		require.Contains(t, cluster.TryRun(append(command, "--secret-file", secretPath)...).Stderr,
			"wrong cluster secret")
	}

	cluster.Kill("meta-2")
	cluster.Pause("meta-3")
	result := cluster.TryRun("status")
	require.Equal(t, 1, result.ExitCode)
	require.Regexp(t, `^Reads +REFUSED.*\nWrites +REFUSED.*\nSafety +UNKNOWN`, result.Stdout)
	require.Contains(t, result.Stdout, cluster.GetNode("meta-2").Address+", "+cluster.GetNode("meta-3").Address)
}

func TestEveryAdminActionIsLogged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	var key struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("key", "create", "app", "--owner", "*", "--json")), &key))
	cluster.Run("key", "revoke", key.ID)
	cluster.Run("collection", "off")
	cluster.Run("background", "gc-grace", "1h")
	cluster.Run("node", "weight", "data-2", "7")
	cluster.TryRun("node", "retire", "data-1")
	cluster.Run("member", "transfer", "meta-1")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", backupDirectory)
	cluster.TryRun("member", "add", cluster.GetNode("meta-1").Address)
	cluster.TryRun("restore", "--accept-loss", backupDirectory)

	log := cluster.ReadLog("meta-1")
	for _, pattern := range []string{
		`action=Initialize `,
		`action=CreateAccessKey details="id=` + key.ID + `.* rights=map\[\*:owner\].* operator=\S+@\S+ outcome=done`,
		`action=RevokeAccessKey details="id=` + key.ID,
		`action=UpdateSettings details="CollectionEnabled=false"`,
		`action=UpdateSettings details="GCGrace=1h0m0s"`,
		`action=SetWeight details="weight=7 data-2"`,
		`action=Retire details=data-1 .*outcome="refused: .*add a node first`,
		`action=TransferLeadership details=meta-1`,
		`action=Backup `,
		`action=AddMember `,
		`action=Restore .*outcome="failed: `,
	} {
		require.Regexp(t, pattern, log)
	}
	for line := range strings.Lines(log) {
		if strings.Contains(line, `msg="admin action"`) {
			require.Regexp(t, ` operator=\S+@\S+ `, line)
		}
	}
	require.NotContains(t, log, key.Secret)
}

func TestStatusNamesARolledBackIndex(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	cluster.Terminate("meta-1")
	oldDisk := cluster.SnapshotDisk("meta-1")
	cluster.Start("meta-1")
	cluster.WaitUntilSettled()
	cluster.CreateBucket("photos").PutRandomObjects("photo-", 10, 1000)
	cluster.RollBackDisk("meta-1", oldDisk)
	cluster.Start("meta-1")
	harness.WaitUntil(t, func() error {
		output := cluster.TryRun("status").Stdout
		if !strings.Contains(output, "was rolled back: meta-1") ||
			!strings.Contains(output, "photostore restore") {
			return fmt.Errorf("the status is %q", output)
		}
		return nil
	})
}

func TestProgressOfAMoveSurvivesAnElection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 4, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObjects("photo-", 20, 1<<20)
	// The partitions without blobs are handed over at once, and the cap delays the others.
	cluster.Run("background", "cap", "1KiB")
	cluster.Run("node", "retire", "data-4")
	before := cluster.WaitForStatus(func(status *statusapi.Status) error {
		movement := status.Movement
		if movement.RunningVnodes == 0 || movement.TotalVnodes <= movement.PlannedVnodes+movement.RunningVnodes {
			return fmt.Errorf("the movement is %+v, expected finished and running vnodes", movement)
		}
		return nil
	})
	client := cluster.ConnectMetadata()
	harness.WaitUntil(t, func() error {
		result, _, err := client.Query(t.Context(), indexquery.Query{Settings: true})
		if err == nil && result.Settings.MovementVnodes < before.Movement.TotalVnodes {
			err = fmt.Errorf("the index has a total of %d vnodes", result.Settings.MovementVnodes)
		}
		return err
	})

	cluster.Kill(before.Leader)
	require.GreaterOrEqual(t, cluster.GetStatus().Movement.TotalVnodes, before.Movement.TotalVnodes)
}
