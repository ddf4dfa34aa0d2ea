package index

import (
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
)

// newDiskFixture returns a fixture on the real file system, with the default cache.
func newDiskFixture(b *testing.B) *fixture {
	index, err := Open(Config{Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, index.Close()) })
	return initializeFixture(b, index, 1, 1024, model.NewestFormat)
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply writes new keys. An operation is one object; cpu-ns/op includes compactions.
func BenchmarkApply(b *testing.B) {
	for _, load := range []struct {
		batchSize           int
		isSigned, hasEvents bool
		bucket              model.Bucket
	}{
		{batchSize: 4}, {batchSize: 4, isSigned: true}, {batchSize: 256}, {batchSize: 256, isSigned: true},
		{batchSize: 256, isSigned: true, hasEvents: true},
		{batchSize: 256, isSigned: true, bucket: model.Bucket{Versioning: model.VersioningEnabled}},
		{batchSize: 256, isSigned: true, bucket: model.Bucket{
			Versioning: model.VersioningEnabled, Quota: model.Footprint{Bytes: 1 << 50},
			Lock: model.BucketLock{IsEnabled: true, DefaultMode: model.RetentionGovernance, DefaultDays: 30},
		}},
	} {
		name := fmt.Sprintf("batch of %d, signed %t, events %t", load.batchSize, load.isSigned, load.hasEvents)
		if load.bucket.Versioning == model.VersioningEnabled {
			name += fmt.Sprintf(", versioned, lock and quota %t", load.bucket.Lock.IsEnabled)
		}
		load.bucket.Name = "photos"
		b.Run(name, func(b *testing.B) {
			f, batchSize := newDiskFixture(b), load.batchSize
			bucket := f.createBucket(load.bucket)
			if load.hasEvents {
				f.addDestination("all", 1<<30)
				rule := model.NotificationRule{Destination: "all", Events: allEvents}
				f.requireCommit(buildNotifications(bucket, rule))
			}
			var proposals []model.Proposal
			for sequence := range uint64(b.N/batchSize + 1) {
				batch := f.buildBatch()
				batch.Session, batch.Sequence, batch.AckedSequence = 1, sequence+1, sequence
				for range batchSize {
					key := fmt.Sprintf("users/%016x/%016x.jpg", f.random.Uint64(), f.random.Uint64())
					put := f.buildPut(bucket, key)
					if load.isSigned {
						put.Attempt = &indexcmd.Attempt{
							Scopes: []uint64{f.random.Uint64()}, SignedAt: 1_800_000_000,
							Fingerprint: f.random.Uint32(), Call: f.random.Uint64(), Number: 1,
						}
					}
					batch.Commands = append(batch.Commands, put)
				}
				proposals = append(proposals, model.Proposal{
					Index: batch.KnownIndex + 1 + model.LogIndex(sequence), Data: codec.Marshal(batch),
				})
			}
			b.ReportAllocs()
			b.ResetTimer()
			start := getProcessorTime(b)
			for group := range slices.Chunk(proposals, 1) {
				_, err := f.Apply(group, model.AppliedPosition{Index: group[0].Index})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(getProcessorTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkListPage reads the first page of a bucket in which a million entries precede or make
// up that page. first-ns is the first read after the last write, and the others
// follow the compaction that it may start.
func BenchmarkListPage(b *testing.B) {
	const keyCount = 1_000_000
	formatName := func(number int) string { return fmt.Sprintf("%07d/photo.jpg", number) }
	for _, scenario := range []struct {
		name                  string
		versioning            model.Versioning
		delimiter             string
		isDeleted, isShuffled bool
		// isSparse spreads the page's keys among the deleted ones.
		isSparse bool
	}{
		{name: "plain"},
		{name: "common prefixes", delimiter: "/"},
		{name: "delete markers", versioning: model.VersioningEnabled, isDeleted: true},
		{name: "deleted in order", isDeleted: true},
		{name: "deleted at random", isDeleted: true, isShuffled: true},
		{name: "deleted around the page", isDeleted: true, isShuffled: true, isSparse: true},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			f := newDiskFixture(b)
			bucket := f.createBucket(model.Bucket{Name: "photos", Versioning: scenario.versioning})
			f.commitMany(keyCount+model.MaxListCount, func(i int) indexcmd.Command {
				return f.buildPut(bucket, formatName(i))
			})
			if order := f.random.Perm(keyCount); scenario.isDeleted {
				if scenario.isSparse {
					order = f.random.Perm(keyCount + model.MaxListCount)
				}
				if !scenario.isShuffled {
					slices.Sort(order)
				}
				f.commitMany(keyCount, func(i int) indexcmd.Command {
					return buildDelete(bucket, formatName(order[i]), model.LatestVersion)
				})
			}
			listPage := func() {
				listRange := indexquery.ListRange{
					Bucket: bucket, Delimiter: scenario.delimiter, Limit: model.MaxListCount,
				}
				page := f.query(indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{Range: listRange}}).Objects
				require.Equal(b, model.MaxListCount, len(page.Objects)+len(page.CommonPrefixes))
			}
			if scenario.isDeleted && *listDelay > 0 {
				time.Sleep(*listDelay)
				f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
			}
			start := time.Now()
			listPage()
			firstDuration := time.Since(start)
			time.Sleep(time.Millisecond)
			for f.cancelCompaction.Load() != nil {
				time.Sleep(time.Millisecond)
			}
			b.Logf("the compaction ended %v after the first read began", time.Since(start))
			f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
			for b.Loop() {
				listPage()
			}
			b.ReportMetric(float64(firstDuration), "first-ns")
		})
	}
}

var listDelay = flag.Duration("list-delay", 0, "time between the last delete and the first read of BenchmarkListPage")

// BenchmarkLifecycleScan measures the leader's scan of versions that no rule selects.
func BenchmarkLifecycleScan(b *testing.B) {
	const versionCount = 400_000
	for _, ruleCount := range []int{1, apply.MaxLifecycleRules} {
		b.Run(fmt.Sprint(ruleCount, " rules"), func(b *testing.B) {
			f := newDiskFixture(b)
			var rules []model.LifecycleRule
			for number := range ruleCount {
				rules = append(rules, model.LifecycleRule{
					IsEnabled: true, Prefix: formatKey(number)[:4+min(number, 7)], ExpirationDays: 30,
				})
			}
			bucket := f.createBucket(model.Bucket{Name: "photos", Lifecycle: rules})
			f.commitMany(versionCount, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
			scannedCount := 0
			for b.Loop() {
				planner := NewMaintenancePlanner(f.Index)
				planner.Plan(0, f.now)
				scannedCount += planner.GetScannedCount()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(scannedCount), "ns/version")
		})
	}
}
