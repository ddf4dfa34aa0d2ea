package faults_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
	"photostore/test/history"
)

var libraryFaultsFlag = flag.String("library-faults", "power,zone,restore,replicas",
	"comma-separated steps of TestLibraryUnderFaults, each of which an episode follows")

var libraryBuckets = []string{harness.LibraryBucket, harness.VersionedLibraryBucket}

// libraryRun is a run with erasure coding and copies that share blobs.
type libraryRun struct {
	*recoveryRun
	library *harness.Library
}

func startLibraryRun(t *testing.T, metaArguments ...string) *libraryRun {
	if !*namespacesFlag {
		t.Skip("scripts/run-faults.sh runs this test")
	}
	r := &libraryRun{recoveryRun: &recoveryRun{
		run: startRunWithoutLoad(t, harness.Options{DataNodeCount: 13, ZoneCount: zoneCount}, metaArguments...),

		toolRandom:       mathrand.New(mathrand.NewPCG(*seedFlag, 2)),
		archiveDirectory: t.TempDir(), mirrorDirectory: t.TempDir(), recoveryKey: filepath.Join(t.TempDir(), "key"),
	}}
	r.library = r.cluster.CreateLibrary(*seedFlag)
	r.library.UsesStorageClasses = true
	_, err := r.cluster.NewS3Client("gateway-1").PutBucketLifecycleConfiguration(t.Context(),
		&s3.PutBucketLifecycleConfigurationInput{
			Bucket: new(harness.LibraryBucket),
			LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
				Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("0/")},
				Transitions: []types.Transition{
					{Days: new(int32(0)), StorageClass: types.TransitionStorageClassStandardIa},
				},
			}}},
		})
	require.NoError(t, err)
	r.startRecording(history.Config{HasCodedObjects: true, OmitsMultipartUploads: true})
	return r
}

// startRewrites keeps encoding, the rewrites of stripes and copies, and re-encryption in progress. The commands may
// fail during faults, so only their effects on the objects are checked.
func (r *libraryRun) startRewrites() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var loops sync.WaitGroup
	for pause, commands := range map[time.Duration][][]string{
		time.Second:     {{"cold", "scan", "--wait"}},
		2 * time.Second: {{"check-erased", "--timeout=2s", "--before=now", oldObjectBucket}},
		8 * time.Second: {{"data-key", "rotate", "--now"}, {"data-key", "reencrypt"}},
	} {
		loops.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				arguments := slices.Clone(commands[round%len(commands)])
				if index := slices.Index(arguments, "--before=now"); index >= 0 {
					arguments[index] = "--before=" + time.Now().Add(-time.Second).Format(time.RFC3339Nano)
				}
				if command := r.cluster.NewCommand(r.cluster.Dev.Executable, arguments...); command.Start() == nil {
					keepRunning := context.AfterFunc(ctx, func() { _ = command.Process.Kill() })
					_ = command.Wait()
					keepRunning()
				}
				select {
				case <-ctx.Done():
				case <-time.After(pause):
				}
			}
		})
	}
	r.t.Cleanup(loops.Wait)
	return func() {
		cancel()
		loops.Wait()
	}
}

func (r *libraryRun) logLibrary() {
	r.logEvent("library_operations=%d coding=%+v", r.library.OperationCount.Load(), r.cluster.GetStatus().Coding)
}

// TestLibraryUnderFaults lets deletes and copies race with encoding, rewrites and re-encryption during disasters.
func TestLibraryUnderFaults(t *testing.T) {
	r := startLibraryRun(t, "--erasure-interval=5s")
	r.library.RunOperations(200)
	stopLibrary, stopRewrites := r.library.Start(), r.startRewrites()
	runDisaster := func(name string, inject func(*run, string) func()) {
		r.runPlan([]plannedFault{{fault: fault{name: name, inject: inject, service: serviceNone}, role: clusterRole}},
			false)
	}
	steps := map[string]func(){
		"power":   func() { runDisaster("power-loss", (*run).restartWithDeadNodes) },
		"zone":    r.loseZoneAndHost,
		"restore": func() { runDisaster("group-wiped", (*run).wipeGroup) },
		"replicas": func() {
			r.setReplicaCount(replicaCount + 1)
			r.runEpisode(false)
			r.waitForAllNodes()
			r.inspector.WaitForStatus(checkReplicaChangeFinished)
			r.setReplicaCount(replicaCount)
		},
	}
	for name := range strings.SplitSeq(*libraryFaultsFlag, ",") {
		require.Contains(t, steps, name)
		steps[name]()
		r.runEpisode(false)
		r.logLibrary()
	}
	stopLibrary()
	stopRewrites()
	r.recorder.Stop()
	r.library.RequireState()
	require.NotZero(t, r.cluster.GetStatus().Coding.Stripes)
	r.finishRun()
	r.library.RequireState()
}

// outdateState returns a state whose blobs it has then had coded, shared, re-encrypted and deleted, within the grace
// period. The archive reaches its time.
func (r *libraryRun) outdateState() (former harness.LibraryState, formerTime string, stopRewrites func()) {
	r.startTools(libraryBuckets...)
	r.killTool(r.follower)
	r.follower.arguments = append(r.follower.arguments, "--retention=1h", "--checkpoint-interval=1h")
	r.startTool(r.follower)
	r.cluster.WaitUntilArchived(r.archiveDirectory)
	r.library.RunOperations(300)
	r.cluster.Run("cold", "scan", "--wait")
	// These operations damage stripes, and leave other blobs in the coding queue.
	r.library.RunOperations(150)
	r.cluster.Run("background", "gc-grace", "15m")
	time.Sleep(gcGrace)
	r.library.RunOperations(100)
	former, formerTime = r.library.GetState(), time.Now().Format(time.RFC3339Nano)
	time.Sleep(10 * time.Millisecond)

	stopLibrary, stopRewrites := r.library.Start(), r.startRewrites()
	r.runEpisode(false)
	r.waitForAllNodes()
	r.cluster.Run("data-key", "rotate", "--now")
	r.cluster.Run("data-key", "reencrypt")
	stopLibrary()
	r.logLibrary()
	r.cluster.WaitUntilArchived(r.archiveDirectory)
	return former, formerTime, stopRewrites
}

// TestLibraryLastResort restores an index whose replicas and stripes have been replaced on the disks.
func TestLibraryLastResort(t *testing.T) {
	r := startLibraryRun(t)
	former, formerTime, stopRewrites := r.outdateState()
	r.recorder.Stop()
	stopRewrites()
	r.waitForRedundancy()
	r.killTool(r.follower)
	r.killTool(r.mirror)
	r.cluster.Kill(r.cluster.ListNames(harness.RoleMeta)...)
	r.restoreArchive("--until=" + formerTime)
	// As the manual says, a later upload cannot be salvaged if its fragment was reconstructed during the episode.
	first := r.cluster.TryRun("finish-restore")
	unlabeledCount := strings.Count(first.Stdout, "no copy has a readable bucket and key")
	require.Contains(t, first.Stdout, "Dropped 0 versions", first.Stderr)
	require.Contains(t, first.Stdout, fmt.Sprintf("and %d are not salvaged", unlabeledCount))
	r.logEvent("finish-restore: %s", first.Stdout)
	if unlabeledCount > 0 {
		r.cluster.Run("finish-restore", fmt.Sprint("--discard-uploads=", unlabeledCount))
	}
	r.cluster.Run("open")
	for _, bucket := range libraryBuckets {
		r.library.RewindBucket(bucket, former)
	}
	r.library.RequireState()
	r.cluster.Run("background", "gc-grace", gcGrace.String())
	r.library.RunOperations(300)
	r.cluster.Run("cold", "scan", "--wait")
	r.waitForRedundancy()
	r.cluster.Run("member", "verify")
	r.library.RequireState()
	r.logEvent("result: unsalvaged=%d library_operations=%d", unlabeledCount, r.library.OperationCount.Load())
}

// TestLibraryRewinds returns to a former state on the running cluster. It then compares the mirror, and searches the
// disks for the former keys of moved objects.
func TestLibraryRewinds(t *testing.T) {
	r := startLibraryRun(t)
	former, formerTime, stopRewrites := r.outdateState()
	r.logEvent("undo: %s", r.cluster.Run("undo", harness.VersionedLibraryBucket, "--to", formerTime))
	r.logEvent("restore: %s", r.cluster.Run("restore", r.archiveDirectory, "--recovery-key", r.recoveryKey,
		"--until", formerTime, "--only", harness.LibraryBucket))
	for _, bucket := range libraryBuckets {
		r.library.RewindBucket(bucket, former)
	}
	r.library.RequireState()
	stopRewrites()
	r.cluster.Run("background", "gc-grace", gcGrace.String())
	r.recorder.Stop()
	r.killTool(r.follower)
	r.library.RunOperations(100)
	r.requireConvergence(libraryBuckets...)
	r.killTool(r.mirror)
	r.checkErasureOfMovedKeys()
	r.finishRun()
	r.library.RequireState()
}

// checkErasureOfMovedKeys requires that check-erased names a holder for as long as a data disk has the former key
// of a coded object, while the power fails.
func (r *libraryRun) checkErasureOfMovedKeys() {
	bucket, secret, moved := r.cluster.OpenBucket(oldObjectBucket, "gateway-1"), rand.Text(), map[string][]byte{}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		moved[name] = bucket.PutCodedObject(secret+name, model.MinCodedSize)
	}
	r.cluster.Run("cold", "scan", "--wait")
	for name := range moved {
		_, err := bucket.Client.CopyObject(r.t.Context(), &s3.CopyObjectInput{
			Bucket: &bucket.Name, Key: &name, CopySource: new(bucket.Name + "/" + secret + name),
			StorageClass: types.StorageClassStandardIa,
		})
		require.NoError(r.t, err)
		require.NoError(r.t, bucket.DeleteObject(r.t.Context(), secret+name))
	}
	deletedAt := time.Now()
	var directories []string
	for _, name := range r.cluster.ListNames(harness.RoleData) {
		directories = append(directories, r.cluster.Dev.GetNodeDirectory(name))
	}
	require.NotEmpty(r.t, harness.ListFilesContaining(r.t, secret, directories...))
	hasLostPower := false
	harness.WaitUntil(r.t, func() error {
		holders, err := r.cluster.CheckErased(deletedAt, "--timeout=2s", "--wiped-replaced-disks", oldObjectBucket)
		if !hasLostPower {
			hasLostPower = true
			r.cutPower(r.listAllNodes()...)
			r.startStoppedNodes()
		}
		for _, holder := range holders {
			kind, _, _ := strings.Cut(holder, ":")
			if slices.Contains([]string{"copy", "stripe", "grace_period", "data_node", "upload"}, kind) {
				return fmt.Errorf("the holders are %q", holders)
			}
		}
		return err
	})
	require.Empty(r.t, harness.ListFilesContaining(r.t, secret, directories...))
	r.logEvent("the former keys left the data disks in %v", time.Since(deletedAt))
	bucket.RequireObjects(moved)
}
