package maintenance

import (
	"maps"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

const (
	// maxLifecycleShardCount shards of VersionsPerScanStep give a step 160,000 versions.
	maxLifecycleShardCount = 8
	// progressInterval bounds the work that a change of the leader repeats.
	progressInterval = 5 * time.Second
)

// lifecycleScan walks the versions of the buckets that have rules, a bounded number in each step.
type lifecycleScan struct {
	schedule      scanSchedule
	configVersion uint64
	// shards divide the running scan into parts that are read in parallel. There are none between two scans.
	shards []lifecycleShard
	// hasStarted is set once this term has begun a scan.
	hasStarted     bool
	nextProgressAt time.Duration
	// scannedCount counts the versions that the last step evaluated.
	scannedCount int
	// startIndex is the view in which the running scan began, and finishedIndex that of the last whole scan. Each
	// is zero for none. A scan is due at once while finishedIndex is below requestedIndex.
	startIndex, finishedIndex, requestedIndex model.LogIndex
}

// keyRange is the keys of a bucket from start to before end. An empty end is the end of the bucket.
type keyRange struct {
	bucket     model.BucketID
	start, end string
}

// lifecycleShard walks consecutive ranges.
type lifecycleShard struct {
	ranges []keyRange
	// position is in the range at finishedCount.
	finishedCount int
	position      lifecyclePosition
	// steps and scannedCount are the results of the last step.
	steps        []*indexcmd.Maintenance
	scannedCount int
}

func (s *lifecycleShard) isFinished() bool { return s.finishedCount == len(s.ranges) }

// listRanges divides the buckets that have rules at the sorted splitKeys.
func listRanges(v *query.View, buckets []model.BucketID, splitKeys []indexcmd.ObjectKey) (ranges []keyRange) {
	for _, id := range buckets {
		prefix, _ := findRulePrefix(v.BucketsByID[id])
		ranges = append(ranges, keyRange{bucket: id})
		for ; len(splitKeys) > 0 && splitKeys[0].Bucket <= id; splitKeys = splitKeys[1:] {
			if split := splitKeys[0]; split.Bucket == id && strings.HasPrefix(split.Key, prefix) {
				ranges[len(ranges)-1].end = split.Key
				ranges = append(ranges, keyRange{bucket: id, start: split.Key})
			}
		}
	}
	return ranges
}

// startScan begins a whole scan, except that the first of a term continues the previous leader's.
func (s *lifecycleScan) startScan(v *query.View, listSplitKeys func() ([][]byte, error)) {
	buckets := slices.DeleteFunc(slices.Sorted(maps.Keys(v.BucketsByID)), func(id model.BucketID) bool {
		return !slices.ContainsFunc(v.BucketsByID[id].Lifecycle, rows.ChangesVersions)
	})
	var ranges []keyRange
	if len(buckets) > 0 {
		rowKeys, err := listSplitKeys()
		v.RecordError(err)
		ranges = listRanges(v, buckets, rows.DecodeCurrentKeys(rowKeys))
	}
	s.shards = make([]lifecycleShard, min(len(ranges), maxLifecycleShardCount))
	isResumed := !s.hasStarted && len(v.LifecycleProgress) > 0
	for i := range s.shards {
		shard := &s.shards[i]
		shard.ranges = ranges[i*len(ranges)/len(s.shards) : (i+1)*len(ranges)/len(s.shards)]
		if isResumed && len(v.LifecycleProgress) == len(s.shards) {
			share := min(v.LifecycleProgress[i], indexcmd.WholeLifecycleProgress)
			shard.finishedCount = len(shard.ranges) * int(share) / indexcmd.WholeLifecycleProgress
		}
	}
	// This member has other split keys than the previous leader, so a resumed scan may miss some versions. It does
	// not count as whole, and a whole scan follows it without a pause.
	if s.hasStarted = true; !isResumed {
		s.configVersion, s.startIndex = v.ConfigVersion, v.Position.Index
	}
}

func (p *Planner) planLifecycle(v *query.View, elapsed time.Duration) (steps []*indexcmd.Maintenance) {
	s := &p.lifecycle
	if !s.schedule.isRunning && (s.configVersion != v.ConfigVersion || s.finishedIndex < s.requestedIndex) {
		s.schedule.isPausing = false
	}
	s.schedule.runStep(v, elapsed, func() bool {
		if len(s.shards) == 0 {
			s.startScan(v, p.ListSplitKeys)
		}
		var running []*lifecycleShard
		for i := range s.shards {
			if !s.shards[i].isFinished() {
				running = append(running, &s.shards[i])
			}
		}
		p.ReadInParallel(len(running), func(view *query.View, i int) {
			running[i].runStep(view, ExpiriesPerStep/len(running))
		})
		for _, shard := range running {
			steps, s.scannedCount = append(steps, shard.steps...), s.scannedCount+shard.scannedCount
		}
		if len(slices.DeleteFunc(running, (*lifecycleShard).isFinished)) == 0 {
			s.shards, s.finishedIndex = nil, s.startIndex
		}
		steps = append(steps, s.planProgress(v, elapsed)...)
		return len(s.shards) == 0
	})
	return steps
}

// planProgress returns the step that stores the progress, if that is due.
func (s *lifecycleScan) planProgress(v *query.View, elapsed time.Duration) []*indexcmd.Maintenance {
	var shares []uint32
	for _, shard := range s.shards {
		// Rounding up lets the same split keys give the same finishedCount again.
		count := len(shard.ranges)
		shares = append(shares, uint32((shard.finishedCount*indexcmd.WholeLifecycleProgress+count-1)/count))
	}
	if !slices.ContainsFunc(shares, func(share uint32) bool { return share > 0 }) {
		shares = nil
	}
	isDue := len(s.shards) == 0 || elapsed >= s.nextProgressAt
	if v.Format < model.Format6 || !isDue || slices.Equal(shares, v.LifecycleProgress) {
		return nil
	}
	s.nextProgressAt = elapsed + progressInterval
	return []*indexcmd.Maintenance{{SetLifecycleProgress: &indexcmd.LifecycleProgress{Shares: shares}}}
}

// runStep evaluates versions until the shard ends, the step has read enough or has planned maxStepCount commands.
func (s *lifecycleShard) runStep(v *query.View, maxStepCount int) {
	s.steps, s.scannedCount = nil, 0
	for !s.isFinished() && s.scanRange(v, s.ranges[s.finishedCount], maxStepCount) {
		s.finishedCount, s.position = s.finishedCount+1, lifecyclePosition{}
	}
}

func (s *lifecycleShard) scanRange(v *query.View, keys keyRange, maxStepCount int) (isFinished bool) {
	bucket := v.BucketsByID[keys.bucket]
	if bucket == nil {
		return true
	}
	prefix, hasRules := findRulePrefix(bucket)
	if !hasRules {
		return true
	}
	cursor := v.OpenVersionCursor(bucket.ID, prefix, true)
	defer cursor.Close()
	// The tags are the only field outside the summary that a rule reads.
	row, decode := new(rows.Version), (*model.Object).DecodeSummary
	if slices.ContainsFunc(bucket.Lifecycle, func(rule model.LifecycleRule) bool { return len(rule.Tags) > 0 }) {
		decode = (*model.Object).DecodeWithoutHeaders
	}
	position := &s.position
	position.seekCursor(v, keys, cursor)
	for ; cursor.IsValid() && (keys.end == "" || cursor.GetKey() < keys.end); s.scannedCount++ {
		if s.scannedCount >= VersionsPerScanStep || len(s.steps) >= maxStepCount {
			return false
		}
		cursor.ReadRowInto(row, decode)
		if row.Key != position.key {
			*position = lifecyclePosition{key: row.Key, knownIndex: v.Position.Index}
		}
		cursor.Advance()
		context := position.context
		context.hasOlder = cursor.IsValid() && cursor.GetKey() == row.Key
		target := indexcmd.ObjectKey{Bucket: bucket.ID, Key: row.Key}
		// A marker frees nothing, and would take what remains for the clients' deletes.
		onlyAddsMarker := row.IsCurrent && (bucket.Versioning == model.VersioningEnabled ||
			(bucket.Versioning == model.VersioningSuspended && !row.IsNullVersion))
		if (!onlyAddsMarker || !v.Settings.IndexFull) &&
			isSelectedByAnyRule(bucket.Lifecycle, &row.Object, context, &v.Header) {
			expiry := &indexcmd.ExpireVersion{Target: target, KnownIndex: position.knownIndex}
			if !row.IsCurrent {
				expiry.Version, position.expiredVersion = row.Version, row.Version
			}
			s.steps = append(s.steps, &indexcmd.Maintenance{ExpireVersion: expiry})
		} else {
			s.steps = append(s.steps, planEdits(bucket, &row.Object, context, position.knownIndex, &v.Header)...)
		}
		position.version = row.Version
		if context.newerCount > 0 && !row.IsDeleteMarker {
			position.context.newerNoncurrentCount++
		}
		position.context.newerCount, position.context.successorTime = context.newerCount+1, row.ModifiedAt
	}
	return true
}

// lifecyclePosition is the last version that was evaluated.
type lifecyclePosition struct {
	key     string
	version model.VersionID
	// context describes the next version of key. It was gathered from the view at knownIndex on, so
	// an expiry that rests on it is void if the key has changed since.
	context    versionContext
	knownIndex model.LogIndex
	// expiredVersion is the last noncurrent version of key whose expiry was planned, or zero.
	expiredVersion model.VersionID
}

// seekCursor moves cursor to the next version to evaluate. An expiry of an earlier step changes the
// key and so voids context. If it took effect, the key is evaluated again from its newest version.
// Otherwise the key is left to the next scan, so that one with frequent writes cannot stop this one.
func (p *lifecyclePosition) seekCursor(v *query.View, keys keyRange, cursor *query.VersionCursor) {
	switch {
	case p.key == "":
		cursor.SeekKey(keys.start)
	case p.expiredVersion == 0:
		cursor.SeekAfter(p.key, p.version)
	case v.ReadHistory(indexcmd.ObjectKey{Bucket: keys.bucket, Key: p.key}, p.expiredVersion) == nil:
		cursor.SeekKey(p.key)
		*p = lifecyclePosition{}
	default:
		cursor.SeekAfter(p.key, model.LatestVersion)
	}
}
