package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Statistics describe one operation over an interval. The percentiles cover successful requests.
type Statistics struct {
	Counts
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	P999       float64 `json:"p999_ms"`
	Max        float64 `json:"max_ms"`
	RefusalP99 float64 `json:"refusal_p99_ms,omitempty"`
}

// OperationSummary describes one operation over a whole run.
type OperationSummary struct {
	Statistics
	// WorstSecond is the index of the second with the highest p99.
	WorstSecond    int     `json:"worst_second"`
	WorstSecondP99 float64 `json:"worst_second_p99_ms"`
}

// Summary holds the figures derived from a Result.
type Summary struct {
	// Passed means that no answer was wrong, at most 0.1% of the requests failed, and at most 1% of
	// each operation failed or exceeded its limit. Otherwise Violations says why not.
	Passed     bool     `json:"passed"`
	Violations []string `json:"violations,omitempty"`
	Counts
	// Throughput counts successes per second, and Goodput only those within the latency limit.
	Throughput       float64                        `json:"throughput"`
	Goodput          float64                        `json:"goodput"`
	BytesPerSecond   float64                        `json:"bytes_per_second"`
	SecondsOverLimit int                            `json:"seconds_over_limit"`
	Operations       map[Operation]OperationSummary `json:"operations"`
	Series           []map[Operation]Statistics     `json:"series"`
}

func (s *Samples) computeStatistics() Statistics {
	return Statistics{
		Counts: s.Counts,
		P50:    s.Latency.getMilliseconds(50), P99: s.Latency.getMilliseconds(99),
		P999: s.Latency.getMilliseconds(99.9), Max: s.Latency.getMilliseconds(100),
		RefusalP99: s.RefusalLatency.getMilliseconds(99),
	}
}

// Summarize derives the figures and judges the run.
func (r *Result) Summarize() Summary {
	summary := Summary{Operations: map[Operation]OperationSummary{}}
	total := Interval{}
	for index, interval := range r.Seconds {
		total.addInterval(interval)
		second, isOverLimit := map[Operation]Statistics{}, false
		for operation, samples := range interval {
			second[operation] = samples.computeStatistics()
			isOverLimit = isOverLimit || samples.exceedsLimit()
			if p99 := second[operation].P99; p99 > summary.Operations[operation].WorstSecondP99 {
				summary.Operations[operation] = OperationSummary{WorstSecond: index, WorstSecondP99: p99}
			}
		}
		summary.Series = append(summary.Series, second)
		if isOverLimit {
			summary.SecondsOverLimit++
		}
	}
	for _, operation := range slices.Sorted(maps.Keys(total)) {
		samples, entry := total[operation], summary.Operations[operation]
		entry.Statistics = samples.computeStatistics()
		summary.Operations[operation] = entry
		summary.addCounts(samples.Counts)
		if samples.exceedsLimit() {
			summary.addViolation("%.1f%% of %s failed or took over %v",
				100*float64(samples.Slow+samples.Failed)/float64(samples.Succeeded+samples.Failed),
				operation, r.Limits.getLimit(operation))
		}
	}
	if summary.Wrong > 0 {
		summary.addViolation("%d wrong answers", summary.Wrong)
	}
	if summary.Succeeded == 0 {
		summary.addViolation("no request succeeded")
	} else if summary.Failed*1000 > summary.Succeeded+summary.Failed {
		summary.addViolation("%d requests failed, more than 0.1%%", summary.Failed)
	}
	summary.Passed = len(summary.Violations) == 0
	if r.ElapsedSeconds > 0 {
		summary.Throughput = float64(summary.Succeeded) / r.ElapsedSeconds
		summary.Goodput = float64(summary.Succeeded-summary.Slow) / r.ElapsedSeconds
		summary.BytesPerSecond = float64(summary.Bytes) / r.ElapsedSeconds
	}
	return summary
}

func (s *Summary) addViolation(format string, arguments ...any) {
	s.Violations = append(s.Violations, fmt.Sprintf(format, arguments...))
}

// FormatVerdict says in one line whether the run passed, or why it did not.
func (s *Summary) FormatVerdict() string {
	if s.Passed {
		return "within the limits"
	}
	return "over the limits: " + strings.Join(s.Violations, "; ")
}
