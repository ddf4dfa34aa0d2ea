package indexread

import "photostore/internal/cluster/model"

// ApplyWriteTimes sets ModifiedAt of each version to the time of its write. A version that would then follow its
// successor comes from a faster clock, and gets the last millisecond before that successor.
func ApplyWriteTimes(keys []KeyHistory) {
	for _, history := range keys {
		for index := range history {
			version := &history[index]
			version.ModifiedAt -= version.Origin.TimeOffset
			if index > 0 && version.ModifiedAt > history[index-1].ModifiedAt {
				version.ModifiedAt = history[index-1].ModifiedAt - 1
			}
		}
	}
}

// ApplyClockResets lowers the times of each version from before a reset of the cluster time, so that none is later than
// the event that it dates. It does not show which of them were wrong.
func ApplyClockResets(keys []KeyHistory, resets []model.ClockReset) {
	for _, reset := range resets {
		lead := reset.FormerTime - reset.Time
		if reset.IsUpgrade {
			lead = 0
		}
		lowerTime := func(timestamp int64) int64 { return max(1, min(timestamp-lead, reset.Time)) }
		for _, history := range keys {
			for index := range history {
				version := &history[index]
				if uint64(version.Version) > reset.LastID {
					continue
				}
				version.ModifiedAt = lowerTime(version.ModifiedAt)
				if version.TagsReplacedAt != 0 && version.TagsReplacedAt <= reset.FormerTime {
					version.TagsReplacedAt = lowerTime(version.TagsReplacedAt)
				}
			}
		}
	}
}
