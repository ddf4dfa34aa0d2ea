package history

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// searchTimeout bounds the search for one group's linearization. A timeout is a failure.
const searchTimeout = 2 * time.Minute

// Failure is a group that broke a promise, or whose check was inconclusive.
type Failure struct {
	Reason string
	Group  *Group
}

// String returns the reason, followed by the group's operations in the order of their starts.
func (f Failure) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "group %s (versioned=%t): %s\n", f.Group.Prefix, f.Group.IsVersioned, f.Reason)
	for _, operation := range slices.SortedFunc(slices.Values(f.Group.Operations), func(a, b Operation) int {
		return cmp.Compare(a.Start, b.Start)
	}) {
		fmt.Fprintln(&text, " ", operation)
	}
	return text.String()
}

// Report is the result of Check.
type Report struct {
	GroupCount int
	// CheckedCount is the number of operations with a definite answer.
	CheckedCount       int
	IndeterminateCount int
	FailedCount        int
	// LargePutCount is the number of checked puts of more than one blob.
	LargePutCount int
	// CheckedByKind divides CheckedCount.
	CheckedByKind map[Kind]int
	Failures      []Failure
}

func (r Report) String() string {
	return fmt.Sprintf("groups=%d checked=%d indeterminate=%d failed=%d large_puts=%d wrong_groups=%d %v",
		r.GroupCount, r.CheckedCount, r.IndeterminateCount, r.FailedCount, r.LargePutCount,
		len(r.Failures), r.CheckedByKind)
}

// Check checks every group. The history passes if the report has no Failures.
func Check(groups []*Group) Report {
	reasons := make([]string, len(groups))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, group := range groups {
		workers.Go(func() error {
			reasons[index] = findFailure(group)
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	report := Report{GroupCount: len(groups), CheckedByKind: map[Kind]int{}}
	for index, group := range groups {
		if reasons[index] != "" {
			report.Failures = append(report.Failures, Failure{reasons[index], group})
		}
		for _, operation := range group.Operations {
			switch operation.Outcome {
			case outcomeFailed:
				report.FailedCount++
			case outcomeIndeterminate:
				report.IndeterminateCount++
			default:
				report.CheckedCount++
				if operation.IsLarge {
					report.LargePutCount++
				}
				report.CheckedByKind[operation.Kind]++
			}
		}
	}
	return report
}

// findFailure returns why the group fails, or "" if it passes.
func findFailure(group *Group) string {
	if len(group.Violations) > 0 {
		return strings.Join(group.Violations, "; ")
	}
	var operations []porcupine.Operation
	for _, operation := range splitCopies(group.Operations) {
		// The odd times make the search try an indeterminate mutation last among those with equal starts.
		start, end := 2*int64(operation.Start), 2*int64(operation.End)+1
		if operation.Outcome == outcomeIndeterminate {
			start, end = 2*int64(findEarliestEffect(group, &operation))+1, math.MaxInt64
		}
		if operation.Outcome != outcomeFailed {
			operations = append(operations, porcupine.Operation{
				Input: &operation, Call: start, Return: end,
			})
		}
	}
	switch result := porcupine.CheckOperationsTimeout(buildModel(group), operations, searchTimeout); {
	case result == porcupine.Illegal:
		return "the history is not linearizable, or an abandoned mutation undid a later one; " +
			describeFirstConflict(group, operations)
	case result == porcupine.Unknown:
		return fmt.Sprintf("the search for a linearization was inconclusive after %v", searchTimeout)
	case !group.IsReadBack:
		return "the objects could not be read back after the load had stopped"
	}
	return ""
}

// describeFirstConflict names the earliest answer that the longest legal order cannot include.
func describeFirstConflict(group *Group, operations []porcupine.Operation) string {
	_, search := porcupine.CheckOperationsVerbose(buildModel(group), operations, searchTimeout)
	var longest []int
	for _, order := range search.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var first *porcupine.Operation
	for index := range operations {
		if !slices.Contains(longest, index) && (first == nil || operations[index].Return < first.Return) {
			first = &operations[index]
		}
	}
	if first == nil {
		return "a second search found no conflict"
	}
	return fmt.Sprintf("the first conflict is at %v", first.Input)
}
