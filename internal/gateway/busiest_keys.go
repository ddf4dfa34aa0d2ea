package gateway

import (
	"cmp"
	"slices"
	"time"

	"photostore/internal/cluster/statusapi"
)

// maxBusiestKeyCount bounds the access keys in a heartbeat.
const maxBusiestKeyCount = 10

type usageTotals struct{ requests, receivedBytes, sentBytes float64 }

// usageSample holds the counters of each access key at one time.
type usageSample struct {
	takenAt     time.Time
	totalsByKey map[string]usageTotals
}

// takeSample reads the counters of the metrics, so that the report costs a request nothing.
func (m *usageMetrics) takeSample(now time.Time) usageSample {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	sample := usageSample{takenAt: now, totalsByKey: map[string]usageTotals{}}
	for labels, counters := range m.counters {
		totals := sample.totalsByKey[labels.accessKey]
		totals.requests += float64(counters.values.Sum(usageRequests))
		totals.receivedBytes += float64(counters.values.Sum(usageReceivedBytes))
		totals.sentBytes += float64(counters.values.Sum(usageSentBytes))
		sample.totalsByKey[labels.accessKey] = totals
	}
	return sample
}

// usageWindow turns the newest samples into rates. The zero value is empty.
type usageWindow struct{ samples []usageSample }

// addSample returns the keys with the most requests between the oldest retained sample and newest.
func (w *usageWindow) addSample(newest usageSample) (keys []statusapi.KeyTraffic) {
	w.samples = append(w.samples[max(0, len(w.samples)-trafficSampleCount):], newest)
	oldest := w.samples[0]
	seconds := newest.takenAt.Sub(oldest.takenAt).Seconds()
	for id, totals := range newest.totalsByKey {
		if before := oldest.totalsByKey[id]; totals.requests > before.requests && seconds > 0 {
			keys = append(keys, statusapi.KeyTraffic{
				AccessKeyID: id, RequestsPerSecond: (totals.requests - before.requests) / seconds,
				ReceivedBytesPerSecond: (totals.receivedBytes - before.receivedBytes) / seconds,
				SentBytesPerSecond:     (totals.sentBytes - before.sentBytes) / seconds,
			})
		}
	}
	slices.SortFunc(keys, func(a, b statusapi.KeyTraffic) int {
		return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.AccessKeyID, b.AccessKeyID))
	})
	return keys[:min(len(keys), maxBusiestKeyCount)]
}
