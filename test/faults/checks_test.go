package faults_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func (r *run) listAllNodes() []string {
	return r.cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway)
}

func (r *run) requireRunningNodes() {
	for _, name := range r.listAllNodes() {
		require.True(r.t, r.cluster.Dev.IsRunning(name), "%s exited by itself", name)
	}
}

func (r *run) waitForExit(node string) {
	harness.WaitUntil(r.t, func() error {
		if r.cluster.Dev.IsRunning(node) {
			return fmt.Errorf("%s is running, expected it to exit", node)
		}
		return nil
	})
}

// readOldObjects requires that every old object can be read through a gateway without a cache (P6).
// The load alone could succeed on new objects, which avoid the failed nodes.
func (r *run) readOldObjects(gateway string) {
	bucket := r.cluster.OpenBucket(oldObjectBucket, gateway)
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Timeout)
	defer cancel()
	var readers errgroup.Group
	for index, expected := range r.oldObjects {
		readers.Go(func() error {
			content, err := bucket.GetObject(ctx, strconv.Itoa(index))
			for ; err != nil && ctx.Err() == nil; content, err = bucket.GetObject(ctx, strconv.Itoa(index)) {
				time.Sleep(50 * time.Millisecond)
			}
			if err != nil || !bytes.Equal(content, expected) {
				return errors.Join(fmt.Errorf("old object %d is unreadable or wrong", index), err)
			}
			return nil
		})
	}
	require.NoError(r.t, readers.Wait())
}

// requireRefusal requires that no request that starts during the next 1 to 5 s succeeds (P4).
func (r *run) requireRefusal() {
	start := time.Now()
	time.Sleep(time.Second + r.drawDuration(gcGrace))
	require.Less(r.t, r.recorder.GetNewestSuccessStart(), start.Sub(r.recorder.GetOrigin()),
		"a request succeeded without a metadata majority")
}

type auditReport struct {
	harness.FsckReport
	UnreachableNodes map[string]string `json:"unreachable_nodes"`
	text             string
}

// runAudit repeats fsck until every node answers it. No object may ever be without a copy (P1).
func (r *run) runAudit(arguments ...string) (report auditReport) {
	harness.WaitUntil(r.t, func() error {
		result := r.cluster.TryRun(append([]string{"fsck", "--json", "--collection-timeout=0s", "--max-findings=3"},
			arguments...)...)
		report = auditReport{text: result.Stdout}
		if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || len(report.UnreachableNodes) > 0 {
			return fmt.Errorf("fsck was incomplete: %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
	require.Zero(r.t, report.Dangling, "objects are lost: %s", report.text)
	return report
}

// requireFullReplication checks P5: with no disk damaged, every object has N copies, also in mid-move.
func (r *run) requireFullReplication() {
	report := r.runAudit()
	require.Zero(r.t, report.UnderReplicated,
		"objects have too few copies although no disk was damaged: %s", report.text)
}

// waitForRedundancy waits until every damaged disk is repaired, so that the next faults stay within the bounds.
func (r *run) waitForRedundancy() {
	harness.WaitUntil(r.t, func() error {
		if report := r.runAudit("--deep"); report.UnderReplicated+report.Corrupt > 0 {
			return fmt.Errorf("the repair is incomplete: %s%s", report.text, r.cluster.TryRun("status").Stdout)
		}
		return nil
	})
	r.waitForMembers()
}

// waitForAllNodes waits until every node has recovered from the earlier faults.
func (r *run) waitForAllNodes() {
	r.cluster.WaitForReadiness(r.listAllNodes()...)
	r.waitForMembers()
}

func (r *run) waitForMembers() {
	r.cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.FailuresTolerated.MetaNodes < *metaNodesFlag/2 || len(status.MetaNodes) != *metaNodesFlag {
			return fmt.Errorf("the metadata group has not recovered: %+v", status.MetaNodes)
		}
		return nil
	})
}
