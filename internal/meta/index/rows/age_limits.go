package rows

import (
	"cmp"
	"slices"
	"time"

	"photostore/internal/cluster/model"
)

const (
	maxAgeLimitCount = 8
	// ageLimitExtension is how far AddTimestamp covers later timestamps, so that most writes change no limit.
	ageLimitExtension = time.Minute
)

// AgeLimit bounds the time at which the age of the timestamps from Start to before End is measured.
type AgeLimit struct {
	Start int64 `cbor:"1,keyasint,omitempty"`
	End   int64 `cbor:"2,keyasint,omitempty"`
	Time  int64 `cbor:"3,keyasint,omitempty"`
}

// AgeLimits covers the timestamps that a majority of the voters has not confirmed, and that may be too early. Their
// ages grow with the uptime alone, so the correction of a slow clock expires nothing. A value is immutable.
type AgeLimits []AgeLimit

// AddTimestamp returns the limits after a write at the cluster time timestamp.
func (l AgeLimits) AddTimestamp(timestamp int64) AgeLimits {
	extension := ageLimitExtension.Milliseconds()
	added := AgeLimit{Start: timestamp, End: timestamp + extension, Time: timestamp}
	// A limit that has kept up with the cluster time can be extended without making later ages late.
	index := slices.IndexFunc(l, func(limit AgeLimit) bool {
		return limit.Start <= timestamp && limit.Time-extension <= timestamp && timestamp <= limit.Time+extension
	})
	if index < 0 {
		return l.addLimits(added)
	} else if timestamp < l[index].End {
		return l
	}
	extended := slices.Clone(l)
	extended[index].End = added.End
	return extended
}

// AddSingleClock returns the limits after the group of a sole voter has grown, at the cluster time now.
func (l AgeLimits) AddSingleClock(clock *SingleClock, now int64) AgeLimits {
	return l.addLimits(append([]AgeLimit{{End: max(now, clock.Time) + 1, Time: clock.Time}}, clock.Limits...)...)
}

// AddUptime returns the limits after elapsed milliseconds. It drops those that have about reached latest, a time that
// the clocks of a majority have not passed.
func (l AgeLimits) AddUptime(elapsed, latest int64) (next AgeLimits) {
	for _, limit := range l {
		if limit.Time += elapsed; latest-limit.Time > model.MaxUnconfirmedClockStep.Milliseconds() {
			next = append(next, limit)
		}
	}
	return next
}

func (l AgeLimits) addLimits(added ...AgeLimit) AgeLimits {
	next := slices.Concat(l, added)
	for len(next) > maxAgeLimitCount {
		next = mergeClosestLimits(next)
	}
	return next
}

// limitTime returns the time, at most now, at which the age of timestamp is measured.
func (l AgeLimits) limitTime(timestamp, now int64) int64 {
	for _, limit := range l {
		if limit.Start <= timestamp && timestamp < limit.End {
			now = min(now, limit.Time)
		}
	}
	return now
}

// mergeClosestLimits replaces the two limits whose times differ least by one that is as strict as both.
func mergeClosestLimits(limits []AgeLimit) []AgeLimit {
	slices.SortStableFunc(limits, func(a, b AgeLimit) int { return cmp.Compare(a.Time, b.Time) })
	closest := 0
	for index := range len(limits) - 1 {
		if limits[index+1].Time-limits[index].Time < limits[closest+1].Time-limits[closest].Time {
			closest = index
		}
	}
	first, second := limits[closest], limits[closest+1]
	return slices.Replace(limits, closest, closest+2,
		AgeLimit{Start: min(first.Start, second.Start), End: max(first.End, second.End), Time: first.Time})
}
