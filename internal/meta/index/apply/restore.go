package apply

import (
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// RestoreIDGap is skipped by a restore, so that it reuses no ID that was assigned after the backup.
	RestoreIDGap = 1 << 40
	// idsPerMillisecond exceeds the rate at which a cluster assigns IDs. A lineage is a time, so its
	// IDs start above those of every earlier lineage, even one that the backup does not know.
	idsPerMillisecond = 1 << 12
	// idPeriod is the number of IDs that correspond to 8.7 years.
	idPeriod = 1 << 50
	// maxRestorePointCount bounds the header.
	maxRestorePointCount = 8
)

// StartLineage turns a backup into the first state of a new lineage. now is in milliseconds since the
// Unix epoch.
func (t *Transaction) StartLineage(now int64, kind model.RestoreKind) {
	t.recordInterruptedRestore()
	keptCount := max(maxRestorePointCount-1, t.Settings.InterruptedRestoreCount)
	kept := t.RestorePoints[max(0, len(t.RestorePoints)-keptCount):]
	t.RestorePoints = append(slices.Clone(kept), indexquery.RestorePoint{
		Lineage: t.Lineage, Floor: t.GetFloor(), Generation: t.Generation, LastID: t.LastID,
		Time:         max(t.WallTime, t.LeaderTime),
		MutationTime: min(max(t.GatewayTime, t.ChangeTime), t.LeaderTime+maxClientClockLag.Milliseconds()),
	})
	t.addFormat4Fields(&t.RestorePoints[len(t.RestorePoints)-1])
	t.Lineage = max(t.GetBranch()+1, model.Lineage(now))
	t.Settings.CollectionEnabled, t.Settings.IsClosed, t.Settings.AdmittedAccessKey = false, true, ""
	t.Settings.RestoreKind = kind
	if kind != model.RestoreUnknown && t.Format >= model.Format2 {
		// A backup is recorded after its checkpoint, so it does not contain its own record.
		t.Settings.LastBackupAt = max(t.Settings.LastBackupAt, min(now, max(t.WallTime, t.LeaderTime)))
	}
	// A blob that has moved since the backup is unreadable until background work has copied it.
	t.Settings.BackgroundPaused = false
	// The flag describes the former group's disks. The leader sets it again if a disk is still full.
	t.Settings.IndexFull = false
	if t.PlacementMap != nil {
		if t.Format >= model.Format4 && t.Settings.InterruptedRestoreCount == 0 {
			t.storeMap(t.PlacementMap.MarkRemovedNodes(kind != model.RestoreUnknown))
		}
		t.storeMap(t.PlacementMap.RevokeAllConfirmations(t.Format))
	}
	t.discardRecoveryLog()
	t.recordRestoreLoss(now, func(*change.Queue) int64 { return t.Time })
	// The floor passes every blob of the backup, which IsFromBackup relies on.
	for range model.GenerationsPerGrace + 1 {
		t.startGeneration()
	}
	t.skipIDsOfOtherBranches(now)
	t.ConfigVersion++
}

func (t *Transaction) addFormat4Fields(point *indexquery.RestorePoint) {
	if t.Format < model.Format4 || t.PlacementMap == nil {
		return
	}
	point.PreviousFinishedAt, point.MaxNodeID = t.Settings.GetRestoreFinishedAt(), t.PlacementMap.GetMaxNodeID()
	t.Settings.MaxRestoredNodeID = point.MaxNodeID
	if t.IsRestoreUnfinished() {
		point.PreviousFinishedAt = max(point.Time, point.MutationTime) + 1
	}
}

// recordInterruptedRestore notes whether a new restore continues an unfinished one, whose uploads the index may
// still lack. It keeps the kind of the previous restore in either case.
func (t *Transaction) recordInterruptedRestore() {
	settings := &t.Settings
	if count := len(t.RestorePoints); count > 0 && t.Format >= model.Format4 {
		t.RestorePoints = slices.Clone(t.RestorePoints)
		t.RestorePoints[count-1].Kind = settings.RestoreKind
	}
	if t.Format < model.Format4 || !t.IsRestoreUnfinished() {
		settings.InterruptedRestoreCount, settings.WasOpenBetweenRestores = 0, false
		return
	}
	settings.InterruptedRestoreCount++
	if !settings.IsClosed || settings.AdmittedAccessKey != "" {
		settings.WasOpenBetweenRestores = true
	}
}

// recordResumptionTimes follows a change of the settings from previous.
func (t *Transaction) recordResumptionTimes(previous *model.Settings) {
	if t.Format < model.Format4 {
		return
	}
	if previous.IsRestoreInProgress(t.Lineage) && !t.Settings.IsRestoreInProgress(t.Lineage) {
		t.Settings.RestoreEndedAt = max(t.batch.time, t.VersionTime) + 1
	}
	if t.Settings.CollectionEnabled && !previous.CollectionEnabled {
		t.Settings.CollectionResumedAt = t.batch.time
	}
}

func (t *Transaction) skipIDsOfEarlierLineages() {
	t.LastID = max(t.LastID+RestoreIDGap, uint64(t.GetBranch())*idsPerMillisecond)
}

// skipIDsOfOtherBranches sets the first ID of a branch that begins at now, in milliseconds since the Unix epoch.
//
// That ID must depend on now, because another branch may have begun from the same state. It is now times
// idsPerMillisecond, which no branch with a right clock has reached. If the state's IDs are ahead of its time, or now
// is behind that, whole periods are added. The IDs then pass RestoreIDGap, and still differ modulo idPeriod.
func (t *Transaction) skipIDsOfOtherBranches(now int64) {
	stateTime := max(t.WallTime, t.LeaderTime)
	minID := t.LastID + RestoreIDGap
	if int64(t.LastID/idsPerMillisecond) < stateTime && stateTime < now {
		minID = t.LastID
	}
	t.LastID = uint64(max(now, 0)) * idsPerMillisecond
	for t.LastID < minID {
		t.LastID += idPeriod
	}
}

// checkRestoredBlobs refuses a write whose content is blobs of the backup, which may have been collected since.
// A data node confirms a partition only if it has every blob that the index lists there.
func (t *Transaction) checkRestoredBlobs(blobs []model.BlobRef) error {
	for _, blob := range blobs {
		if t.Format >= model.Format4 && t.IsFromBackup(blob.ID.GetGeneration()) &&
			t.PlacementMap.MeasureRedundancy(t.PlacementMap.LocateBlob(blob.ID)).CopyCount == 0 {
			return model.Errorf(model.CodeUnavailable, "blob %s precedes the restore of the index, and may no longer "+
				"exist; repeat the request after `photostore finish-restore`", blob.ID)
		}
	}
	return nil
}

// updateClosure applies the fields of command that open a restored cluster.
func (t *Transaction) updateClosure(command *indexcmd.UpdateSettings) {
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
func (t *Transaction) adoptDisks(adoption *indexcmd.Adoption, format model.Format) {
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
func (t *Transaction) updateRecoverySettings(command *indexcmd.UpdateSettings, settings *model.Settings) error {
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
	if command.LastBackupAt != 0 && t.Format >= model.Format4 {
		// A time in the future would hide the age of every later backup.
		// The members' time is read only about once a second, so a slightly later one is right.
		present := max(t.LeaderTime, t.WallTime, t.MinTimestamp)
		if settings.LastBackupAt > present+maxClientClockLag.Milliseconds() {
			settings.LastBackupAt = present
		}
		if command.IsArchive {
			settings.LastArchiveAt = min(command.LastBackupAt, settings.LastBackupAt)
		}
	}
	return nil
}
