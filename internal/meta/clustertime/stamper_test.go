package clustertime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const year = 365 * 24 * time.Hour

// leader has a Stamper, an index that applies each stamp at once, and voters whose clocks have offsets.
type leader struct {
	*testing.T
	Stamper
	readings Readings
	now      time.Time
	// offsets has the voters that answer, out of three.
	offsets []time.Duration
	// hasAgreement means that the member has run since the voters last agreed, which was on the right time.
	hasAgreement bool
}

func newLeader(t *testing.T) *leader {
	l := &leader{T: t, now: time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), offsets: make([]time.Duration, 3)}
	l.requireOffset(0, l.stampMaintenance)
	return l
}

func (l *leader) passTime(duration time.Duration) {
	l.now, l.readings.Monotonic = l.now.Add(duration), l.readings.Monotonic+duration
}

func (l *leader) restartAfter(duration time.Duration) {
	l.now, l.readings.Term, l.readings.Monotonic = l.now.Add(duration), l.readings.Term+1, 0
}

// startAfter is restartAfter for a member that has been stopped too.
func (l *leader) startAfter(duration time.Duration) {
	l.restartAfter(duration)
	l.hasAgreement = false
}

func (l *leader) takeReadings() Readings {
	var clocks []time.Time
	for _, offset := range l.offsets {
		clocks = append(clocks, l.now.Add(offset))
	}
	readings := l.readings
	var reference time.Time
	if l.hasAgreement {
		reference = l.now
	}
	readings.Members, l.hasAgreement = ComputeBounds(clocks, 3).Narrow(reference)
	return readings
}

func (l *leader) stamp(client time.Time) (indexcmd.Stamp, error) {
	readings := l.takeReadings()
	readings.Client = client
	stamp, err := l.StampBatch(readings)
	l.readings.Applied.Time = max(l.readings.Applied.Time, stamp.Time)
	return stamp, err
}

func (l *leader) stampMaintenance() (indexcmd.Stamp, error) { return l.stamp(time.Time{}) }

func (l *leader) buildClientStamp(offset time.Duration) func() (indexcmd.Stamp, error) {
	return func() (indexcmd.Stamp, error) { return l.stamp(l.now.Add(offset)) }
}

func (l *leader) requireOffset(expected time.Duration, stampBatch func() (indexcmd.Stamp, error)) {
	l.Helper()
	stamp, err := stampBatch()
	require.NoError(l, err)
	require.Equal(l, expected, time.UnixMilli(stamp.Time).Sub(l.now))
}

func TestBoundsIgnoreAMinorityOfWrongClocks(t *testing.T) {
	slow, correct, fast := time.Unix(1, 0), time.Unix(5, 0), time.Unix(9, 0)
	for _, test := range []struct {
		readings   []time.Time
		voterCount int
		expected   Bounds
	}{
		{[]time.Time{fast, correct, correct}, 3, Bounds{correct, correct}},
		{[]time.Time{slow, correct, correct}, 3, Bounds{correct, correct}},
		{[]time.Time{fast, correct}, 3, Bounds{correct, fast}},
		{[]time.Time{slow, correct}, 3, Bounds{slow, correct}},
		{[]time.Time{fast, fast, correct}, 5, Bounds{correct, fast}},
		{[]time.Time{correct}, 1, Bounds{correct, correct}},
		{[]time.Time{fast}, 3, Bounds{}},
	} {
		require.Equal(t, test.expected, ComputeBounds(test.readings, test.voterCount), "%+v", test)
	}
}

func TestReadingIsTheLocalTimeAsFarAsTheAnswerAllows(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	local := time.Unix(1000, 500)
	for offset, expected := range map[time.Duration]time.Duration{
		-30 * time.Millisecond: 0, time.Hour: time.Hour, -time.Hour: -time.Hour + roundTrip + time.Millisecond,
	} {
		require.Equal(t, expected, EstimateReading(local.Add(offset), local, roundTrip).Sub(local))
	}
}

func TestGatewayDecidesASmallDifferenceBetweenTwoMembers(t *testing.T) {
	for _, offset := range []time.Duration{time.Minute, -time.Minute} {
		for _, stopDuration := range []time.Duration{time.Second, 100 * 24 * time.Hour} {
			l := newLeader(t)
			l.offsets = []time.Duration{0, offset}
			l.startAfter(stopDuration)
			_, _ = l.stampMaintenance()
			l.requireOffset(0, l.buildClientStamp(0))
		}
	}
}

// A gateway may share its host, and therefore its clock, with the wrong member.
func TestGatewayDecidesNoLargeDifferenceBetweenTwoMembers(t *testing.T) {
	const stopDuration = 10 * 24 * time.Hour
	for _, offset := range []time.Duration{-stopDuration, -2 * time.Hour, 2 * time.Hour, year} {
		l := newLeader(t)
		l.offsets = []time.Duration{0, offset}
		l.startAfter(stopDuration)
		_, _ = l.stampMaintenance()
		_, err := l.buildClientStamp(offset)()
		require.ErrorContains(t, err, "start the other metadata nodes")

		l.offsets = append(l.offsets, 0)
		if stamp, err := l.buildClientStamp(offset)(); err == nil {
			require.Equal(t, l.now.UnixMilli(), stamp.Time)
		}
		l.requireOffset(0, l.buildClientStamp(0))
	}
}

func TestLastAgreementOutweighsAMemberAndItsGateway(t *testing.T) {
	for _, offset := range []time.Duration{-year, -2 * time.Hour, 2 * time.Hour} {
		l := newLeader(t)
		l.offsets = []time.Duration{0, offset}
		l.requireOffset(0, l.buildClientStamp(offset))
		l.restartAfter(time.Second)
		l.requireOffset(0, l.buildClientStamp(offset))
	}
}

func TestRunningLeaderFollowsNeitherTheMembersNorAGatewayAlone(t *testing.T) {
	for _, offset := range []time.Duration{year, 10 * time.Minute, -10 * time.Minute, -year} {
		l := newLeader(t)
		l.requireOffset(0, l.buildClientStamp(min(offset, maxClientLead)))
		l.offsets = []time.Duration{offset, offset, offset}
		for range 100 {
			l.requireOffset(0, l.buildClientStamp(0))
			l.passTime(10 * time.Minute)
			l.requireOffset(0, l.stampMaintenance)
		}
	}
}

func TestStepAfterALongStopNeedsAClientThatAgrees(t *testing.T) {
	const stopDuration = 100 * 24 * time.Hour
	l := newLeader(t)
	l.restartAfter(stopDuration)
	l.requireOffset(-stopDuration, l.stampMaintenance)
	current, next := l.ReadTime(l.takeReadings())
	require.Equal(t, []time.Duration{-stopDuration, 0}, []time.Duration{current.Sub(l.now), next.Sub(l.now)})
	for _, offset := range []time.Duration{-stopDuration, -time.Hour} {
		_, err := l.buildClientStamp(offset)()
		require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	}
	l.requireOffset(0, l.buildClientStamp(-10*time.Minute))
}

func TestSlowMembersDateNoWriteMoreThanADayEarly(t *testing.T) {
	l := newLeader(t)
	l.offsets = []time.Duration{-year, -year, 0}
	l.restartAfter(2 * maxClientLead)
	_, err := l.buildClientStamp(0)()
	require.ErrorContains(t, err, "correct the wrong clocks")
}

func TestClusterWithoutWritesFollowsTheMembersAfterADelay(t *testing.T) {
	l := newLeader(t)
	l.restartAfter(time.Minute)
	l.requireOffset(0, l.stampMaintenance)
	l.restartAfter(year)
	l.requireOffset(-year, l.stampMaintenance)
	l.passTime(unconfirmedStepDelay - time.Second)
	l.requireOffset(-year, l.stampMaintenance)
	l.passTime(time.Second)
	l.requireOffset(0, l.stampMaintenance)
}

func TestClientWaitsForTheMembersClocksOnlyIfTheTimeMayLag(t *testing.T) {
	l := newLeader(t)
	l.offsets = nil
	l.passTime(time.Minute)
	l.requireOffset(0, l.buildClientStamp(0))
	l.now = l.now.Add(time.Hour) // The host was suspended.
	_, err := l.buildClientStamp(0)()
	require.Equal(t, model.CodeNotLeader, model.CodeOf(err))
	l.offsets = make([]time.Duration, 3)
	l.requireOffset(0, l.buildClientStamp(0))
	l.restartAfter(time.Second)
	l.offsets = nil
	_, err = l.buildClientStamp(-time.Hour)()
	require.Equal(t, model.CodeNotLeader, model.CodeOf(err))
}

func TestTimeThatIsAheadRunsSlowUntilItIsRightOrReset(t *testing.T) {
	l := newLeader(t)
	l.offsets = []time.Duration{time.Minute, time.Minute, 0}
	l.requireOffset(time.Minute, l.buildClientStamp(time.Minute))
	l.offsets = make([]time.Duration, 3)
	l.requireOffset(time.Minute, l.buildClientStamp(0))
	l.passTime(1000 * time.Second)
	l.requireOffset(59*time.Second, l.stampMaintenance)

	reset := *l
	reset.readings.Applied = model.ClusterClock{Time: l.now.UnixMilli(), ClockResets: []model.ClockReset{{Index: 7}}}
	stamp, err := reset.stampMaintenance()
	require.NoError(t, err)
	require.Equal(t, indexcmd.Stamp{Time: l.now.UnixMilli(), ResetIndex: 7}, stamp)

	l.passTime(24 * time.Hour)
	l.requireOffset(0, l.stampMaintenance)
}

// One member's clock takes any value, another may be down, and the gateways are right.
func TestOneWrongMemberNeverMovesTheTimeOfAWrite(t *testing.T) {
	for seed := range uint64(20) {
		l, random := newLeader(t), rand.New(rand.NewPCG(seed, 0))
		drawDuration := func() time.Duration { return time.Millisecond << random.IntN(34) }
		for range 500 {
			switch random.IntN(5) {
			case 0:
				offset := drawDuration() * time.Duration(1-2*random.IntN(2))
				l.offsets = []time.Duration{offset, 0, 0}[:2+random.IntN(2)]
			case 1:
				l.restartAfter(drawDuration())
			case 2:
				l.passTime(drawDuration())
			case 3:
				stamp, err := l.stampMaintenance()
				require.NoError(t, err)
				require.LessOrEqual(t, stamp.Time, l.now.UnixMilli(), "seed %d", seed)
			default:
				l.requireOffset(0, l.buildClientStamp(0))
			}
		}
	}
}
