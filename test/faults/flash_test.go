package faults_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/test/harness"
)

// flashBytes is small enough for evictions.
const flashBytes = 4 << 20

// flashFault changes the flash directory of a node that is paused or killed, as is that of otherDirectory.
type flashFault struct {
	name   string
	inject func(r *run, directory, otherDirectory string)
}

func listFlashFaults() []flashFault {
	return []flashFault{
		{"flash-lost", func(r *run, directory, _ string) { require.NoError(r.t, os.RemoveAll(directory)) }},
		{"flash-swapped", (*run).swapDirectories},
		{"flash-rollback", func(r *run, directory, _ string) { r.swapDirectories(directory, directory+".old") }},
		{"flash-corrupt", func(r *run, directory, _ string) {
			r.rewriteFiles(directory, func(content []byte, random *rand.Rand) []byte {
				content[random.IntN(len(content))] ^= 1 << random.IntN(8)
				return content
			})
		}},
		// After a power loss, a file can lack its end, and any of its pages.
		{"flash-torn", func(r *run, directory, _ string) {
			r.rewriteFiles(directory, func(content []byte, random *rand.Rand) []byte {
				page := content[random.IntN(len(content))&^(os.Getpagesize()-1):]
				clear(page[:random.IntN(2)*min(len(page), os.Getpagesize())])
				return content[:len(content)-random.IntN(2)*random.IntN(len(content))]
			})
		}},
	}
}

func (r *run) swapDirectories(first, second string) {
	for _, directory := range []string{first, second} {
		require.NoError(r.t, os.MkdirAll(directory, 0o700))
	}
	require.NoError(r.t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE))
}

func (r *run) rewriteFiles(directory string, change func(content []byte, random *rand.Rand) []byte) {
	random := rand.New(rand.NewPCG(r.flashRandom.Uint64(), 0))
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(r.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(r.t, err)
		if len(content) > 0 {
			require.NoError(r.t, os.WriteFile(path, change(content, random), 0o600))
		}
	}
}

// saveOldFlash copies the flash directory of every data node, for later rollbacks.
func (r *run) saveOldFlash() {
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		directory := r.cluster.Dev.GetFlashDirectory(node)
		r.cluster.Pause(node)
		require.NoError(r.t, os.RemoveAll(directory+".old"))
		require.NoError(r.t, os.CopyFS(directory+".old", os.DirFS(directory)))
		r.cluster.Resume(node)
	}
}

// injectFlashFault counts toward no bound on simultaneous faults, because a cache holds no replica.
func (r *run) injectFlashFault(f flashFault, stopNodes, continueNodes func(names ...string)) {
	names := r.cluster.ListNames(harness.RoleData)
	order := r.flashRandom.Perm(len(names))
	node, other := names[order[0]], names[order[1]]
	r.logEvent("%s %s", f.name, node)
	r.faultCounts["data:"+f.name]++
	stopNodes(node, other)
	f.inject(r, r.cluster.Dev.GetFlashDirectory(node), r.cluster.Dev.GetFlashDirectory(other))
	continueNodes(node, other)
}

// damageRunningFlash precedes each episode, whose faults may then restart the node on the damaged directory.
func (r *run) damageRunningFlash() {
	faults := listFlashFaults()
	r.injectFlashFault(faults[r.flashRandom.IntN(len(faults))], r.cluster.Pause, r.cluster.Resume)
}

func TestHistoryUnderFlashFaults(t *testing.T) {
	r := startRun(t, 5, 0)
	r.recorder.WaitForService()
	r.saveOldFlash()
	for _, f := range listFlashFaults() {
		r.injectFlashFault(f, r.cluster.Pause, r.cluster.Resume)
		r.readOldObjects("gateway-1")
		r.injectFlashFault(f, r.cluster.Kill, r.cluster.Start)
		r.waitForAllNodes()
		r.readOldObjects("gateway-2")
	}
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		harness.WaitUntil(t, func() error {
			r.readOldObjects("gateway-1")
			if r.cluster.ReadMetric(node, "photostore_flash_hits_total") == 0 ||
				r.cluster.ReadMetric(node, "photostore_flash_failed") != 0 {
				return fmt.Errorf("the flash cache of %s does not serve", node)
			}
			return nil
		})
	}
	r.finishRun()
}
