//go:build linux

package main

import (
	"fmt"
	"time"

	"photostore/internal/ops/bench"
)

const (
	maxPutMilliseconds = 1000
	// recoveryTime after the fault, each second must be within p99Limits again.
	recoveryTime = 5 * time.Second
)

var (
	operations = []bench.Operation{bench.OperationGet, bench.OperationPut}
	// p99Limits are in milliseconds.
	p99Limits = map[bench.Operation]float64{bench.OperationGet: 50, bench.OperationPut: 250}
)

// measurement is what the clients saw of one fault.
type measurement struct {
	fault         string
	dataNodeCount int
	failedAt      time.Time
	// safety is that of the status in the middle of the outage.
	safety  string
	summary bench.Summary
	errors  []string
}

func countUnserved(counts bench.Counts) int64 { return counts.Failed + counts.Dropped + counts.Wrong }

// listSlowSeconds returns the seconds since the fault in which a p99 exceeded its limit.
func (m *measurement) listSlowSeconds() (seconds []int) {
	for index, interval := range m.summary.Series {
		second := index - int(leadTime.Seconds())
		for _, operation := range operations {
			if second >= 0 && interval[operation].P99 > p99Limits[operation] {
				seconds = append(seconds, second)
				break
			}
		}
	}
	return seconds
}

func (m *measurement) print() {
	fmt.Printf("%d nodes, %s at %s: status %s, seconds over the limits %v\n",
		m.dataNodeCount, m.fault, m.failedAt.Format(time.TimeOnly), m.safety, m.listSlowSeconds())
	for _, operation := range operations {
		total := m.summary.Operations[operation]
		fmt.Printf("  %s: %d served, %d not, slowest %.0f ms; p99 by second:",
			operation, total.Succeeded, countUnserved(total.Counts), total.Max)
		for _, interval := range m.summary.Series {
			fmt.Printf(" %.0f", interval[operation].P99)
		}
		fmt.Println()
	}
	if len(m.errors) > 0 {
		fmt.Println("  first error:", m.errors[0])
	}
}

func (m *measurement) check() error {
	slowSeconds, slowestPut := m.listSlowSeconds(), m.summary.Operations[bench.OperationPut].Max
	switch {
	case countUnserved(m.summary.Counts) > 0:
		return fmt.Errorf("%s: %d requests were not served", m.fault, countUnserved(m.summary.Counts))
	case slowestPut > maxPutMilliseconds:
		return fmt.Errorf("%s: a PUT took %.0f ms", m.fault, slowestPut)
	case len(slowSeconds) > 0 && slowSeconds[len(slowSeconds)-1] >= int(recoveryTime.Seconds()):
		return fmt.Errorf("%s: a p99 exceeded its limit in second %d", m.fault, slowSeconds[len(slowSeconds)-1])
	}
	return nil
}
