package faults_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

func TestKnownBugFourCopiesInTwoOfThreeZonesCountAsSafe(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 6, GatewayCount: 1, ZoneCount: zoneCount, ReplicaCount: 4, PartitionCount: 32,
	})
	spread := cluster.WaitUntilSettled().Spread
	require.Equal(t, zoneCount, spread.FailureDomainCount)
	var violation error
	if spread.ExpectedDomainCount < zoneCount {
		violation = fmt.Errorf("SAFE needs copies in %d zones, expected %d", spread.ExpectedDomainCount, zoneCount)
	}
	knownbug.ExpectFailure(t, violation)
}
