package faults_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// refusalTimeout ends a request that the status calls refused. A shorter one could only hide a wrong status.
const refusalTimeout = 3 * time.Second

// statusAudit causes the failures that the status tolerates, and compares its claims with real requests.
type statusAudit struct {
	t           *testing.T
	cluster     *harness.Cluster
	bucket      *harness.Bucket
	objects     [][]byte
	killedNames []string
}

// Each failure hits the node whose loss is worst: the leader, or a log node.
func TestClusterSurvivesWhatItsStatusTolerates(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		dataNodeCount int
		roles         []string
	}{
		"three data nodes fail first": {3, []string{"data", "meta"}},
		"six data nodes fail first":   {6, []string{"data", "meta"}},
		"members fail first":          {6, []string{"meta", "data"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			audit := startStatusAudit(t, testCase.dataNodeCount)
			status := audit.cluster.WaitUntilSettled()
			for _, role := range testCase.roles {
				for victim := selectVictim(status, role); victim != ""; victim = selectVictim(status, role) {
					status = audit.killNode(victim)
					audit.requireClaims(status)
				}
			}
			require.GreaterOrEqual(t, len(audit.killedNames), 2)
		})
	}
}

func startStatusAudit(t *testing.T, dataNodeCount int) *statusAudit {
	cluster := harness.StartCluster(t, harness.Options{
		DataNodeCount: dataNodeCount, GatewayCount: 1, RepairDelay: time.Hour,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	audit := &statusAudit{t: t, cluster: cluster, bucket: cluster.CreateBucket(oldObjectBucket)}
	for index := range oldObjectCount {
		audit.objects = append(audit.objects, audit.bucket.PutRandomObject(strconv.Itoa(index), 1<<10))
	}
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if expected := (statusapi.FailuresTolerated{DataNodes: 2, MetaNodes: 1}); status.FailuresTolerated != expected {
			return fmt.Errorf("the status tolerates %+v, expected %+v", status.FailuresTolerated, expected)
		}
		return nil
	})
	return audit
}

// selectVictim returns "" if the status tolerates no further failure in the role.
func selectVictim(status *statusapi.Status, role string) string {
	if role == "meta" && status.FailuresTolerated.MetaNodes > 0 {
		return status.Leader
	}
	if role == "data" && status.FailuresTolerated.DataNodes > 0 {
		nodes := status.LogNodes.Nodes
		return nodes[slices.IndexFunc(nodes, func(node statusapi.LogNode) bool { return node.IsUp })].Name
	}
	return ""
}

// killNode returns the first status that shows every failure, and makes a claim about reads and writes.
func (a *statusAudit) killNode(name string) *statusapi.Status {
	a.cluster.Kill(name)
	a.killedNames = append(a.killedNames, name)
	a.t.Log("killed:", strings.Join(a.killedNames, ", "))
	return a.cluster.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if isKilled := slices.Contains(a.killedNames, node.Name); isKilled != (node.State == "down") {
				return fmt.Errorf("%s is %s", node.Name, node.State)
			}
		}
		for _, member := range status.MetaNodes {
			if slices.Contains(a.killedNames, member.Name) != member.IsFaulty() {
				return fmt.Errorf("the status has the member %+v", member)
			}
		}
		writes := status.Clients.Writes.State
		if status.Clients.Reads.State != statusapi.ServiceWorking ||
			(writes != statusapi.ServiceWorking && writes != statusapi.ServiceRefused) {
			return fmt.Errorf("the service is %+v after tolerated failures", status.Clients)
		}
		return nil
	})
}

func (a *statusAudit) requireClaims(status *statusapi.Status) {
	a.t.Logf("service: %+v, tolerated: %+v", status.Clients, status.FailuresTolerated)
	for index, expected := range a.objects {
		harness.WaitUntil(a.t, func() error {
			content, err := a.bucket.GetObject(a.t.Context(), strconv.Itoa(index))
			require.True(a.t, err != nil || bytes.Equal(expected, content), "object %d has other content", index)
			return err
		})
	}
	key := fmt.Sprint("after-failure-", len(a.killedNames))
	if status.Clients.Writes.State == statusapi.ServiceWorking {
		harness.WaitUntil(a.t, func() error { return a.bucket.PutObject(a.t.Context(), key, []byte(key)) })
		return
	}
	ctx, cancel := context.WithTimeout(a.t.Context(), refusalTimeout)
	defer cancel()
	require.Error(a.t, a.bucket.PutObject(ctx, key, []byte(key)), "the status calls writes refused")
}
