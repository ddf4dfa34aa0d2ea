package replica_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds for TestRandomFaults")

// TestRandomFaults alternates periods of faults under load with recoveries. In each period one
// member may lose its disk, in addition to any number of crashes, pauses and partitions.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 3+2*int(seed%2))
			for range 4 {
				c.runFaultPeriod()
				c.lossRate = 0
				for _, m := range c.members {
					m.isPaused, m.isIsolated, m.isDiskStalled = false, false, false
					if m.core == nil {
						c.start(m)
					}
				}
				c.runTicks(ticksPerSecond)
				c.requireConverged()
				c.commit(1)
				require.Len(t, c.waitForLeader().core.GetMembers(), len(c.members))
			}
		})
	}
}

func (c *cluster) runFaultPeriod() {
	c.lossRate = 0.2 * c.random.Float64()
	amnesic := c.members[c.random.IntN(len(c.members))]
	oldDisk := amnesic.copyDisk()
	for range 15 * ticksPerSecond {
		for _, m := range c.listRunning() {
			c.startRead(m)
			if m.core.GetStatus().Leader == m.name {
				c.startProposal(m)
			}
		}
		m := c.members[c.random.IntN(len(c.members))]
		switch draw := c.random.IntN(100); {
		case m.core == nil:
			if draw < 20 {
				c.start(m)
			}
		case draw < 15:
			m.isPaused, m.isIsolated, m.isDiskStalled = false, false, false
		case draw < 17:
			c.crash(m)
		case draw < 18:
			m.isPaused = true
		case draw < 19:
			m.isIsolated = true
		case draw < 20:
			m.isDiskStalled = true
		case draw < 25:
			c.truncateLogs()
		case draw < 27:
			if err := m.core.TransferLeadership(""); model.CodeOf(err) != model.CodeNotLeader {
				c.dispatchOutput(m)
			}
		case m != amnesic:
		case draw < 28:
			c.restartOnDisk(m, vfs.NewCrashableMem())
		case draw < 31:
			c.restartOnDisk(m, oldDisk.CrashClone(vfs.CrashCloneCfg{}))
		case draw < 34:
			oldDisk = m.copyDisk()
		}
		c.runTicks(1)
	}
}
