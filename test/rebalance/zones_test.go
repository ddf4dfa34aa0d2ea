package rebalance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func waitUntilZoneLossIsTolerated(cluster *harness.Cluster) {
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if loss := status.DomainLosses[0]; loss.Domain != "zone" || !loss.IsTolerated || !status.IsSettled {
			return fmt.Errorf("the losses are %+v, and the movement is %+v", status.DomainLosses, status.Movement)
		}
		return nil
	})
}

func TestEveryObjectIsServedThroughTheLossOfTheLeadersZone(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 9, GatewayCount: 3, ZoneCount: 3, RackCount: 2})
	waitUntilZoneLossIsTolerated(cluster)
	lostZone := cluster.GetNode(cluster.GetStatus().Leader).Zone
	var lostNames, gatewayNames, endpoints []string
	for _, node := range cluster.GetLayout().Nodes {
		if node.Zone == lostZone {
			lostNames = append(lostNames, node.Name)
		} else if node.Role == harness.RoleGateway {
			gatewayNames, endpoints = append(gatewayNames, node.Name), append(endpoints, "http://"+node.Address)
		}
	}
	require.Len(t, lostNames, 5)
	cluster.CreateBucket("photos")
	writer, reader := cluster.OpenBucket("photos", gatewayNames[0]), cluster.OpenBucket("photos", gatewayNames[1])
	objects := writer.PutRandomObjects("before/", 200, 20_000)
	load := cluster.StartLoad(harness.LoadOptions{Endpoints: endpoints})
	load.WaitForRequests(200)

	cluster.Kill(lostNames...)
	reader.RequireObjects(objects)
	objects = writer.PutRandomObjects("during/", 50, 20_000)
	load.WaitForRequests(300)
	status := cluster.GetStatus()
	require.Equal(t, statusapi.SafetyDegraded, status.Safety)
	require.False(t, status.DomainLosses[0].IsTolerated)
	require.Zero(t, status.CopiedBytes)

	cluster.Start(lostNames...)
	waitUntilZoneLossIsTolerated(cluster)
	load.StopAndVerify()
	requireBalanced(t, cluster)

	// The zone that returned has copied what was written without it.
	cluster.Kill(listDataNodesOutside(cluster, lostZone)...)
	reader.RequireObjects(objects)
}

func listDataNodesOutside(cluster *harness.Cluster, zone string) (names []string) {
	for _, name := range cluster.ListNames(harness.RoleData) {
		if cluster.GetNode(name).Zone != zone {
			names = append(names, name)
		}
	}
	return names
}

func TestClusterGainsZonesUnderLoadAndThenReadsLocally(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, GatewayCount: 1, Arguments: map[string][]string{"gateway": {"--zone=a", "--cache-size=0"}},
	})
	bucket := cluster.CreateBucket("photos")
	const objectCount, objectSize = 100, 20_000
	objects := bucket.PutRandomObjects("", objectCount, objectSize)
	load := cluster.StartLoad(harness.LoadOptions{})
	for index, name := range cluster.ListNames(harness.RoleData) {
		cluster.Terminate(name)
		cluster.SetArguments(name, "--zone="+"abc"[index%3:][:1])
		cluster.Start(name)
		cluster.WaitForReadiness(name)
		cluster.WaitUntilSettled()
	}
	load.StopAndVerify()
	requireBalanced(t, cluster)
	spread := cluster.GetStatus().Spread
	require.Equal(t, "3 zone", fmt.Sprint(spread.VerifiedDomainCount, " ", spread.FailureDomain))

	readCrossZoneBytes := func(operation string) float64 {
		return cluster.ReadMetric("gateway-1", "photostore_gateway_cross_zone_bytes_total", operation)
	}
	readBytes, writtenBytes := readCrossZoneBytes("read"), readCrossZoneBytes("write")
	bucket.RequireObjects(objects)
	require.Less(t, readCrossZoneBytes("read")-readBytes, 0.4*objectCount*objectSize, "two thirds without zones")
	bucket.PutRandomObject("photo", objectSize)
	require.GreaterOrEqual(t, readCrossZoneBytes("write")-writtenBytes, 2.0*objectSize)
}
