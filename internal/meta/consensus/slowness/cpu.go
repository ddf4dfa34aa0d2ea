package slowness

import "time"

const (
	// WakeupInterval is the mean sleep before each call of Detector.RecordWakeup.
	WakeupInterval = 10 * time.Millisecond
	// maxPromptDelay is far above the delay of a wakeup on a free core.
	maxPromptDelay = time.Millisecond
)

// wakeupSeries estimates the share of the time in which the host would not run this process promptly.
type wakeupSeries struct {
	promptCount, lateCount float64
	// previousShare is that of the last window alone.
	previousShare float64
}

func (s *wakeupSeries) addSample(delay time.Duration) {
	if delay <= maxPromptDelay {
		s.promptCount++
		return
	}
	// The wakeups that the delay has displaced would have been late too.
	s.lateCount += 1 + float64(delay-maxPromptDelay)/float64(WakeupInterval)
}

// endWindow returns nil without samples. It averages two windows, because one has too few samples.
func (s *wakeupSeries) endWindow() *float64 {
	if s.promptCount+s.lateCount == 0 {
		return nil
	}
	share := s.lateCount / (s.promptCount + s.lateCount)
	mean := (share + s.previousShare) / 2
	*s = wakeupSeries{previousShare: share}
	return &mean
}
