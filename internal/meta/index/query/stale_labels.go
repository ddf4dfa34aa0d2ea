package query

import (
	"iter"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// staleList is a row of rows.TableStaleLabel.
type staleList struct {
	first model.BlobID
	since model.Generation
	age   time.Duration
}

// scanStaleLists yields the oldest first.
func (v *View) scanStaleLists() iter.Seq[staleList] {
	return func(yield func(staleList) bool) {
		if v.StaleLabelCount == 0 {
			return
		}
		for key, value := range v.ScanPrefix(rows.TableStaleLabel.EncodePrefix()) {
			row := rows.DecodeRecord[rows.StaleLabel](&v.Reader, value)
			first, since := rows.DecodeBlobID(key), model.Generation(rows.DecodeNumber(key))
			if row == nil || !yield(staleList{first: first, since: since, age: v.Uptime - row.Uptime}) {
				return
			}
		}
	}
}

// DescribeStaleLabels also returns for how much uptime the oldest list has been stale.
func (v *View) DescribeStaleLabels() (labels indexquery.StaleLabels, oldestAge time.Duration) {
	labels = indexquery.StaleLabels{Count: v.StaleLabelCount, OldestReleased: v.OldestReleasedLabel}
	for list := range v.scanStaleLists() {
		labels.Oldest, oldestAge = new(list.since), list.age
		break
	}
	return labels, oldestAge
}

// ScanStaleCopies yields the versions of the lists that have been stale for minAge, or since a generation below
// dueBelow, oldest first.
func (v *View) ScanStaleCopies(minAge time.Duration, dueBelow model.Generation) iter.Seq[indexquery.StaleCopy] {
	return func(yield func(indexquery.StaleCopy) bool) {
		for list := range v.scanStaleLists() {
			if list.age < minAge && list.since >= dueBelow {
				return
			}
			for _, value := range v.ScanPrefix(rows.EncodeLinkedCopyPrefix(list.first)) {
				linked := rows.DecodeRecord[rows.LinkedCopy](&v.Reader, value)
				if linked == nil || !yield(indexquery.StaleCopy{
					Bucket: v.BucketsByID[linked.Target.Bucket].Name, Key: linked.Target.Key, Version: linked.Version,
				}) {
					return
				}
			}
		}
	}
}
