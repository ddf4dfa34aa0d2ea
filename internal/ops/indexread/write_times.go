package indexread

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
