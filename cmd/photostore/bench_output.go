package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"

	"photostore/internal/ops/bench"
)

type benchOutputFlags struct {
	outputFlags
	Series bool `help:"Print one row for each second. JSON always has the series."`
}

// benchReport is the output of bench --json.
type benchReport struct {
	// HighestRate is set by a search. It is 0 if no rate passed.
	HighestRate *float64        `json:"highest_rate,omitempty"`
	ReadBack    *readBackReport `json:"read_back,omitempty"`
	Summary     bench.Summary   `json:"summary"`
	Result      *bench.Result   `json:"result"`
}

// printReport returns an error if the store gave a wrong answer or none. A missed latency limit is
// a measurement and not an error.
func (f *benchOutputFlags) printReport(report benchReport) error {
	if !f.JSON {
		if f.Series {
			printSeries(report.Summary)
		}
		printSummary(report)
	} else if err := printJSON(report); err != nil {
		return err
	}
	switch {
	case report.Summary.Wrong > 0:
		return fmt.Errorf("%d answers were wrong", report.Summary.Wrong)
	case report.ReadBack.getError() != nil:
		return report.ReadBack.getError()
	case report.Summary.Succeeded == 0:
		return fmt.Errorf("no request succeeded, and %d failed", report.Summary.Failed)
	}
	return nil
}

func describeLoad(rate float64, concurrency int) string {
	if rate > 0 {
		return fmt.Sprintf("an open loop at %.0f requests/s", rate)
	}
	return fmt.Sprintf("a closed loop with %d clients", concurrency)
}

func printSearchStep(result *bench.Result) {
	summary := result.Summarize()
	line := fmt.Sprintf("%s: %.0f/s", describeLoad(result.OfferedRate, result.Concurrency), summary.Throughput)
	for _, operation := range slices.Sorted(maps.Keys(summary.Operations)) {
		line += fmt.Sprintf(", %s p99 %.1f ms", operation, summary.Operations[operation].P99)
	}
	fmt.Fprintf(os.Stderr, "%s, %s\n", line, summary.FormatVerdict())
}

const statisticsHeader = "operation\tsucceeded\tslow\tfailed\t503\tdropped\twrong\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t"

func formatStatistics(operation bench.Operation, s bench.Statistics) string {
	return fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t",
		operation, s.Succeeded, s.Slow, s.Failed, s.Refused, s.Dropped, s.Wrong, s.P50, s.P99, s.P999, s.Max)
}

func printSeries(summary bench.Summary) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\t"+statisticsHeader)
	for index, second := range summary.Series {
		for _, operation := range slices.Sorted(maps.Keys(second)) {
			fmt.Fprintf(table, "%d\t%s\n", index, formatStatistics(operation, second[operation]))
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

func printSummary(report benchReport) {
	summary, result := report.Summary, report.Result
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, statisticsHeader+"worst second's p99 ms\t503 p99 ms\t")
	for _, operation := range slices.Sorted(maps.Keys(summary.Operations)) {
		entry := summary.Operations[operation]
		fmt.Fprintf(table, "%s%.1f\t%.1f\t\n",
			formatStatistics(operation, entry.Statistics), entry.WorstSecondP99, entry.RefusalP99)
	}
	table.Flush()
	for _, message := range slices.Concat(result.WrongAnswers, result.Errors) {
		fmt.Println("failure", message)
	}
	if summary.Queued > 0 {
		fmt.Printf("%d of the %d slow requests met the limit apart from their wait in the generator\n",
			summary.Queued, summary.Slow)
	}
	microsecondsPerRequest := 1e6 / float64(max(result.SentCount, 1))
	fmt.Printf("CPU per request: generator %.1f µs", result.GeneratorCPUSeconds*microsecondsPerRequest)
	if result.ServerCPUSeconds > 0 {
		fmt.Printf(", servers %.1f µs", result.ServerCPUSeconds*microsecondsPerRequest)
	}
	fmt.Printf("\nseconds over the limit: %d of %d\n", summary.SecondsOverLimit, len(summary.Series))
	report.ReadBack.printSuccess()
	fmt.Printf("%s: %s\n", describeLoad(result.OfferedRate, result.Concurrency), summary.FormatVerdict())
	fmt.Printf("goodput: %.0f/s, bandwidth: %.1f MB/s, throughput: %.0f requests/s\n",
		summary.Goodput, summary.BytesPerSecond/1e6, summary.Throughput)
	if report.HighestRate != nil {
		fmt.Printf("highest rate: %.0f requests/s\n", *report.HighestRate)
	}
}
