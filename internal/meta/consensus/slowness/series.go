package slowness

import (
	"slices"
	"time"
)

// series collects the durations of operations that run one at a time.
type series struct {
	samples []time.Duration
	// typical is the result of the last window that had samples.
	typical time.Duration
}

func (s *series) addSample(duration time.Duration) { s.samples = append(s.samples, duration) }

// endWindow returns the median. It returns a longer duration if operations of at least that length have taken half a
// window, since many fast ones between the stalls would hide those from the median.
func (s *series) endWindow() time.Duration {
	slices.Sort(s.samples)
	var total time.Duration
	for index, sample := range slices.Backward(s.samples) {
		if total += sample; total >= Window/2 || index == (len(s.samples)-1)/2 {
			s.typical = sample
			break
		}
	}
	s.samples = s.samples[:0]
	return s.typical
}
