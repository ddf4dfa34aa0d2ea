package metanode

import (
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
)

// IsDisposable implements consensus.Config.IsDisposable. It accepts the commands that the leader
// derives from its clock and from heartbeats, and which another leader derives again.
func IsDisposable(proposal []byte) bool {
	var batch indexcmd.Batch
	return codec.Unmarshal(proposal, &batch) == nil && !slices.ContainsFunc(batch.Commands, isRequestedByClient)
}

func isRequestedByClient(command indexcmd.Command) bool {
	if change := command.MapChange; change != nil {
		return len(change.Register)+len(change.Health)+len(change.Moves)+len(change.FinishRetirement) == 0
	}
	return command.Maintenance == nil
}
