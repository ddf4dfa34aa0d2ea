package faults_test

import (
	"errors"
	"slices"
	"testing"

	"photostore/test/harness"
	"photostore/test/history"
)

// TestHistoryUnderConfirmation runs `member confirm` while the log nodes are paused, and then wipes the members.
func TestHistoryUnderConfirmation(t *testing.T) {
	if !*namespacesFlag {
		t.Skip("scripts/run-faults.sh runs this test")
	}
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 16, LogBytes: logDirectoryBytes * int64(*seedFlag&1)})
	r.startRecording(history.Config{})
	for range 2 {
		r.prepareDisaster()
		status := r.cluster.GetStatus()
		logNodes := slices.DeleteFunc(r.cluster.ListNames(harness.RoleData), func(name string) bool {
			return !isLogNode(status, name)
		})
		r.logEvent("member confirm without %v", logNodes)
		r.faultCounts["cluster:confirm"]++
		r.cluster.Pause(logNodes...)
		harness.WaitUntil(t, func() error {
			writeCount := r.countWrites()
			result := r.cluster.TryRun("member", "confirm")
			if result.ExitCode != 0 && r.countWrites() < writeCount+int64(4**groupsFlag) {
				return errors.New(result.Stderr)
			}
			return nil
		})
		r.recorder.WaitForService()
		r.faultCounts["cluster:group-wiped"]++
		r.cutPower(r.listAllNodes()...)
		r.wipeMembers()
		r.startStoppedNodes()
		r.requireRefusal()
		r.requireRestoreAdvice()
		r.logEvent("%s", r.cluster.Run("restore"))
		r.restoreCount++
		r.requireService()
	}
	r.finishRun()
}

func (r *run) countWrites() int64 {
	_, writeCount := r.recorder.CountSuccesses()
	return writeCount
}
