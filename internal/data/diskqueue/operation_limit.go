package diskqueue

import "time"

const (
	// An operation is throttled if it takes throttleFactor times its cost, and from minThrottleTime to hangTimeout.
	throttleFactor  = 10
	minThrottleTime = 20 * time.Millisecond
	// A limit is accepted after limitPeriodCount periods in a row whose rates differ by at most 1/rateToleranceDivisor.
	limitPeriodCount     = 3
	rateToleranceDivisor = 10
	minPeriodOperations  = 8
	// limitLifetime bounds the effect of a limit that was lifted. Measuring it again delays reads for a second.
	limitLifetime = 5 * time.Minute
	// usedLimitPercent leaves room for bursts of reads.
	usedLimitPercent = 75
	// maxForegroundDebt is the number of other operations for which a background one waits, which keeps its floor.
	maxForegroundDebt = 9
)

// operationLimit paces the background work of a volume whose operations a second are limited, as in a cloud.
//
// Such a volume is fast until it has served the operations of an interval, and then stops until the next. Background
// work takes it for idle and uses them up, so the clients' reads wait for most of each interval.
//
// A period ends with a throttled operation. It shows a limit if the disk always had work, and spent most of the time on
// that one operation. The limit is then the rate that the disk has achieved, so a wrong one costs little.
type operationLimit struct {
	// These describe the current period.
	startedAt, busyTime time.Duration
	operationCount      int
	// The last periodCount periods had about periodSpacing for each operation.
	periodSpacing time.Duration
	periodCount   int

	// Until expiresAt, each operation moves nextStartAt by spacing.
	spacing, expiresAt, nextStartAt time.Duration
}

func (l *operationLimit) addCompletion(now time.Duration, operation *Operation, diskTime time.Duration) {
	l.operationCount, l.busyTime = l.operationCount+1, l.busyTime+diskTime
	if diskTime < max(minThrottleTime, throttleFactor*operation.cost) {
		return
	}
	length := now - l.startedAt
	spacing := length / time.Duration(l.operationCount)
	switch {
	case l.operationCount < minPeriodOperations || diskTime > hangTimeout || 2*diskTime < length ||
		l.busyTime < length-length/rateToleranceDivisor:
		l.periodCount = 0
	case l.periodCount == 0 || (spacing-l.periodSpacing).Abs() > l.periodSpacing/rateToleranceDivisor:
		l.periodCount, l.periodSpacing = 1, spacing
	default:
		if l.periodCount++; l.periodCount >= limitPeriodCount {
			l.spacing, l.expiresAt = spacing*100/usedLimitPercent, now+limitLifetime
		}
	}
	l.startedAt, l.busyTime, l.operationCount = now, 0, 0
}

// ReserveOperation returns the delay after which an operation of class may be submitted. It is zero unless the class
// is Repair or Routine, and the disk has shown a limit of its operations a second.
func (s *Scheduler) ReserveOperation(now time.Duration, class Class) time.Duration {
	l := &s.limit
	if now >= l.expiresAt {
		return 0
	}
	delay := max(l.nextStartAt-now, 0)
	if class >= Repair || delay < maxForegroundDebt*l.spacing {
		l.nextStartAt = now + delay + l.spacing
	}
	if class < Repair {
		return 0
	}
	return delay
}
