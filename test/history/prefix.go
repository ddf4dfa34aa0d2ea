package history

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sort"
	"time"
)

// CheckRestore reads a restored store back, and checks that it equals a prefix of the history. That prefix has
// every mutation that was acknowledged before earliest, and none that started after latest. It returns the latest
// time at which the prefix can end. The true end is earlier if later mutations led back to the restored state.
// Call it after RunLoad, once for each restore.
func (r *Recorder) CheckRestore(ctx context.Context, earliest, latest time.Duration) (time.Duration, []Failure) {
	r.restoredGroups = r.readRestoredGroups(ctx)
	return checkPrefix(r.restoredGroups, earliest, latest)
}

// CheckSameRestore is CheckRestore, and also requires the answers that the previous CheckRestore got.
func (r *Recorder) CheckSameRestore(ctx context.Context, earliest, latest time.Duration) (time.Duration, []Failure) {
	previousGroups := r.restoredGroups
	cut, failures := r.CheckRestore(ctx, earliest, latest)
	return cut, append(failures, findChangedGroups(previousGroups, r.restoredGroups)...)
}

func findChangedGroups(previousGroups, currentGroups []restoredGroup) (failures []Failure) {
	for index := range currentGroups {
		previous, current := previousGroups[index].listAnswers(), currentGroups[index].listAnswers()
		if !reflect.DeepEqual(previous, current) {
			failures = append(failures, Failure{
				fmt.Sprintf("the answers have changed from %v to %v", previous, current), &currentGroups[index].Group,
			})
		}
	}
	return failures
}

// CheckRewind is CheckRestore for a store that has taken changes back by new writes. It checks only the shared bucket
// without versioning, in which such writes leave no trace.
func (r *Recorder) CheckRewind(ctx context.Context, earliest, latest time.Duration) (time.Duration, []Failure) {
	return checkPrefix(slices.DeleteFunc(r.readRestoredGroups(ctx), func(group restoredGroup) bool {
		return group.IsVersioned || group.HasOwnBucket
	}), earliest, latest)
}

func (r *Recorder) readRestoredGroups(ctx context.Context) []restoredGroup {
	restored := make([]restoredGroup, len(r.groups))
	for index, group := range r.groups {
		restored[index].loadCount = len(group.Operations)
	}
	for index, group := range r.ReadBack(ctx) {
		restored[index].Group = *group
		group.Operations = slices.Clip(group.Operations[:restored[index].loadCount])
	}
	return restored
}

// restoredGroup has loadCount operations of the load, and then the reads of the restored store.
type restoredGroup struct {
	Group
	loadCount int
}

// listDefiniteReads returns the reads of the restored store that got a definite answer.
func (g restoredGroup) listDefiniteReads() []Operation {
	return slices.DeleteFunc(slices.Clone(g.Operations[g.loadCount:]),
		func(read Operation) bool { return !read.Outcome.isDefinite() })
}

// listAnswers is listDefiniteReads without the fields that differ between equal answers.
func (g restoredGroup) listAnswers() []Operation {
	reads := g.listDefiniteReads()
	for index := range reads {
		read := &reads[index]
		read.Endpoint, read.Start, read.End, read.Error = 0, 0, 0, ""
	}
	return reads
}

// checkPrefix finds the latest cut at or after which each group has had its restored state, and requires that
// each has also had it at or before that cut. So no lost mutation precedes a restored one, in any two groups.
func checkPrefix(groups []restoredGroup, earliest, latest time.Duration) (cut time.Duration, _ []Failure) {
	checkBetween := func(selected []restoredGroup, start, end time.Duration) []Failure {
		moved := make([]*Group, len(selected))
		for index, group := range selected {
			moved[index] = group.moveReads(start, end, latest)
		}
		return Check(moved).Failures
	}
	active := slices.DeleteFunc(slices.Clone(groups), func(group restoredGroup) bool {
		return !slices.ContainsFunc(group.Operations[:group.loadCount], func(operation Operation) bool {
			return operation.End >= earliest && operation.Start <= latest
		})
	})
	cut = latest - time.Duration(sort.Search(int(latest-earliest), func(lag int) bool {
		return len(checkBetween(active, latest-time.Duration(lag), latest)) == 0
	}))
	if failures := checkBetween(groups, cut, latest); len(failures) > 0 {
		return cut, failures
	}
	return cut, checkBetween(active, earliest, cut)
}

// moveReads returns the history as it was known at latest, and one read of the restored store from start to end.
func (g restoredGroup) moveReads(start, end, latest time.Duration) *Group {
	moved := g.Group
	moved.Operations = nil
	for _, operation := range g.Operations[:g.loadCount] {
		mayHaveEffect := (operation.Kind.isMutation() || operation.Kind == kindCopy) &&
			(operation.Outcome == outcomeSucceeded || operation.Outcome == outcomeIndeterminate)
		switch {
		case operation.End <= latest:
		case operation.Start <= latest && mayHaveEffect:
			operation.Outcome = outcomeIndeterminate
		default:
			continue
		}
		moved.Operations = append(moved.Operations, operation)
	}
	if reads := g.listDefiniteReads(); len(reads) > 0 {
		reads[0].Start, reads[0].End, reads[0].joinedReads = start, end, reads[1:]
		moved.Operations = append(moved.Operations, reads[0])
	}
	return &moved
}
