package dataclient

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	modelBatchCount = 4
	// Six disks that commit in these times take 3,400 and 480 MB/s together.
	fastCommitDuration = 15 * time.Millisecond
	slowCommitDuration = 105 * time.Millisecond
)

// modelDisk commits up to modelBatchCount writes at a time.
type modelDisk struct {
	queue, batch []func()
	batchEndsAt  time.Duration
	isFrozen     bool
	// extraDuration is added to each commit.
	extraDuration time.Duration
	writeCount    int
}

// saturationModel runs a closed loop of 2 MiB writes through two gateways to six disks, on a simulated clock.
type saturationModel struct {
	placementMap *ring.Map
	random       *rand.Rand
	now          time.Duration
	// commitDuration is the mean duration of a full batch.
	commitDuration time.Duration
	disks          [6]modelDisk
	selectors      [2]*NodeSelector
	plans          []*WritePlan
	storedCount    int
	maxLatency     time.Duration
}

func newSaturationModel(t *testing.T, commitDuration time.Duration, clientCount int) *saturationModel {
	m := &saturationModel{random: rand.New(rand.NewPCG(1, 1)), commitDuration: commitDuration}
	m.plans = make([]*WritePlan, clientCount)
	m.placementMap, _ = startFakeCluster(t, len(m.disks)).RefreshMap(t.Context())
	for index := range m.selectors {
		randomness := Randomness{DrawIndex: m.random.IntN, FillBytes: func([]byte) {}}
		m.selectors[index] = NewNodeSelector(randomness, func(string) {}, nil)
	}
	return m
}

func (m *saturationModel) runFor(t *testing.T, duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for index := range m.plans {
			m.advanceClient(t, index)
		}
		for index := range m.disks {
			m.advanceDisk(&m.disks[index])
		}
	}
}

func (m *saturationModel) advanceClient(t *testing.T, index int) {
	if m.plans[index] == nil {
		m.plans[index] = new(m.selectors[index%len(m.selectors)].PlanWrite(m.now, model.BlobRef{Size: 2 << 20}))
	}
	plan := m.plans[index]
	step := plan.Advance(m.now, m.placementMap, 1)
	if step.Err != nil {
		t.Fatal(step.Err)
	}
	m.maxLatency = max(m.maxLatency, m.now-plan.startedAt)
	if step.Winner != nil {
		m.plans[index] = nil
		m.storedCount++
	}
	for _, call := range step.Calls {
		disk := &m.disks[call.GetNode().ID-1]
		disk.queue = append(disk.queue, func() {
			call.call.queueTime = time.Duration(len(disk.queue)) * m.commitDuration / modelBatchCount
			plan.RecordOutcome(m.now, call, model.Ack{}, nil)
		})
	}
}

func (m *saturationModel) advanceDisk(disk *modelDisk) {
	if disk.isFrozen || m.now < disk.batchEndsAt {
		return
	}
	for _, acknowledge := range disk.batch {
		acknowledge()
	}
	count := min(len(disk.queue), modelBatchCount)
	disk.batch, disk.queue, disk.writeCount = disk.queue[:count], disk.queue[count:], disk.writeCount+count
	share := (0.5 + m.random.Float64()) * float64(count) / modelBatchCount
	if count > 0 {
		// Rounding up to the clock's step would take 3% from the capacity of the fast disks.
		duration := time.Duration(share * float64(m.commitDuration)).Round(time.Millisecond)
		disk.batchEndsAt = m.now + duration + disk.extraDuration
	}
}

func (m *saturationModel) countHedges() (count int) {
	for _, selector := range m.selectors {
		count += int(testutil.ToFloat64(selector.writes.hedges))
	}
	return count
}

// measureSteadyState leaves out the start, when the queues are empty and no latency is known.
func (m *saturationModel) measureSteadyState(t *testing.T, commitCount time.Duration) (hedgeCount int) {
	m.runFor(t, 40*m.commitDuration)
	m.storedCount, m.maxLatency, hedgeCount = 0, 0, m.countHedges()
	for index := range m.disks {
		m.disks[index].writeCount = 0
	}
	m.runFor(t, commitCount*m.commitDuration)
	return m.countHedges() - hedgeCount
}

func TestSaturatedDisksStayBusyEvenlyAndWithFewHedges(t *testing.T) {
	const commitCount = 200
	for _, m := range []*saturationModel{
		newSaturationModel(t, fastCommitDuration, 24), newSaturationModel(t, slowCommitDuration, 24),
		newSaturationModel(t, fastCommitDuration, 64), newSaturationModel(t, slowCommitDuration, 64),
	} {
		hedgeCount := m.measureSteadyState(t, commitCount)
		var writeCounts []int
		for _, disk := range m.disks {
			writeCounts = append(writeCounts, disk.writeCount)
		}
		maxStoredCount := commitCount * modelBatchCount * len(m.disks) / m.placementMap.GetReplicaCount()
		t.Logf("%d clients, commits of %s: %d of %d blobs, %d hedges, writes %v, longest %s",
			len(m.plans), m.commitDuration, m.storedCount, maxStoredCount, hedgeCount, writeCounts, m.maxLatency)
		assert.Greater(t, m.storedCount, maxStoredCount*95/100)
		assert.Less(t, hedgeCount, m.storedCount/100)
		assert.Less(t, m.countHedges(), m.storedCount/20, "hedges, including those of the start")
		assert.Less(t, slices.Max(writeCounts), slices.Min(writeCounts)*115/100)
	}
}

func TestSlowDisksGetOnlyProbesAndDoNotLowerTheRate(t *testing.T) {
	const commitCount, slowDiskCount = 200, 2
	m := newSaturationModel(t, fastCommitDuration, 16)
	for index := range slowDiskCount {
		m.disks[index].extraDuration = 5 * fastCommitDuration
	}
	hedgeCount := m.measureSteadyState(t, commitCount)
	fastDisksLimit := commitCount * modelBatchCount * (len(m.disks) - slowDiskCount) / testReplicaCount
	probeCount := m.disks[0].writeCount + m.disks[1].writeCount
	t.Logf("%d blobs, %d probes, %d hedges", m.storedCount, probeCount, hedgeCount)
	assert.Greater(t, m.storedCount, fastDisksLimit*9/10)
	assert.Positive(t, probeCount)
	assert.Less(t, probeCount, m.storedCount/20)
	assert.LessOrEqual(t, hedgeCount, probeCount)
}

func TestWritesGetPastAFrozenDiskAmongSaturatedOnes(t *testing.T) {
	for _, commitDuration := range []time.Duration{fastCommitDuration, slowCommitDuration} {
		m := newSaturationModel(t, commitDuration, 64)
		m.runFor(t, 20*commitDuration)
		m.disks[0].isFrozen = true
		m.runFor(t, 60*commitDuration)
		assert.Less(t, m.maxLatency, 45*commitDuration)
	}
}

func TestWriteIsHedgedBeforeItIsOverdueIfReadsFindItsDiskStalled(t *testing.T) {
	const usualLatency, stallTime = 150 * time.Millisecond, 120 * time.Millisecond
	placementMap := startFakeCluster(t, 6).GetMap()
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	selector.writes.getSizeClass(1).latency.AddSample(usualLatency)
	plan := selector.PlanWrite(0, model.BlobRef{Size: 1})
	stalled := plan.Advance(0, placementMap, 1).Calls[0].GetNode().ID
	assert.Empty(t, plan.Advance(stallTime, placementMap, 1).Calls)

	selector.reads.getHealth(stalled).disk.recordReport(stallTime, stallTime)
	assert.Less(t, plan.GetWakeTime(), usualLatency)
	hedge := plan.Advance(plan.GetWakeTime(), placementMap, 1).Calls
	assert.Len(t, hedge, testReplicaCount)
	for _, call := range hedge {
		assert.NotEqual(t, stalled, call.GetNode().ID)
	}
}

func TestWriteIsNotHedgedBehindALongQueueThatAdvances(t *testing.T) {
	const usualLatency, queueTime = 150 * time.Millisecond, 200 * time.Millisecond
	placementMap := startFakeCluster(t, 6).GetMap()
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	selector.writes.getSizeClass(1).latency.AddSample(usualLatency)
	plan := selector.PlanWrite(0, model.BlobRef{Size: 1})
	calls := plan.Advance(0, placementMap, 1).Calls
	for now := time.Duration(0); now < lateFactor*usualLatency; now += usualLatency / 2 {
		assert.Empty(t, plan.Advance(now, placementMap, 1).Calls)
		for _, call := range calls {
			otherWrite := nodeCall{queueTime: queueTime}
			selector.writes.beginCall(&otherWrite, call.GetNode(), 1, 0)
			selector.writes.endCall(&otherWrite, now, nil)
		}
	}
}

// The clock is simulated, because a refusal that takes long is rightly hedged. No write follows the last refusal.
func TestPassesOverloadOnWithoutRepeatedWrites(t *testing.T) {
	placementMap, _ := startFakeCluster(t, 12).RefreshMap(t.Context())
	for _, refusalDelay := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second} {
		random := rand.New(rand.NewPCG(1, 1))
		randomness := Randomness{DrawIndex: random.IntN, FillBytes: func([]byte) {}}
		selector := NewNodeSelector(randomness, func(string) {}, nil)
		plan, callsByEnd := selector.PlanWrite(0, model.BlobRef{Size: 5}), map[time.Duration][]WriteCall{}
		var step WriteStep
		var callCount, refusalCount int
		for now := time.Duration(0); step.Err == nil; now += time.Millisecond {
			for _, call := range callsByEnd[now] {
				plan.RecordOutcome(now, call, model.Ack{}, model.Errorf(model.CodeOverloaded, "the queue is full"))
				refusalCount++
			}
			step = plan.Advance(now, placementMap, 1)
			callsByEnd[now+refusalDelay], callCount = step.Calls, callCount+len(step.Calls)
			if refusalCount >= maxOverloadedAttempts*testReplicaCount {
				assert.Empty(t, step.Calls, "refusals take %s", refusalDelay)
			}
		}
		assert.Equal(t, model.CodeOverloaded, model.CodeOf(step.Err))
		if refusalDelay < minWriteHedgeDelay {
			assert.Equal(t, maxOverloadedAttempts*testReplicaCount, callCount)
		}
	}
}
