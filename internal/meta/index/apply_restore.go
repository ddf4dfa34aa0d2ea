package index

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// restoreIDGap is skipped by a restore, so that it reuses no ID that was assigned after the backup.
	restoreIDGap = 1 << 40
	// idsPerMillisecond exceeds the rate at which a cluster assigns IDs. A lineage is a time, so its
	// IDs start above those of every earlier lineage, even one that the backup does not know.
	idsPerMillisecond = 1 << 12
	// maxRestorePointCount bounds the header. Without an old point, salvage only copies more.
	maxRestorePointCount = 8
)

var errClosedToClients = model.Errorf(model.CodeUnavailable,
	"the index was restored, and the cluster is closed to clients until an operator runs `photostore open`")

// startLineage turns a backup into the first state of a new lineage. now is in milliseconds since the
// Unix epoch.
func (t *transaction) startLineage(now int64) {
	kept := t.RestorePoints[max(0, len(t.RestorePoints)+1-maxRestorePointCount):]
	t.RestorePoints = append(slices.Clone(kept), indexquery.RestorePoint{
		Lineage: t.Lineage, Floor: t.getFloor(), Generation: t.Generation, LastID: t.LastID,
		Time: max(t.WallTime, t.LeaderTime),
	})
	t.Lineage = max(t.Lineage+1, model.Lineage(now))
	t.Settings.CollectionEnabled, t.Settings.IsClosed, t.Settings.AdmittedAccessKey = false, true, ""
	if t.placementMap != nil {
		t.storeMap(t.placementMap.RevokeAllConfirmations(t.Format))
	}
	// The floor passes every blob of the backup, which isFromBackup relies on.
	for range model.GenerationsPerGrace + 1 {
		t.startGeneration()
	}
	t.skipIDsOfEarlierLineages()
	t.ConfigVersion++
}

func (t *transaction) skipIDsOfEarlierLineages() {
	t.LastID = max(t.LastID+restoreIDGap, uint64(t.Lineage)*idsPerMillisecond)
}

// isFromBackup reports whether generation precedes a restore that is not finished.
//
// A blob of such a generation leaves the index without a grace period. If it was collected after the
// backup, it would keep its partition unconfirmed for that long. Otherwise downloads in progress can
// still read it, because collection is off.
func (s *state) isFromBackup(generation model.Generation) bool {
	return s.isRestoreUnfinished() && len(s.RestorePoints) > 0 &&
		generation <= s.RestorePoints[len(s.RestorePoints)-1].Generation
}

func (s *state) isRestoreUnfinished() bool {
	return s.Format >= model.Format3 && s.Settings.NeedsSalvage(s.Lineage)
}

// checkOpen refuses a gateway's lookup in a closed cluster. A gateway caches no access key or bucket
// of a closed cluster, so it asks for them in every request.
func (s *state) checkOpen(query *indexquery.Query) error {
	settings := &s.Settings
	if !settings.IsClosed || query.IgnoresClosure || !query.Resolve.IncludeConfig ||
		(settings.AdmittedAccessKey != "" && query.Resolve.AccessKeyID == settings.AdmittedAccessKey) {
		return nil
	}
	return errClosedToClients
}

// updateClosure applies the fields of command that open a restored cluster.
func (t *transaction) updateClosure(command *indexcmd.UpdateSettings) {
	if !t.Settings.IsClosed {
		return
	}
	// A gateway of an older release would cache the admitted key's buckets, and serve them to anyone.
	if t.Format >= model.Format3 {
		assignIfSet(&t.Settings.AdmittedAccessKey, command.AdmittedAccessKey)
	}
	if command.Open {
		t.Settings.IsClosed, t.Settings.AdmittedAccessKey = false, ""
	}
	t.ConfigVersion++
}

// adoptDisks makes a new, empty index continue the cluster that wrote the data disks, as if it had
// been restored from a backup without objects.
func (t *transaction) adoptDisks(adoption *indexcmd.Adoption, format model.Format) {
	t.Lineage = max(adoption.Lineage+1, model.Lineage(t.batch.time))
	// Collection passes only over generations below the floor, so the old ones must be in the past.
	t.Generation, t.DeletionFloor = adoption.Generation, adoption.Generation
	t.Settings.CollectionEnabled = false
	if format >= model.Format3 {
		t.skipIDsOfEarlierLineages()
	}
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
