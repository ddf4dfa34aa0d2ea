package rebalance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

// test/zoneloss measures the times, and the tests of package dataclient show that the report alone suffices.
func TestFrozenZoneWithTwoOfFiveMembersFailsNoRequestAndHeals(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 5, GatewayCount: 2, ZoneCount: 3})
	cluster.CreateBucket("photos")
	bucket := cluster.OpenBucket("photos", "gateway-2")
	objects := bucket.PutRandomObjects("before/", 100, 2000)
	cluster.Run("member", "transfer", "meta-1")
	endpoint := "http://" + cluster.GetNode("gateway-2").Address
	load := cluster.StartLoad(harness.LoadOptions{Endpoints: []string{endpoint}})
	load.WaitForRequests(100)

	frozenNames := []string{"data-1", "data-4", "meta-1", "meta-4", "gateway-1"}
	cluster.Pause(frozenNames...)
	laterObjects := bucket.PutRandomObjects("during/", 50, 2000)
	bucket.RequireObjects(objects)
	require.Positive(t, cluster.ReadMetric("gateway-2", "photostore_gateway_domain_probes_total"))
	status := cluster.GetStatus()
	require.Equal(t, statusapi.SafetyDegraded, status.Safety)

	// A report that the leader cannot confirm is no error.
	_, err := metaclient.CallLeader(t.Context(), cluster.ConnectMetadata(), wire.MethodReportSilentDomain,
		&wire.SilentDomainReport{Node: status.DataNodes[0].ID})
	require.NoError(t, err)

	cluster.Resume(frozenNames...)
	load.WaitForRequests(100)
	load.StopAndVerify()
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.Safety != statusapi.SafetySafe || !status.IsSettled {
			return fmt.Errorf("the status is %s, and the movement is %+v", status.Safety, status.Movement)
		}
		return nil
	})
	// The zone has copied what was written without it.
	cluster.Kill(listDataNodesOutside(cluster, "zone-1")...)
	bucket.RequireObjects(laterObjects)
}
