package index

import (
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// deletionCountRetention keeps the counters of a deleted bucket, whose last deletes may precede any scrape.
const deletionCountRetention = time.Hour

var (
	bucketObjectsMetric = prometheus.NewDesc("photostore_bucket_objects",
		"Versions in a bucket, by kind: current, noncurrent or delete_marker.", []string{"bucket", "kind"}, nil)
	bucketBytesMetric = prometheus.NewDesc("photostore_bucket_bytes",
		"Bytes of the versions in a bucket, by kind: current or noncurrent.", []string{"bucket", "kind"}, nil)
	quotaLimitMetric = prometheus.NewDesc("photostore_bucket_quota_limit",
		"Quota of a bucket that has one, by unit: bytes or objects.", []string{"bucket", "unit"}, nil)
	quotaUsedMetric = prometheus.NewDesc("photostore_bucket_quota_used",
		"Versions and unfinished uploads that count against the quota, by unit.", []string{"bucket", "unit"}, nil)
	deletionsMetric = prometheus.NewDesc("photostore_bucket_deletions_total",
		"Versions that were destroyed or hidden, by cause: removal, marker, overwrite or expiry.",
		[]string{"bucket", "cause"}, nil)

	inventoryDelayMetric = prometheus.NewDesc("photostore_inventory_delay_seconds",
		"How long the most overdue report of an enabled inventory has been due, or 0.", nil, nil)

	causeLabels = [len(apply.DeletionCounts{})]string{
		apply.CauseRemoval: "removal", apply.CauseMarker: "marker", apply.CauseOverwrite: "overwrite",
		apply.CauseExpiry: "expiry",
	}
)

// usageCollector exports each bucket's deletions, and its usage unless that is unknown.
type usageCollector struct {
	index *Index

	mutex     sync.Mutex
	deletions map[string]*bucketDeletions
	prunedAt  time.Time
}

type bucketDeletions struct {
	counts    apply.DeletionCounts
	changedAt time.Time
}

func (c *usageCollector) addDeletions(countsByBucket map[string]*apply.DeletionCounts) {
	if len(countsByBucket) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for name, counts := range countsByBucket {
		if c.deletions[name] == nil {
			c.deletions[name] = new(bucketDeletions)
		}
		total := c.deletions[name]
		total.changedAt = now
		for cause, count := range counts {
			total.counts[cause] += count
		}
	}
	if now.Sub(c.prunedAt) > deletionCountRetention {
		buckets := c.index.state.Load().BucketsByName
		c.prunedAt = now
		maps.DeleteFunc(c.deletions, func(name string, total *bucketDeletions) bool {
			return buckets[name] == nil && now.Sub(total.changedAt) > deletionCountRetention
		})
	}
}

func (*usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		bucketObjectsMetric, bucketBytesMetric, quotaLimitMetric, quotaUsedMetric, deletionsMetric,
		inventoryDelayMetric,
	} {
		descriptions <- description
	}
}

func (c *usageCollector) Collect(samples chan<- prometheus.Metric) {
	var buckets []indexquery.BucketUsage
	if c.index.readView(func(v *view) { buckets, _ = v.ListUsage() }) != nil {
		return
	}
	samples <- prometheus.MustNewConstMetric(inventoryDelayMetric,
		prometheus.GaugeValue, measureInventoryDelay(c.index.state.Load()).Seconds())
	// A counter must be exported as zero first, or a query would miss its first increase.
	deletions := map[string]apply.DeletionCounts{}
	for _, bucket := range buckets {
		deletions[bucket.Name] = apply.DeletionCounts{}
		exportUsage(samples, bucket)
	}
	c.mutex.Lock()
	for name, total := range c.deletions {
		deletions[name] = total.counts
	}
	c.mutex.Unlock()
	for name, counts := range deletions {
		for cause, count := range counts {
			samples <- prometheus.MustNewConstMetric(deletionsMetric,
				prometheus.CounterValue, float64(count), name, causeLabels[cause])
		}
	}
}

func measureInventoryDelay(state *rows.State) (delay time.Duration) {
	for _, bucket := range state.BucketsByID {
		for _, inventory := range bucket.Inventories {
			if inventory.IsEnabled {
				delay = max(delay, time.UnixMilli(state.Time).Sub(inventory.GetDueTime()))
			}
		}
	}
	return delay
}

func exportUsage(samples chan<- prometheus.Metric, bucket indexquery.BucketUsage) {
	exportSample := func(description *prometheus.Desc, label string, value int64) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), bucket.Name, label)
	}
	exportSample(bucketObjectsMetric, "current", bucket.Objects)
	exportSample(bucketObjectsMetric, "noncurrent", bucket.NoncurrentVersions)
	exportSample(bucketObjectsMetric, "delete_marker", bucket.DeleteMarkers)
	exportSample(bucketBytesMetric, "current", bucket.Bytes)
	exportSample(bucketBytesMetric, "noncurrent", bucket.NoncurrentBytes)
	exportQuota := func(unit string, limit, used int64) {
		if limit > 0 {
			exportSample(quotaLimitMetric, unit, limit)
			exportSample(quotaUsedMetric, unit, used)
		}
	}
	exportQuota("bytes", bucket.Quota.Bytes, bucket.GetFootprint().Bytes)
	exportQuota("objects", bucket.Quota.Objects, bucket.GetFootprint().Objects)
}
