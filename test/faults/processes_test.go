package faults_test

import (
	"os/exec"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func (r *run) runProgram(program string, arguments ...string) {
	r.t.Helper()
	output, err := exec.Command(program, arguments...).CombinedOutput()
	require.NoError(r.t, err, "%s %v: %s", program, arguments, output)
}

func (r *run) killNode(node string) func() {
	r.crashNodes(node)
	return func() { r.cluster.Start(node) }
}

func (r *run) terminateNode(node string) func() {
	r.cluster.Terminate(node)
	return func() { r.cluster.Start(node) }
}

func (r *run) pauseNode(node string) func() {
	r.cluster.Pause(node)
	return func() { r.cluster.Resume(node) }
}

func (r *run) killAllNodes(string) func() {
	r.crashNodes(r.listAllNodes()...)
	return func() {
		names := r.listAllNodes()
		for _, index := range r.random.Perm(len(names)) {
			r.cluster.Start(names[index])
			time.Sleep(r.drawDuration(100 * time.Millisecond))
		}
	}
}

func (r *run) stopMajority(string) func() {
	names := r.shuffleNodes(harness.RoleMeta)
	majority := names[len(names)/2:]
	r.crashNodes(majority...)
	r.requireRefusal()
	return func() { r.cluster.Start(majority...) }
}

// stopManyDataNodes leaves N data nodes running, which must still take writes (P6).
func (r *run) stopManyDataNodes(string) func() {
	stopped := r.drawAllButWriteQuorum()
	r.crashNodes(stopped...)
	r.recorder.WaitForService()
	return func() { r.cluster.Start(stopped...) }
}

// loseOnlyReachableCopy is the scenario of I8. A bare majority commits writes that the other members
// miss. Then one member of that majority loses them, and the rest of it stops.
func (r *run) loseOnlyReachableCopy(string) func() {
	names := r.shuffleNodes(harness.RoleMeta)
	slices.Reverse(names)
	lagging, damaged, informed := names[:len(names)/2], names[len(names)/2], names[len(names)/2+1:]
	r.saveOldDisk(damaged)
	r.cluster.WaitForReadiness(damaged)
	r.crashNodes(lagging...)
	r.recorder.WaitForService()
	r.crashNodes(informed...)
	if r.random.IntN(2) == 0 {
		r.wipeDisk(damaged)()
	} else {
		r.rollBackDisk(damaged)()
	}
	r.cluster.Start(lagging...)
	r.requireRefusal()
	return func() { r.cluster.Start(informed...) }
}
