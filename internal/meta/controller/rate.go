package controller

import "time"

const (
	// rateSampleCount samples, one a second, give the copy rate.
	rateSampleCount = 20
	// minRateSampleCount samples span the second in which the copying began, and two whole ones.
	minRateSampleCount = 4
)

type rateSample struct {
	takenAt time.Time
	total   int64
}

// rateEstimator derives a recent rate from a counter.
type rateEstimator struct{ samples []rateSample }

func (r *rateEstimator) addSample(now time.Time, total int64) {
	if count := len(r.samples); count > 0 && now.Sub(r.samples[count-1].takenAt) < time.Second {
		return
	}
	r.samples = append(r.samples, rateSample{takenAt: now, total: total})
	// Idle time before the counter began to rise is not part of the rate.
	for len(r.samples) > rateSampleCount || (len(r.samples) > 1 && r.samples[1].total <= r.samples[0].total) {
		r.samples = r.samples[1:]
	}
}

// getRate returns the increase per second, or zero while it is unknown. It leaves out the first
// interval, most of which may precede the rise.
func (r *rateEstimator) getRate() int64 {
	if len(r.samples) < minRateSampleCount {
		return 0
	}
	first, last := r.samples[1], r.samples[len(r.samples)-1]
	return max(0, int64(float64(last.total-first.total)/last.takenAt.Sub(first.takenAt).Seconds()))
}
