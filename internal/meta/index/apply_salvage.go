package index

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// adoptDisks makes a new, empty index continue the cluster that wrote the data disks, as if it had
// been restored from a backup without objects.
func (t *transaction) adoptDisks(adoption *indexcmd.Adoption) {
	t.Lineage = max(adoption.Lineage+1, model.Lineage(t.batch.time))
	// Collection passes only over generations below the floor, so the old ones must be in the past.
	t.Generation, t.DeletionFloor = adoption.Generation, adoption.Generation
	t.Settings.CollectionEnabled = false
}

// updateRecoverySettings applies the fields of command that need model.Format2 to settings. It
// refuses to start collection after a restore unless the command's sender has looked for the
// uploads that the restore took from the index.
func (t *transaction) updateRecoverySettings(command *indexcmd.UpdateSettings, settings *model.Settings) error {
	if t.Format < model.Format2 {
		return nil
	}
	if settings.CollectionEnabled && t.Settings.NeedsSalvage(t.Lineage) && command.SalvagedLineage != t.Lineage {
		return model.Errorf(model.CodeInvalidRequest,
			"the index was restored, and collection would delete the uploads that are newer "+
				"than the backup; run `photostore salvage`, and then `photostore collection on` of this release")
	}
	if settings.CollectionEnabled || t.Settings.CollectionEnabled {
		settings.SalvagedLineage = t.Lineage
	}
	settings.LastBackupAt = max(settings.LastBackupAt, command.LastBackupAt)
	return nil
}
