package bench

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	resultVersion = 1
	// maxErrorSamples limits the failures, and separately the wrong answers, that a result quotes.
	maxErrorSamples = 5
)

// The latency objectives of the target workload.
const (
	DefaultReadLimit  = 50 * time.Millisecond
	DefaultWriteLimit = 250 * time.Millisecond
)

// Limits are the latencies that 99% of each operation must meet.
type Limits struct {
	// Read applies to get, range and head; Write to put, delete and list.
	Read  time.Duration `json:"read_ns"`
	Write time.Duration `json:"write_ns"`
}

func (l Limits) getLimit(operation Operation) time.Duration {
	if operation == OperationGet || operation == OperationRange || operation == OperationHead {
		return l.Read
	}
	return l.Write
}

// Histogram holds latencies in microseconds, to within 1%. Its JSON form is the compressed
// HdrHistogram V2 encoding. The zero value is empty.
type Histogram struct{ counts *hdrhistogram.Histogram }

const maxLatency = time.Hour

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxLatency.Microseconds(), 2)
	}
	return h.counts
}

func (h *Histogram) recordLatency(latency time.Duration) {
	_ = h.getCounts().RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // The value is in range.
}

func (h *Histogram) addHistogram(other Histogram) {
	if other.counts != nil {
		h.getCounts().Merge(other.counts)
	}
}

func (h *Histogram) getMilliseconds(percentile float64) float64 {
	if h.counts == nil {
		return 0
	}
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(text)
	return err
}

// Counts classify requests. Slow is part of Succeeded, and Queued of Slow. Refused, Dropped and
// Wrong are parts of Failed.
type Counts struct {
	Succeeded int64 `json:"succeeded"`
	// Slow requests succeeded, but exceeded the latency limit.
	Slow int64 `json:"slow"`
	// Queued requests exceeded it only if their wait in the generator is included.
	Queued int64 `json:"queued"`
	Failed int64 `json:"failed"`
	// Refused requests got status 503.
	Refused int64 `json:"refused"`
	// Dropped requests were never sent, because all connections were busy.
	Dropped int64 `json:"dropped"`
	Wrong   int64 `json:"wrong"`
	Bytes   int64 `json:"bytes"`
}

func (c *Counts) addCounts(other Counts) {
	c.Succeeded += other.Succeeded
	c.Slow += other.Slow
	c.Queued += other.Queued
	c.Failed += other.Failed
	c.Refused += other.Refused
	c.Dropped += other.Dropped
	c.Wrong += other.Wrong
	c.Bytes += other.Bytes
}

// exceedsLimit reports whether the 99th percentile is over the limit, counting failures as over.
func (c *Counts) exceedsLimit() bool { return (c.Slow+c.Failed)*100 > c.Succeeded+c.Failed }

// Samples are the requests of one operation in one interval.
type Samples struct {
	Counts
	// Latency covers the successful requests, and RefusalLatency those that got status 503.
	Latency        Histogram `json:"latency,omitzero"`
	RefusalLatency Histogram `json:"refusal_latency,omitzero"`
}

// Interval holds samples by operation.
type Interval map[Operation]*Samples

func (i Interval) getSamples(operation Operation) *Samples {
	if i[operation] == nil {
		i[operation] = &Samples{}
	}
	return i[operation]
}

func (i Interval) addInterval(other Interval) {
	for operation, source := range other {
		if source == nil {
			continue
		}
		total := i.getSamples(operation)
		total.addCounts(source.Counts)
		total.Latency.addHistogram(source.Latency)
		total.RefusalLatency.addHistogram(source.RefusalLatency)
	}
}

// Result is the raw record of a run. Results with the same Start can be merged without loss.
type Result struct {
	Version     int       `json:"version"`
	Workload    Workload  `json:"workload"`
	Limits      Limits    `json:"limits"`
	Start       time.Time `json:"start"`
	OfferedRate float64   `json:"offered_rate,omitempty"`
	Concurrency int       `json:"concurrency,omitempty"`
	// ElapsedSeconds runs from Start until the last answer.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// The CPU times cover SentCount requests, which include the warmup.
	SentCount           int64   `json:"sent_count"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds"`
	ServerCPUSeconds    float64 `json:"server_cpu_seconds,omitempty"`
	// Errors and WrongAnswers quote the first few of each.
	Errors       []string `json:"errors,omitempty"`
	WrongAnswers []string `json:"wrong_answers,omitempty"`
	// Seconds assigns each request to the second of its intended start.
	Seconds []Interval `json:"seconds"`
}

func (r *Result) getSecond(index int) Interval {
	for len(r.Seconds) <= index {
		r.Seconds = append(r.Seconds, Interval{})
	}
	return r.Seconds[index]
}

// SelectSeconds returns the part of the result from second first up to, but not including, second
// end. The part has no CPU times and quotes no failures, since those belong to the whole run.
func (r *Result) SelectSeconds(first, end int) (*Result, error) {
	end = min(end, len(r.Seconds))
	if first < 0 || first >= end {
		return nil, fmt.Errorf("seconds %d to %d are not a part of a run of %d seconds", first, end, len(r.Seconds))
	}
	return &Result{
		Version: r.Version, Workload: r.Workload, Limits: r.Limits,
		OfferedRate: r.OfferedRate, Concurrency: r.Concurrency,
		Start:          r.Start.Add(time.Duration(first) * time.Second),
		ElapsedSeconds: float64(end - first), Seconds: r.Seconds[first:end],
	}, nil
}

// MergeResults combines the results of generators that ran at the same time.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no results to merge")
	}
	merged := &Result{
		Version: resultVersion, Workload: results[0].Workload, Limits: results[0].Limits, Start: results[0].Start,
	}
	for index, result := range results {
		if result.Version != resultVersion {
			return nil, fmt.Errorf("result %d has format version %d, expected %d",
				index+1, result.Version, resultVersion)
		}
		if !result.Start.Equal(merged.Start) || result.Limits != merged.Limits {
			return nil, fmt.Errorf("result %d has start %v and limits %v, but result 1 has %v and %v: give every "+
				"generator the same start time and limits",
				index+1, result.Start, result.Limits, merged.Start, merged.Limits)
		}
		merged.OfferedRate += result.OfferedRate
		merged.Concurrency += result.Concurrency
		merged.ElapsedSeconds = max(merged.ElapsedSeconds, result.ElapsedSeconds)
		merged.SentCount += result.SentCount
		merged.GeneratorCPUSeconds += result.GeneratorCPUSeconds
		merged.ServerCPUSeconds += result.ServerCPUSeconds
		merged.Errors = appendErrorSamples(merged.Errors, result.Errors...)
		merged.WrongAnswers = appendErrorSamples(merged.WrongAnswers, result.WrongAnswers...)
		for second, interval := range result.Seconds {
			merged.getSecond(second).addInterval(interval)
		}
	}
	return merged, nil
}

func appendErrorSamples(samples []string, messages ...string) []string {
	return append(samples, messages[:min(len(messages), maxErrorSamples-len(samples))]...)
}

// recorder builds a Result from concurrent requests.
type recorder struct {
	mutex  sync.Mutex
	result *Result
}

func newRecorder(workload Workload, load Load) *recorder {
	return &recorder{result: &Result{
		Version: resultVersion, Workload: workload, Limits: load.Limits,
		Start: load.Start, OfferedRate: load.Rate, Concurrency: load.Concurrency,
	}}
}

func (r *recorder) recordDrop(operation Operation, second int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	samples := r.result.getSecond(second).getSamples(operation)
	samples.Failed++
	samples.Dropped++
}

// recordRequest takes a request that was sent queueDelay after intendedStart.
func (r *recorder) recordRequest(
	operation Operation, intendedStart time.Time, queueDelay time.Duration, byteCount int64, err error,
) {
	latency, offset := time.Since(intendedStart), intendedStart.Sub(r.result.Start)
	isWrong, limit := errors.Is(err, errWrongAnswer), r.result.Limits.getLimit(operation)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.SentCount++
	if offset < 0 && !isWrong {
		return
	}
	samples := r.result.getSecond(int(max(offset, 0) / time.Second)).getSamples(operation)
	if err == nil {
		samples.Succeeded++
		samples.Bytes += byteCount
		samples.Latency.recordLatency(latency)
		if latency > limit {
			samples.Slow++
		}
		if latency > limit && latency-queueDelay <= limit {
			samples.Queued++
		}
		return
	}
	samples.Failed++
	quoted := &r.result.Errors
	switch {
	case isWrong:
		samples.Wrong++
		quoted = &r.result.WrongAnswers
	case hasStatus(err, http.StatusServiceUnavailable):
		samples.Refused++
		samples.RefusalLatency.recordLatency(latency)
	}
	if len(*quoted) < maxErrorSamples {
		*quoted = append(*quoted, fmt.Sprintf("at %.3f s: %v", offset.Seconds(), err))
	}
}
