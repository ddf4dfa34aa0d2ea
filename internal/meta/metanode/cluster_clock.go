package metanode

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/clustertime"
)

const (
	clockPollInterval = time.Second
	clockPollTimeout  = 500 * time.Millisecond
	// clockRetryInterval separates the polls until a majority has answered.
	clockRetryInterval = 50 * time.Millisecond
	maxClockPollAge    = 10 * time.Second
)

// clusterClock connects a clustertime.Stamper to the clocks. Its zero value is ready and safe for concurrent use.
type clusterClock struct {
	lastPoll atomic.Pointer[clockPoll]

	mutex   sync.Mutex
	stamper clustertime.Stamper
}

// clockPoll has the bounds of the voters' clocks at the local time startedAt.
type clockPoll struct {
	startedAt time.Time
	bounds    clustertime.Bounds
	// narrowed is bounds after clustertime.Bounds.Narrow with the previous poll, and isAgreed its second result.
	narrowed   clustertime.Bounds
	isAgreed   bool
	voterCount int
	// appliedTime is the cluster time of the index before startedAt. Every earlier timestamp precedes the poll.
	appliedTime int64
}

// describeReadings completes the step that advances the clock to bounds.Earliest. The group may have gained a voter
// since the poll, whose clock the bounds lack.
func (p clockPoll) describeReadings(step *indexcmd.Maintenance) {
	step.LatestWallTime, step.HasSingleClock = p.bounds.Latest.UnixMilli(), p.voterCount == 1
	step.PolledTime = p.appliedTime
}

// monotonicOrigin is the origin of clustertime.Readings.Monotonic.
var monotonicOrigin = time.Now()

// readPoll returns the last poll, advanced to now. It returns the zero value if that is old, or if this host was
// suspended or its clock stepped since.
func (c *clusterClock) readPoll(now time.Time) clockPoll {
	last := c.lastPoll.Load()
	if last == nil {
		return clockPoll{}
	}
	elapsed, elapsedWallTime := now.Sub(last.startedAt), now.Round(0).Sub(last.startedAt)
	if elapsed > maxClockPollAge || (elapsedWallTime-elapsed).Abs() > model.ClockTolerance {
		return clockPoll{}
	}
	poll := *last
	poll.startedAt, poll.bounds, poll.narrowed = now, last.bounds.Add(elapsed), last.narrowed.Add(elapsed)
	return poll
}

func (c *clusterClock) readMembers(now time.Time) clustertime.Bounds { return c.readPoll(now).bounds }

// recordPoll carries the voters' last agreement forward, so that one wrong clock stops no write after an election.
func (c *clusterClock) recordPoll(poll clockPoll) {
	var reference time.Time
	previous := c.lastPoll.Load()
	if previous != nil && previous.isAgreed {
		reference = previous.narrowed.Earliest.Add(poll.startedAt.Sub(previous.startedAt))
	}
	poll.narrowed, poll.isAgreed = poll.bounds.Narrow(reference)
	c.lastPoll.Store(&poll)
}

// pollVoters keeps the previous result if no majority answers.
func (c *clusterClock) pollVoters(ctx context.Context, transport *rpc.Client, addresses []string, appliedTime int64) {
	ctx, cancel := context.WithTimeout(ctx, clockPollTimeout)
	defer cancel()
	startedAt := time.Now()
	answers := make(chan time.Time, len(addresses))
	for _, address := range addresses {
		go func() {
			var estimate time.Time
			if reading, err := wire.MethodReadClock.Call(ctx, transport, address, &rpc.Empty{}); err == nil {
				now := time.Now()
				roundTrip := now.Sub(startedAt)
				estimate = clustertime.EstimateReading(time.UnixMilli(reading.Time), now, roundTrip).Add(-roundTrip)
			}
			answers <- estimate
		}()
	}
	var readings []time.Time
	for position := range addresses {
		if reading := <-answers; !reading.IsZero() {
			readings = append(readings, reading)
		}
		// A paused member delays nothing while the others agree.
		bounds := clustertime.ComputeBounds(readings, len(addresses))
		isDecided := position == len(addresses)-1 || bounds.Latest.Sub(bounds.Earliest) <= clockPollTimeout
		if isDecided && !bounds.IsZero() {
			c.recordPoll(clockPoll{
				startedAt: startedAt, bounds: bounds, voterCount: len(addresses), appliedTime: appliedTime,
			})
		}
	}
}

// runClockPolls runs on every member, so that a new leader has a recent poll.
func (n *node) runClockPolls(ctx context.Context) {
	transport := rpc.NewClient(n.clientConfig.Credentials)
	defer transport.Close()
	wait.RunSteps(ctx, nil, func() time.Duration {
		n.clock.pollVoters(ctx, transport, n.group.GetStatus().Voters, n.index.GetClock().Time)
		if n.clock.readMembers(time.Now()).IsZero() {
			return clockRetryInterval
		}
		return clockPollInterval
	})
}

func (n *node) takeClockReadings(term uint64) clustertime.Readings {
	now := time.Now()
	return clustertime.Readings{
		Term: term, Monotonic: now.Sub(monotonicOrigin), Applied: n.index.GetClock(),
		Members: n.clock.readPoll(now).narrowed,
	}
}

// stampBatch returns what to propose for batch in the Raft term. clientTime is wire.CommitRequest.ClientTime. Batches
// may be proposed in another order than they were stamped, because the index keeps the highest stamp.
func (n *node) stampBatch(term uint64, batch []byte, clientTime int64) ([]byte, error) {
	if n.index.GetState().Format < model.Format5 {
		return indexcmd.AddStamp(batch, indexcmd.Stamp{}), nil // It may follow the upgrade in the log.
	}
	n.clock.mutex.Lock()
	readings := n.takeClockReadings(term)
	if clientTime != 0 {
		readings.Client = time.UnixMilli(clientTime)
	}
	stamp, err := n.clock.stamper.StampBatch(readings)
	n.clock.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return indexcmd.AddStamp(batch, stamp), nil
}

// readClusterTime returns the time by which the index dates its entries now. On a follower it is up to a second old.
func (n *node) readClusterTime() time.Time {
	current, _ := n.previewClusterTime()
	return current
}

// previewClusterTime is clustertime.Stamper.ReadTime. Before model.Format5, it returns the members' time.
func (n *node) previewClusterTime() (current, next time.Time) {
	status := n.group.GetStatus()
	n.clock.mutex.Lock()
	defer n.clock.mutex.Unlock()
	readings := n.takeClockReadings(status.Term)
	if n.index.GetState().Format < model.Format5 {
		_, applied := n.index.GetAppliedTime()
		readings.Applied.Time = max(applied.UnixMilli(), readings.Members.Earliest.UnixMilli())
	}
	return n.clock.stamper.ReadTime(readings)
}

func (n *node) describeClock() statusapi.Clock {
	_, next := n.previewClusterTime()
	described := statusapi.Clock{Time: next.UnixMilli()}
	if members := n.clock.readMembers(time.Now()); !members.IsZero() {
		described.OffsetSeconds = members.MeasureOffset(next).Round(time.Millisecond).Seconds()
		lifecycleLag := members.Latest.Sub(n.index.GetLifecycleTime())
		described.LifecycleLagSeconds = max(0, lifecycleLag-model.ClockTolerance).Round(time.Second).Seconds()
	}
	return described
}
