package gateway

import (
	"net/http"
	"time"

	"photostore/internal/cluster/statusapi"
)

// trafficSampleCount is the number of heartbeat intervals that a traffic report covers.
const trafficSampleCount = 5

// trafficSample holds the request counters at one time.
type trafficSample struct {
	takenAt                         time.Time
	reads, writes                   durationCounts
	readErrorCount, writeErrorCount uint64
	receivedBytes, sentBytes        float64
}

// durationCounts holds a cumulative count for each of durationBounds, and then the total.
type durationCounts []uint64

// takeSample reads the counters of the metrics, so that the report costs a request nothing.
func (m *exchangeMetrics) takeSample(now time.Time) trafficSample {
	boundCount := len(durationBounds)
	sample := trafficSample{
		takenAt: now, reads: make(durationCounts, boundCount+1), writes: make(durationCounts, boundCount+1),
		receivedBytes: float64(m.sumMethods(methodReceivedBytes)), sentBytes: float64(m.sumMethods(methodSentBytes)),
	}
	for method, byMethod := range m.methods {
		counts, errorCount := sample.writes, &sample.writeErrorCount
		if method == http.MethodGet || method == http.MethodHead {
			counts, errorCount = sample.reads, &sample.readErrorCount
		}
		*errorCount += byMethod.serverErrorCount.Load()
		for index, count := range byMethod.countDurations() {
			counts[index] += count
		}
	}
	return sample
}

// trafficWindow turns the newest samples into rates. The zero value is empty.
type trafficWindow struct{ samples []trafficSample }

// addSample returns the traffic between the oldest retained sample and newest.
func (w *trafficWindow) addSample(newest trafficSample) statusapi.Traffic {
	w.samples = append(w.samples[max(0, len(w.samples)-trafficSampleCount):], newest)
	oldest := w.samples[0]
	seconds := newest.takenAt.Sub(oldest.takenAt).Seconds()
	if seconds <= 0 {
		return statusapi.Traffic{}
	}
	readErrorCount := newest.readErrorCount - oldest.readErrorCount
	writeErrorCount := newest.writeErrorCount - oldest.writeErrorCount
	return statusapi.Traffic{
		Reads:                  computeRates(oldest.reads, newest.reads, readErrorCount, seconds),
		Writes:                 computeRates(oldest.writes, newest.writes, writeErrorCount, seconds),
		ErrorsPerSecond:        float64(readErrorCount+writeErrorCount) / seconds,
		ReceivedBytesPerSecond: (newest.receivedBytes - oldest.receivedBytes) / seconds,
		SentBytesPerSecond:     (newest.sentBytes - oldest.sentBytes) / seconds,
	}
}

func computeRates(oldest, newest durationCounts, errorCount uint64, seconds float64) statusapi.RequestRates {
	counts := make(durationCounts, len(newest))
	for index := range counts {
		counts[index] = newest[index] - oldest[index]
	}
	total := counts[len(counts)-1]
	if total == 0 {
		return statusapi.RequestRates{}
	}
	return statusapi.RequestRates{
		PerSecond:       float64(total) / seconds,
		ErrorsPerSecond: float64(errorCount) / seconds,
		P50Milliseconds: 1000 * counts.estimateSeconds(0.5*float64(total)),
		P99Milliseconds: 1000 * counts.estimateSeconds(0.99*float64(total)),
	}
}

// estimateSeconds interpolates the duration of the request at a positive rank within its bucket,
// as Prometheus does. Beyond the last bound it returns that bound.
func (c durationCounts) estimateSeconds(rank float64) float64 {
	var lowerBound, lowerCount float64
	for index, bound := range durationBounds {
		count := float64(c[index])
		if count >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}
