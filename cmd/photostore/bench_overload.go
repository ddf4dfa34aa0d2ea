package main

import (
	"context"
	"fmt"
	"os"

	"photostore/internal/ops/bench"
)

const overloadRowFormat = "%8v %9v %6v %6v %8v %8v %7v %6v %6v %11v %11v %7v %9v %7v %9v %9v\n"

func (c *benchRunCommand) measureOverloads(ctx context.Context, generator *bench.Generator) error {
	output := os.Stdout
	if c.JSON {
		output = os.Stderr
	}
	fmt.Fprintf(output, overloadRowFormat, "offered", "ok/s", "ok %", "PUT %", "GET MB/s", "PUT MB/s", "503", "errors",
		"failed", "GET ms", "PUT ms", "503 ms", "probe", "drain s", "before", "after")
	report, err := generator.MeasureOverloads(ctx, c.buildLoad(), c.Load.Overloads, func(report *bench.OverloadReport) {
		fmt.Fprintf(output, overloadRowFormat, listNewestOverloadCells(report)...)
	})
	if err != nil || !c.JSON {
		return err
	}
	return printJSON(report)
}

func listNewestOverloadCells(report *bench.OverloadReport) []any {
	if len(report.Overloads) == 0 {
		return append(listAttemptCells("capacity", report.Capacity, report.Capacity), "", "", "", "")
	}
	newest := report.Overloads[len(report.Overloads)-1]
	return append(listAttemptCells(newest.Factor, newest.Load, report.Capacity),
		fmt.Sprintf("%d/%.0f", newest.Probe.FailedRequests, newest.Probe.Reads.P99),
		fmt.Sprintf("%.1f", newest.DrainSeconds), formatNormalLatency(newest.Before), formatNormalLatency(newest.After))
}

func listAttemptCells(offered any, attempts, capacity bench.Attempts) []any {
	format := func(value float64) string { return fmt.Sprintf("%.0f", value) }
	reads, writes := attempts.Reads, attempts.Writes
	refusedCount, putPercent := reads.Refused+writes.Refused, "-"
	if capacity.PutRate > 0 {
		putPercent = format(100 * attempts.PutRate / capacity.PutRate)
	}
	return []any{
		offered, format(attempts.Rate), format(100 * attempts.Rate / capacity.Rate), putPercent,
		fmt.Sprintf("%.1f", attempts.GetBytesPerSecond/1e6), fmt.Sprintf("%.1f", attempts.PutBytesPerSecond/1e6),
		refusedCount, reads.Failed + writes.Failed - refusedCount, attempts.FailedRequests,
		format(reads.P50) + "/" + format(reads.P99), format(writes.P50) + "/" + format(writes.P99),
		format(max(reads.RefusalP99, writes.RefusalP99)),
	}
}

func formatNormalLatency(summary bench.Summary) string {
	if summary.Succeeded == 0 || summary.Failed > 0 {
		return "failed"
	}
	return fmt.Sprintf("%.0f/%.0f",
		summary.Operations[bench.OperationGet].P99, summary.Operations[bench.OperationPut].P99)
}
