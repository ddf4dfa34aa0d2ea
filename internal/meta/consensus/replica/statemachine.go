package replica

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// StateMachine is the deterministic state that the group replicates. An error from StartApply, Apply, Sync or
// Install stops the member. Apply, Install, StartLineage and PrepareChecksum never overlap each
// other; Sync and Checkpoint may overlap StartApply and Apply, but not Install.
type StateMachine interface {
	// GetPosition returns the position last stored by Apply or Install, or zero for an empty state.
	GetPosition() model.AppliedPosition

	// Apply applies proposals, which may be empty, in order and returns one result for each. It
	// stores position atomically with their effects. They are visible to readers on return, but
	// need not be durable. The outcome must not depend on how the log is divided into calls.
	Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error)

	// StartApply may do a part of the work of a later Apply with the same arguments, which nothing can observe yet.
	// It may overlap the Apply of earlier calls, and PrepareChecksum. Until each call has had its Apply, in the
	// same order, there is no other Apply, no Install and no StartLineage.
	StartApply(proposals []model.Proposal, position model.AppliedPosition) error

	// ListEffects returns the lookups that proposal can change if it is applied. The result depends only
	// on proposal.Data. ListEffects may overlap every other call.
	ListEffects(proposal model.Proposal) []indexcmd.Effect

	// Sync makes every Apply that has returned durable. The log is truncated only after it.
	Sync() error

	// Checkpoint creates directory, fills it with regular files that hold a consistent copy of the
	// state, and returns the position of exactly that copy. The copy includes every Apply that
	// has returned.
	Checkpoint(directory string) (model.AppliedPosition, error)

	// Install replaces the state with the checkpoint in directory, which is synced and on the same
	// file system, and which Install may rename. The new state is durable on return. A crash leaves
	// either the old state or the new one.
	Install(directory string) error

	// StartLineage is called after the Install of a backup. It stores position, and atomically
	// starts a new lineage with garbage collection off (invariant I10).
	StartLineage(position model.AppliedPosition, kind model.RestoreKind) error

	// PrepareChecksum pins the current state and returns a function that computes its checksum and
	// releases it. The function is called exactly once, concurrently with later calls of Apply,
	// and ends promptly when ctx is cancelled. It has returned before the next Install.
	PrepareChecksum() func(ctx context.Context) (uint64, error)
}
