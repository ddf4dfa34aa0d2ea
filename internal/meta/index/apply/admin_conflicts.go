package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// nameAdminScope returns what an operator's command changes, or "" for any other command. No bucket
// has such a name.
func nameAdminScope(command *indexcmd.Command) string {
	switch change, update := command.MapChange, command.UpdateSettings; {
	case command.CreateAccessKey != nil:
		return "access key " + command.CreateAccessKey.ID
	case command.UpdateAccessKey != nil:
		return "access key " + command.UpdateAccessKey.ID
	case command.RevokeAccessKey != nil:
		return "access key " + *command.RevokeAccessKey
	case change != nil && (change.SetWeight != nil || change.Maintenance != nil ||
		len(change.Retire)+len(change.CancelRetirement)+len(change.Forget) > 0):
		return "the list of data nodes"
	case command.UpdateDestination != nil:
		return "event destination " + command.UpdateDestination.Name
	case change != nil && change.SetReplicaCount != nil:
		return "the replica count"
	case update != nil && *update != indexcmd.UpdateSettings{
		IndexFull: update.IndexFull, LastBackupAt: update.LastBackupAt, MovementVnodes: update.MovementVnodes,
		IsArchive: update.IsArchive,
	}:
		return "a cluster setting"
	}
	return ""
}

// checkAdminScope keeps an admin command that was delayed, and whose process has given up, from undoing a
// later one (invariant I6). A process that still waits sends the command again. A command that fails counts
// as a change too: "no such access key" tells the operator that the key is not valid.
func (t *Transaction) checkAdminScope(command *indexcmd.Command) error {
	scope := nameAdminScope(command)
	if scope == "" || t.Format < model.Format4 {
		return nil
	}
	if changed := t.findChangeAfter(rows.HashChange(0, scope), t.batch.knownIndex); changed != 0 {
		return model.Errorf(model.CodeConflict, "%s changed at log index %d, after the known index %d",
			scope, changed, t.batch.knownIndex)
	}
	t.recordBucketChange(scope)
	return nil
}
