package slowness

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// host is one simulated member. A zero writeTime means that it writes nothing.
type host struct {
	*Detector
	writeTime, applyTime time.Duration
	// linkDelay is added to the round trips from and to the host, and pause only to those to it.
	linkDelay, pause time.Duration
	isDown           bool
	// withheldPercent of the wakeups are late. A host of release 0.5.0 records none.
	withheldPercent int
	isOldRelease    bool
}

// group transfers leadership to the first successor that the leader's detector returns.
type group struct {
	hosts         []*host
	voters        []string
	leader        *host
	handoverCount int
}

func newGroup(size int) *group {
	g := &group{}
	for index := range size {
		g.voters = append(g.voters, fmt.Sprint("meta-", index))
		g.hosts = append(g.hosts, &host{Detector: NewDetector(g.voters[index]), writeTime: ms})
	}
	g.leader = g.hosts[0]
	g.runWindows(2)
	return g
}

func (g *group) runWindows(count int) {
	for range count {
		for _, h := range g.hosts {
			if h.writeTime > 0 {
				h.RecordWrite(h.writeTime)
				h.RecordApply(h.applyTime)
			}
			for percent := 0; percent < 100 && !h.isOldRelease; percent++ {
				if percent < h.withheldPercent {
					h.RecordWakeup(maxPromptDelay + 1)
				} else {
					h.RecordWakeup(0)
				}
			}
			for _, peer := range g.hosts {
				if peer != h && !peer.isDown && !h.isDown {
					h.RecordPing(peer.address, ms+h.linkDelay+peer.linkDelay+peer.pause, peer.GetLatencies())
				}
			}
		}
		var successors []string
		for _, h := range g.hosts {
			successors = append(successors, h.EndWindow(g.voters, g.leader.address)...)
		}
		for _, h := range g.hosts {
			if len(successors) > 0 && h.address == successors[0] {
				g.leader = h
				g.handoverCount++
			}
		}
	}
}

var faults = map[string]func(h *host, delay time.Duration){
	"sync":    func(h *host, delay time.Duration) { h.writeTime = ms + delay },
	"apply":   func(h *host, delay time.Duration) { h.applyTime = delay },
	"network": func(h *host, delay time.Duration) { h.linkDelay = delay },
	"CPU":     func(h *host, delay time.Duration) { h.pause = delay },
}

func runForEachFault(t *testing.T, test func(t *testing.T, g *group, setDelay func(*host, time.Duration))) {
	for name, setDelay := range faults {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s of %d members", name, size), func(t *testing.T) { test(t, newGroup(size), setDelay) })
		}
	}
}

func TestSlowLeaderHandsOverOnceAndIsNamed(t *testing.T) {
	runForEachFault(t, func(t *testing.T, g *group, setDelay func(*host, time.Duration)) {
		slow := g.leader
		setDelay(slow, 50*ms)
		g.runWindows(slowWindowCount + 1)
		require.NotSame(t, slow, g.leader)
		g.runWindows(2 * holdWindowCount)
		require.Equal(t, 1, g.handoverCount)
		for _, h := range g.hosts {
			require.Equal(t, h == slow, g.leader.DescribeSlowness(h.address) != "", h.address)
		}

		setDelay(slow, 0)
		g.runWindows(2)
		require.Empty(t, g.leader.DescribeSlowness(slow.address))
	})
}

func TestEachNewFaultMovesLeadership(t *testing.T) {
	runForEachFault(t, func(t *testing.T, g *group, setDelay func(*host, time.Duration)) {
		for faultCount := 1; faultCount < 10; faultCount++ {
			slow := g.leader
			setDelay(slow, 200*ms)
			g.runWindows(slowWindowCount + 1 + proofWindowCount)
			require.Equal(t, faultCount, g.handoverCount)
			setDelay(slow, 0)
		}
	})
}

func TestLeaderStaysWhenAllMembersAreSlow(t *testing.T) {
	runForEachFault(t, func(t *testing.T, g *group, setDelay func(*host, time.Duration)) {
		random := rand.New(rand.NewPCG(1, 0))
		for range 2 * holdWindowCount {
			for _, h := range g.hosts {
				setDelay(h, time.Duration(100+random.IntN(200))*ms)
			}
			g.runWindows(1)
			require.Empty(t, g.leader.DescribeSlowness(g.hosts[1].address))
		}
		require.Zero(t, g.handoverCount)
	})
}

func TestLeaderStaysAfterShortOrSmallDelays(t *testing.T) {
	runForEachFault(t, func(t *testing.T, g *group, setDelay func(*host, time.Duration)) {
		for range 10 {
			setDelay(g.leader, 400*ms)
			g.runWindows(slowWindowCount - 1)
			setDelay(g.leader, 0)
			g.runWindows(1)
		}
		setDelay(g.leader, slowMargin)
		g.runWindows(100)
		require.Zero(t, g.handoverCount)
	})
}

func TestSlownessThatFollowsLeadershipMovesItOncePerHold(t *testing.T) {
	runForEachFault(t, func(t *testing.T, g *group, setDelay func(*host, time.Duration)) {
		for range 3 * holdWindowCount {
			leader := g.leader
			setDelay(leader, 100*ms)
			g.runWindows(1)
			setDelay(leader, 0)
		}
		require.Equal(t, 3, g.handoverCount)
	})
}

func TestLeaderStaysWithoutAFasterMajority(t *testing.T) {
	runForEachFault(t, func(t *testing.T, g *group, setDelay func(*host, time.Duration)) {
		setDelay(g.leader, 200*ms)
		for _, h := range g.hosts[1 : 1+len(g.hosts)/2] {
			h.isDown = true
		}
		g.runWindows(100)
		require.Zero(t, g.handoverCount)
	})
}

func TestLeadershipLeavesASlowZone(t *testing.T) {
	for name, setDelay := range faults {
		g := newGroup(5)
		setDelay(g.hosts[0], 100*ms)
		setDelay(g.hosts[1], 100*ms)
		g.runWindows(slowWindowCount + 1)
		require.Contains(t, g.hosts[2:], g.leader, name)

		// An election may choose the other slow member.
		g.leader = g.hosts[0]
		g.runWindows(1)
		g.leader = g.hosts[1]
		g.runWindows(1)
		require.Contains(t, g.hosts[2:], g.leader, name)
	}
}

func (g *group) setWithheldPercents(percents ...int) {
	for index, percent := range percents {
		g.hosts[index].withheldPercent = percent
	}
}

func TestStarvedLeaderHandsOverToAMemberWithCPUTime(t *testing.T) {
	g := newGroup(5)
	g.setWithheldPercents(50, 45, 10, 10, 10)
	for _, h := range g.hosts[2:] {
		h.linkDelay = 2 * ms
	}
	g.runWindows(slowWindowCount + 2)
	require.Contains(t, g.hosts[2:], g.leader)
	g.runWindows(2 * holdWindowCount)
	require.Equal(t, 1, g.handoverCount)
	require.Contains(t, g.leader.DescribeSlowness(g.hosts[0].address), "waits for a CPU 50% of the time")
}

func TestSlowDiskMovesLeadershipAmongStarvedMembers(t *testing.T) {
	g := newGroup(3)
	g.setWithheldPercents(50, 50, 50)
	g.runWindows(2)
	g.leader.writeTime = 200 * ms
	g.runWindows(slowWindowCount + 1)
	require.Equal(t, 1, g.handoverCount)
}

func TestEachNewlyStarvedLeaderHandsOver(t *testing.T) {
	g := newGroup(3)
	for faultCount := 1; faultCount < 10; faultCount++ {
		starved := g.leader
		starved.withheldPercent = 50
		g.runWindows(slowWindowCount + 2 + proofWindowCount)
		require.Equal(t, faultCount, g.handoverCount)
		starved.withheldPercent = 0
	}
}

func TestStarvationThatFollowsLeadershipMovesItOncePerHold(t *testing.T) {
	g := newGroup(3)
	for range 3 * holdWindowCount {
		leader := g.leader
		leader.withheldPercent = 50
		g.runWindows(1)
		leader.withheldPercent = 0
	}
	require.Equal(t, 3, g.handoverCount)
}

func TestStarvedLeaderStaysWithoutABetterMajority(t *testing.T) {
	for name, prepare := range map[string]func(g *group){
		"all are starved": func(g *group) { g.setWithheldPercents(60, 25, 25) },
		"all are starved, and the leader has more work": func(g *group) {
			g.hosts[0].applyTime, g.hosts[1].applyTime, g.hosts[2].applyTime = 211*ms, 16*ms, 16*ms
			g.setWithheldPercents(50, 50, 50)
		},
		"one other is starved": func(g *group) { g.setWithheldPercents(50, 50, 0) },
		"the share is small":   func(g *group) { g.setWithheldPercents(15, 0, 0) },
		"the others do not measure it": func(g *group) {
			g.hosts[1].isOldRelease, g.hosts[2].isOldRelease = true, true
			g.runWindows(2)
			g.setWithheldPercents(50)
		},
		"the others have slow disks": func(g *group) {
			g.hosts[1].writeTime, g.hosts[2].writeTime = 200*ms, 200*ms
			g.setWithheldPercents(50)
		},
		"the others are far away": func(g *group) {
			g.hosts[1].linkDelay, g.hosts[2].linkDelay = 2*ms, 80*ms
			g.setWithheldPercents(50)
		},
	} {
		g := newGroup(3)
		prepare(g)
		g.runWindows(100)
		require.Zero(t, g.handoverCount, name)
	}
}

func TestLongPausesCountForTheirDuration(t *testing.T) {
	var s wakeupSeries
	for _, expected := range []float64{0.25, 0.5, 0.5} {
		for range 10 {
			s.addSample(0)
		}
		s.addSample(10 * WakeupInterval)
		require.InDelta(t, expected, *s.endWindow(), 0.05)
	}
	require.Nil(t, s.endWindow())
}

func TestOneSlowWriteOfAnIdleGroupIsNotLasting(t *testing.T) {
	g := newGroup(3)
	g.leader.writeTime = 400 * ms
	g.runWindows(1)
	for _, h := range g.hosts {
		h.writeTime = 0
	}
	g.runWindows(100)
	require.Zero(t, g.handoverCount)
}

func TestSoleVoterIsNeverSlow(t *testing.T) {
	g := newGroup(1)
	g.leader.writeTime = time.Second
	g.runWindows(100)
	require.Empty(t, g.leader.DescribeSlowness(g.leader.address))
}

func TestSeriesIgnoresAnOutlierUnlessItFillsHalfAWindow(t *testing.T) {
	for outlier, expected := range map[time.Duration]time.Duration{100 * ms: ms, 300 * ms: 300 * ms} {
		var s series
		for range 20 {
			s.addSample(ms)
		}
		s.addSample(outlier)
		require.Equal(t, expected, s.endWindow())
		require.Equal(t, expected, s.endWindow(), "an idle window keeps the value")
	}
}
