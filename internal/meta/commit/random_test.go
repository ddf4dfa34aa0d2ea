package commit

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

var scheduleCount = flag.Int("schedules", 300,
	"the number of seeds in TestRandomSchedulesKeepEveryShownEntry, which adds a third with busy disks")

const (
	stepCount = 4000
	// runningGroupCount is the number of the newest groups that take steps.
	runningGroupCount = 3
)

// schedule draws the steps of one seed. Its rates vary between seeds.
type schedule struct {
	*world
	lossRate, changeRate, electionRate, disasterRate float64
	restore                                          *Search
	// mayLackFrames is set once a tail file is replaced or abandoned.
	mayLackFrames bool
	// firstLength is that of the log at its first set of log nodes.
	firstLength int
}

func drawElement[Element any](w *world, elements []Element) Element {
	return elements[w.random.IntN(len(elements))]
}

// Stale groups, rolled-back groups and restores run at once, while messages are lost, delayed and reordered, and the
// log nodes fail and change. Afterwards a restore must rebuild all that was shown from the frames, and serve.
func TestRandomSchedulesKeepEveryShownEntry(t *testing.T) {
	for seed := range *scheduleCount * 4 / 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(seed), 3*(1+seed%4))
			if seed%3 == 0 {
				w.startGroupWithoutLogNodes().getLeader().appendEntry("", new(w.buildSet(w.tails)))
				w.shown = w.groups[0].log
			} else {
				w.startGroup(w.shown)
			}
			w.run(time.Second, w.groups[0])
			s := &schedule{
				world: w, firstLength: len(w.shown),
				lossRate: w.random.Float64() / 4, changeRate: w.random.Float64(),
				electionRate: w.random.Float64() / 8, disasterRate: w.random.Float64() / 20,
			}
			for range stepCount {
				if seed >= *scheduleCount {
					tail := drawElement(w, w.tails)
					tail.hasBusyDisk = s.drawChance(0.8)
					tail.queueTime = time.Duration(w.random.IntN(40)) * time.Millisecond
				}
				s.takeStep()
			}
			if !s.mayLackFrames {
				s.requireRecovery()
			}
		})
	}
}

func (s *schedule) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *schedule) takeStep() {
	if len(s.calls) > 0 && s.drawChance(0.85) {
		// The newest calls are the most likely, so that some of the others become very old.
		index := len(s.calls) - 1 - s.random.IntN(1+s.random.IntN(len(s.calls)))
		s.deliverCall(index, s.drawChance(s.lossRate), s.drawChance(s.lossRate/4))
		return
	}
	s.now = s.now.Add(time.Duration(s.random.Int64N(int64(TickInterval))))
	if s.restore != nil && s.advanceRestore(s.restore) != nil {
		s.restore = nil
	}
	g := drawElement(s.world, s.groups[max(0, len(s.groups)-runningGroupCount):])
	m, leader, key := drawElement(s.world, g.members), g.getLeader(), fmt.Sprint(s.random.IntN(3))
	leader.core.Tick()
	switch {
	case s.drawChance(s.disasterRate):
		s.startDisaster()
	case s.drawChance(0.05):
		for _, t := range s.tails {
			t.isDown = s.drawChance(s.lossRate * 2)
		}
	case s.drawChance(s.electionRate):
		if s.drawChance(0.3) {
			drawElement(s.world, g.members).restart()
		}
		g.elect(m)
	case s.drawChance(0.3):
		m.lookUpInQuorum(key)
		m.lookUp(key)
	case !leader.status.IsLeader:
	case s.drawChance(s.changeRate / 2):
		s.changeLogNodes(leader)
	case s.drawChance(0.3):
		leader.appendEntry("", nil) // The leader's own commands need no write quorum.
	default:
		leader.commit(key)
	}
}

// changeLogNodes sometimes replaces a set whose entry is not stored.
func (s *schedule) changeLogNodes(leader *member) {
	tails := slices.DeleteFunc(slices.Clone(s.tails), func(*tail) bool { return s.drawChance(0.5) })
	set := s.buildSet(tails)
	logNodes, _ := leader.GetLogNodes()
	if (leader.core.GetStoredIndex() >= logNodes.ChangedAt || s.drawChance(0.2)) &&
		set.IsWriteQuorum(func(recoverylog.Node) bool { return true }) {
		leader.appendEntry("", &set)
	}
}

func (s *schedule) startDisaster() {
	switch log := drawElement(s.world, s.groups[max(0, len(s.groups)-runningGroupCount):]).log; {
	case len(s.groups) == 1 && s.restore == nil && s.drawChance(0.3):
		// A lost file takes its promise with it, so no protocol could keep two groups apart that both used it.
		s.replaceTail(drawElement(s.world, s.tails))
		s.mayLackFrames = true
	case s.drawChance(0.4):
		s.restore = s.newSearch()
	default:
		s.startGroup(log[:max(s.firstLength, len(log)-s.random.IntN(6))])
	}
}

func (s *schedule) requireRecovery() {
	for _, g := range s.groups {
		for _, m := range g.members {
			m.core = nil
		}
	}
	s.calls = nil
	entries := map[model.EntryID]string{}
	for _, t := range s.tails {
		t.isDown, t.hasBusyDisk = false, false
		for _, frame := range t.frames {
			if frame.Header.Previous != frame.Header.Last {
				opened, err := frame.Entries.Open(&testKey)
				require.NoError(s.t, err)
				maps.Insert(entries, func(yield func(model.EntryID, string) bool) {
					for _, entry := range opened {
						yield(entry.ID, string(entry.Proposal))
					}
				})
			}
		}
	}
	search := s.newSearch()
	var restored *group
	for attempt := 0; restored == nil; attempt++ {
		require.Less(s.t, attempt, 10, "the search is in phase %d", search.GetPhase())
		s.run(TickInterval)
		restored = s.advanceRestore(search)
	}
	require.True(s.t, hasPrefix(restored.log, s.shown), "the restored log lacks an entry that was shown")
	for _, expected := range restored.log[s.firstLength : len(restored.log)-1] {
		require.Contains(s.t, entries, expected.id)
		require.Equal(s.t, expected.key, entries[expected.id])
	}
	s.run(time.Second, restored)
	outcome := restored.getLeader().commit("last")
	s.run(0, restored)
	require.NoError(s.t, *outcome)
}
