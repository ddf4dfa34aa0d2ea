package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestColdStartCallsNoRunningNodeSilent(t *testing.T) {
	w, g := startOnFirstThreeNodes(t)
	w.setTailsDown(true, 0)
	w.replaceTail(w.tails[1])
	restarted := w.startGroup(g.log)
	w.run(3*time.Second, restarted)
	require.ErrorContains(t, *restarted.getLeader().commit("refused"),
		"1 data nodes are silent (data-1) and 1 data nodes run on a new tail file (data-2)")
}
