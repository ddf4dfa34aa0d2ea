package faults_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
	"photostore/test/history"
)

var maxArchiveLagFlag = flag.Duration("max-archive-lag", 0,
	"age of the oldest acknowledged change that a restore may lack; 0 sets no limit")

// recoveryRun adds `backup --follow` and a mirror to a run.
type recoveryRun struct {
	*run
	// toolRandom draws what the tools do and suffer, independently of the cluster's faults.
	toolRandom                                     *rand.Rand
	destination                                    *harness.Cluster
	follower, mirror                               *tool
	archiveDirectory, recoveryKey, mirrorDirectory string
	deletedSecrets                                 []deletedSecret
	undoCount, erasureCount                        int
}

// tool is a command that runs beside the cluster.
type tool struct {
	name                   string
	arguments, environment []string
	process                *exec.Cmd
}

// TestRecoveryUnderFaults runs undo and check-erased during each episode, while the archive, the mirror and its
// destination fail too. It then compares the mirror with the source, and the restores of the archive with the history.
func TestRecoveryUnderFaults(t *testing.T) {
	r := &recoveryRun{
		run:              startRunWithoutLoad(t, harness.Options{DataNodeCount: 7}, "--erasure-interval=2s"),
		toolRandom:       rand.New(rand.NewPCG(*seedFlag, 2)),
		archiveDirectory: t.TempDir(), mirrorDirectory: t.TempDir(), recoveryKey: filepath.Join(t.TempDir(), "key"),
	}
	// The record of a completed upload would postpone every erasure by an hour.
	r.startRecording(history.Config{OmitsMultipartUploads: true})
	r.cluster.CreateVersionedBucket(undoBucket)
	buckets := []string{"history", "history-versioned", undoBucket, oldObjectBucket}
	r.startTools(buckets...)
	for episode := range countRecoveryEpisodes() {
		r.deleteSecret()
		checkUndos := r.startUndos(episode)
		r.runEpisodeWithTools(func() { r.checkErasure("--timeout=2s") })
		checkUndos()
	}
	r.restoreDuringUndos(countRecoveryEpisodes())
	r.recorder.Stop()
	r.waitForRedundancy()
	r.checkHistory()
	r.requireConvergence(buckets...)
	r.waitForErasure()
	r.checkRestores()
	r.logEvent("result: undos=%d erasures=%d", r.undoCount, r.erasureCount)
}

// restoreDuringUndos wipes the metadata group while undo, the archive and the mirror use its log.
func (r *recoveryRun) restoreDuringUndos(episode int) {
	r.deleteSecret()
	checkUndos := r.startUndos(episode)
	r.injectFault(plannedFault{fault: fault{name: "group-wiped", inject: (*run).wipeGroup}, role: clusterRole})()
	checkUndos()
}

// countRecoveryEpisodes returns the episodes of each half of the test. They take about twice as long as the others.
func countRecoveryEpisodes() int { return max(1, *episodesFlag/4) }

func (r *recoveryRun) startTools(buckets ...string) {
	r.destination = harness.StartAnotherCluster(r.t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16,
	})
	r.cluster.Run("recovery-key", r.recoveryKey)
	r.follower = &tool{name: "follower", arguments: []string{
		"backup", "--follow", r.archiveDirectory, "--encrypt-to", r.recoveryKey + ".pub", "--checkpoint-interval=3s",
		"--retention=0s",
	}}
	layout := r.destination.GetLayout()
	r.mirror = &tool{
		name: "mirror",
		arguments: append([]string{
			"mirror", "--dir", r.mirrorDirectory, "--name=mirror", "--concurrency=64",
			"--to", "http://" + r.destination.GetNode("gateway-1").Address,
		}, buckets...),
		environment: []string{
			"AWS_ACCESS_KEY_ID=" + layout.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + layout.SecretAccessKey,
		},
	}
	r.t.Cleanup(func() {
		for _, ended := range []*tool{r.follower, r.mirror} {
			if r.t.Failed() && ended.process != nil {
				r.t.Logf("the %s ended with %v; end of its log:\n%s",
					ended.name, ended.process.ProcessState, r.cluster.Dev.ReadLogTail(ended.name, 25))
			}
		}
	})
	r.startTool(r.follower)
	r.startTool(r.mirror)
	r.cluster.WaitForMirror(harness.IsMirrorComplete)
}

func (r *recoveryRun) startTool(started *tool) {
	log, err := os.OpenFile(r.cluster.Dev.GetLogPath(started.name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(r.t, err)
	defer log.Close()
	process := r.cluster.NewCommand(r.cluster.Dev.Executable, started.arguments...)
	started.process, process.Stderr, process.Env = process, log, append(process.Env, started.environment...)
	// A stopped process gets SIGHUP if its process group becomes orphaned, as when the shell that began the test exits.
	process.SysProcAttr.Setsid = true
	require.NoError(r.t, process.Start())
	r.t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
}

func (r *recoveryRun) killTool(killed *tool) {
	require.NoError(r.t, killed.process.Process.Kill())
	require.ErrorContains(r.t, killed.process.Wait(), "killed", "the %s exited by itself:\n%s",
		killed.name, r.cluster.Dev.ReadLogTail(killed.name, 25))
}

// injectToolFault kills or pauses a process, or does nothing.
func (r *recoveryRun) injectToolFault(name string, kill, start, pause, resume func()) (undo func()) {
	choice := r.toolRandom.IntN(3)
	if choice == 2 {
		return func() {}
	}
	faultName := []string{"kill", "pause"}[choice]
	r.logEvent("%s %s", faultName, name)
	r.faultCounts[name+":"+faultName]++
	[]func(){kill, pause}[choice]()
	return []func(){start, resume}[choice]
}

func (r *recoveryRun) injectToolFaults() (undo func()) {
	node := []string{"meta-1", "data-1", "gateway-1"}[r.toolRandom.IntN(3)]
	undos := []func(){r.injectToolFault("destination", r.destination.KillAll, r.destination.StartAll,
		func() { r.destination.Pause(node) }, func() { r.destination.Resume(node) })}
	for _, faulty := range []*tool{r.follower, r.mirror} {
		undos = append(undos, r.injectToolFault(faulty.name,
			func() { r.killTool(faulty) }, func() { r.startTool(faulty) },
			func() { require.NoError(r.t, faulty.process.Process.Signal(syscall.SIGSTOP)) },
			func() { require.NoError(r.t, faulty.process.Process.Signal(syscall.SIGCONT)) }))
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// runEpisodeWithTools lets the tools recover from one set of faults, and get another, during those of the cluster.
func (r *recoveryRun) runEpisodeWithTools(check func()) {
	undo := r.injectToolFaults()
	r.runDuringFaults = func() {
		undo()
		check()
		undo = r.injectToolFaults()
	}
	r.runEpisode(false)
	undo()
}

func (r *recoveryRun) describeBuckets(
	cluster *harness.Cluster, names ...string,
) map[string]harness.ObjectDescription {
	all := map[string]harness.ObjectDescription{}
	for _, name := range names {
		descriptions, err := harness.DescribeBucket(r.t.Context(), cluster.NewS3Client("gateway-1"), name)
		require.NoError(r.t, err)
		require.NotEmpty(r.t, descriptions, name)
		for key, description := range descriptions {
			all[name+"/"+key] = description
		}
	}
	return all
}

// requireMirrored requires that the destination has the expected objects, and returns the count of its others.
func (r *recoveryRun) requireMirrored(expected map[string]harness.ObjectDescription, buckets ...string) int {
	mirrored := r.describeBuckets(r.destination, buckets...)
	for name, description := range expected {
		require.Equal(r.t, description, mirrored[name], name)
	}
	return len(mirrored) - len(expected)
}

func (r *recoveryRun) requireConvergence(buckets ...string) {
	r.cluster.WaitForMirror(harness.IsMirrorComplete)
	expected := r.describeBuckets(r.cluster, buckets...)
	require.Zero(r.t, r.requireMirrored(expected, buckets...), "the destination has objects that the source lacks")
	r.logEvent("result: mirrored=%d", len(expected))
}

// checkRestores loses every metadata disk under load. It restores the exact index from the archive, and takes back
// the changes after a time in the last episodes. It then restores the archive alone, to that time and to its end.
func (r *recoveryRun) checkRestores() {
	// The short interval of erasure would truncate the log of a paused follower, and leave gaps in the archive.
	r.cluster.SetArguments("meta")
	r.cluster.Kill(r.cluster.ListNames(harness.RoleMeta)...)
	r.cluster.StartAll()
	// Repair keeps the copies of a deleted version only during the grace period.
	r.cluster.Run("background", "gc-grace", "15m")
	r.killTool(r.follower)
	r.killTool(r.mirror)
	r.startRecording(history.Config{Bucket: "restored"})
	buckets, interval := []string{"restored", "restored-versioned"}, []string{"5s", "1h"}[r.toolRandom.IntN(2)]
	r.follower.arguments = append(r.follower.arguments, "--retention=1h", "--checkpoint-interval="+interval)
	r.mirror.arguments = append(r.mirror.arguments, buckets...)
	r.startTool(r.follower)
	r.startTool(r.mirror)
	r.cluster.WaitUntilArchived(r.archiveDirectory)
	r.cluster.WaitForMirror(harness.IsMirrorComplete)
	startedAt := time.Now()
	for range countRecoveryEpisodes() {
		r.runEpisodeWithTools(func() {})
	}
	until := startedAt.Add(time.Duration(r.toolRandom.Int64N(int64(time.Since(startedAt)))))

	r.waitForAllNodes()
	archivedBefore := time.Now()
	r.cluster.WaitUntilArchived(r.archiveDirectory)
	members := r.shuffleNodes(harness.RoleMeta)
	r.cluster.Pause(members[0])
	time.Sleep(r.drawDuration(2 * time.Second))
	if *maxArchiveLagFlag > 0 {
		archivedBefore = time.Now().Add(-*maxArchiveLagFlag)
	}
	killedAt := time.Now()
	r.cluster.Kill(members...)
	exitedAt := time.Now()
	r.recorder.Stop()
	stoppedAt := time.Now()
	r.killTool(r.follower)

	r.wipeMembers()
	r.startStoppedNodes()
	r.cluster.Run("restore", r.archiveDirectory, "--recovery-key", r.recoveryKey)
	r.requirePrefix(r.recorder.CheckRestore, stoppedAt, stoppedAt)
	// The log has times in milliseconds.
	beforeUntil, untilFlag := until.Add(-2*time.Millisecond), "--until="+until.Format(time.RFC3339Nano)
	r.logEvent("restore %s", untilFlag)
	r.cluster.Run("restore", r.archiveDirectory, "--recovery-key", r.recoveryKey, untilFlag, "--only", buckets[0])
	r.requirePrefix(r.recorder.CheckRewind, beforeUntil, until)

	r.restoreArchive(untilFlag)
	r.requirePrefix(r.recorder.CheckRestore, beforeUntil, until)
	r.restoreArchive()
	cut := r.requirePrefix(r.recorder.CheckRestore, archivedBefore, exitedAt)
	r.logEvent("result: restores=4 archive_lag=%v", max(0, killedAt.Sub(cut)))
	r.cluster.Run("finish-restore")
	r.requirePrefix(r.recorder.CheckSameRestore, archivedBefore, exitedAt)
	r.checkMirrorHold(buckets...)
}

// requirePrefix returns the latest time at which the restored prefix can end.
func (r *recoveryRun) requirePrefix(
	check func(context.Context, time.Duration, time.Duration) (time.Duration, []history.Failure),
	earliest, latest time.Time,
) time.Time {
	r.t.Helper()
	origin := r.recorder.GetOrigin()
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Timeout)
	defer cancel()
	cut, failures := check(ctx, earliest.Sub(origin), latest.Sub(origin))
	if len(failures) > 0 {
		r.t.Fatalf("in %d groups the restored index is no prefix that ends from %v to %v, such as %v",
			len(failures), earliest.Sub(origin), latest.Sub(origin), failures[0])
	}
	return origin.Add(cut)
}

// restoreArchive is the last resort, which takes nothing from the recovery log.
func (r *recoveryRun) restoreArchive(arguments ...string) {
	r.logEvent("restore --accept-loss %v", arguments)
	r.wipeMembers()
	r.startStoppedNodes()
	r.cluster.Run(append([]string{"restore", "--accept-loss", r.archiveDirectory, "--recovery-key", r.recoveryKey},
		arguments...)...)
	// The restored settings may be those of an episode that had capped repair, which moved blobs need.
	r.cluster.Run("background", "cap", "0")
	r.cluster.Run("open", "--key", r.cluster.GetLayout().AccessKeyID)
}

// checkMirrorHold requires that the mirror destroys nothing before the loss is accepted.
func (r *recoveryRun) checkMirrorHold(buckets ...string) {
	mirrored := r.describeBuckets(r.destination, buckets...)
	r.cluster.Run("open")
	r.cluster.WaitForMirror(func(mirror statusapi.MirrorStatus) bool {
		return mirror.HoldReason != "" && mirror.FailedCount == 0
	})
	r.requireMirrored(mirrored, buckets...)
	r.cluster.Run("mirror", "accept", "--dir", r.mirrorDirectory)
	r.requireConvergence(buckets...)
	r.killTool(r.mirror)
	r.requireFullReplication()
	r.cluster.Run("member", "verify")
}
