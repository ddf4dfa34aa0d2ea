package replica_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds of each random test")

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

// TestRandomRollbacks rolls back any disk at any time, and withholds the witnesses until the faults
// have ended. The group must then hold every acknowledged write, or stop until it is resolved.
func TestRandomRollbacks(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 3+2*int(seed%2))
			c.isWitnessSent, c.isFenceExpected = false, true
			witnesses := c.runRollbackPeriod()
			for _, m := range c.members {
				c.resume(m)
			}
			for range 10 {
				for _, witness := range witnesses {
					m := c.members[c.random.IntN(len(c.members))]
					m.core.ObserveWitness(witness)
					c.dispatchOutput(m)
				}
				c.runTicks(ticksPerSecond)
			}
			leader := c.findLeader()
			if leader == nil {
				return // The group is fenced, and needs a restore.
			}
			for position := range witnesses {
				require.Contains(t, leader.machine.GetValues(), fmt.Sprint("acknowledged-", position))
			}
			// A member keeps the proposals of another branch until the recovery log proves the leader's. Every other
			// state must converge without that proof.
			if slices.ContainsFunc(c.members, func(m *member) bool { return m.core.HasForkedProposals(leader.core) }) {
				c.trustLeader(replica.TrustProven)
			}
			c.commit(1)
			c.requireConverged()
		})
	}
}

// runRollbackPeriod returns the witness of each acknowledged write.
func (c *cluster) runRollbackPeriod() (witnesses []model.Witness) {
	oldDisks := map[*member]*vfs.MemFS{}
	for _, m := range c.members {
		oldDisks[m] = m.copyDisk()
	}
	for range 8 {
		// A random majority runs, so the members that know of a lost entry are often absent.
		order := c.random.Perm(len(c.members))
		runningCount := len(c.members)/2 + 1 + c.random.IntN(4)/3
		for _, index := range order[runningCount:] {
			m := c.members[index]
			if c.random.IntN(2) == 0 {
				c.crash(m)
			}
			m.isIsolated, m.isPaused = true, m.core != nil
		}
		c.runTicks(1)
		for _, index := range order[:runningCount] {
			m := c.members[index]
			if draw := c.random.IntN(8); draw < 2 {
				c.restartOnDisk(m, oldDisks[m].CrashClone(vfs.CrashCloneCfg{}))
			} else if draw < 3 {
				oldDisks[m] = m.copyDisk()
			}
		}
		for _, index := range order[:runningCount] {
			c.resume(c.members[index])
		}
		c.runTicks(2*ticksPerSecond + c.random.IntN(4*ticksPerSecond))
		leader, value := c.findLeader(), fmt.Sprint("acknowledged-", len(witnesses))
		if leader == nil {
			continue
		} else if c.random.IntN(3) > 0 {
			value = "maintenance"
		}
		result := c.submit(leader, func(done replica.ProposalCallback) { leader.core.Propose([]byte(value), done) })
		if c.waitForOutcome(result) == nil && value != "maintenance" {
			witnesses = append(witnesses, leader.core.GetStatus().Witness)
		}
	}
	return witnesses
}
