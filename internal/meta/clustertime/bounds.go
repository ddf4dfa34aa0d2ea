package clustertime

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
)

// Bounds limit the wall time by the voters' clocks, so that no minority of wrong clocks moves it. A majority is at or
// after Earliest, and a majority at or before Latest. The two are equal if an odd group has answered completely.
type Bounds struct{ Earliest, Latest time.Time }

// ComputeBounds returns the zero value unless readings, which it sorts, has a majority of voterCount.
func ComputeBounds(readings []time.Time, voterCount int) Bounds {
	majority := voterCount/2 + 1
	if len(readings) < majority {
		return Bounds{}
	}
	slices.SortFunc(readings, time.Time.Compare)
	return Bounds{Earliest: readings[len(readings)-majority], Latest: readings[majority-1]}
}

// IsZero reports whether the bounds are unknown.
func (b Bounds) IsZero() bool { return b.Earliest.IsZero() }

// EstimateReading returns what a member's clock showed when its answer arrived. The answer had reading, truncated to
// milliseconds, and took roundTrip. The result is localTime, the local clock at the arrival, as far as the answer
// allows that. The delays of messages therefore add no error if the clocks are synchronized.
func EstimateReading(reading, localTime time.Time, roundTrip time.Duration) time.Time {
	return selectEarlier(selectLater(localTime.Round(0), reading), reading.Add(roundTrip+time.Millisecond))
}

// MeasureOffset returns how far instant is after b.Latest, or if negative, before b.Earliest.
func (b Bounds) MeasureOffset(instant time.Time) time.Duration {
	return max(0, instant.Sub(b.Latest)) + min(0, instant.Sub(b.Earliest))
}

// Narrow resolves a disagreement among the voters by reference, an earlier agreement that has run on the monotonic
// clock since. It returns the bound that still shows reference, and false if neither does.
func (b Bounds) Narrow(reference time.Time) (_ Bounds, isAgreed bool) {
	if b.Latest.Sub(b.Earliest) <= model.ClockTolerance {
		return b, true
	}
	for _, bound := range []time.Time{b.Earliest, b.Latest} {
		if bound.Sub(reference).Abs() <= model.ClockTolerance {
			return Bounds{bound, bound}, true
		}
	}
	return b, false
}

// Add returns the bounds after elapsed.
func (b Bounds) Add(elapsed time.Duration) Bounds {
	return Bounds{b.Earliest.Add(elapsed), b.Latest.Add(elapsed)}
}
