package metaclient

import (
	"slices"
	"time"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// addSigningDates describes the command at position to the leader. See arrivals/signing.go.
func addSigningDates(timing *arrivals.Timing, position int, attempt *indexcmd.Attempt, includesChanges bool) {
	if attempt == nil {
		return
	}
	toMilliseconds := func(date uint32) int64 { return time.Unix(int64(date), 0).UnixMilli() }
	if includesChanges {
		for _, scope := range attempt.Scopes {
			timing.SignedChanges = append(timing.SignedChanges,
				arrivals.SignedChange{Scope: arrivals.Scope(scope), SignedAt: toMilliseconds(attempt.SignedAt)})
		}
	}
	if lateness := attempt.Lateness; lateness != nil {
		late := arrivals.LateCommand{Position: position, Cutoff: toMilliseconds(lateness.LastConcurrentDate)}
		for _, scope := range lateness.Scopes {
			late.Scopes = append(late.Scopes, arrivals.Scope(scope))
		}
		timing.LateCommands = append(timing.LateCommands, late)
	}
}

// markSuperseded makes the conflicts final that the leader has forced at positions.
func markSuperseded(results []indexcmd.CommandResult, positions []int) {
	for position, result := range results {
		if result.Error != nil && result.Error.Code == model.CodeConflict && slices.Contains(positions, position) {
			results[position].Error = indexcmd.ErrSuperseded
		}
	}
}
