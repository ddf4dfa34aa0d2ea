package changelog

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// ChangedKey is a key that a command names.
type ChangedKey struct {
	indexcmd.ObjectKey
	// IsPlainDelete means that the command cannot have given the key a current object.
	IsPlainDelete bool
	// BatchTime is the batch's stamp, or its Time if it has none. No timestamp that the command assigns is earlier.
	BatchTime int64
	// ChangesACL means that the command sets the ACL of an existing version.
	ChangesACL bool
	// MayHideVersion means that the command sets the tags or the ACL of a version, or destroys one by its ID or
	// by a lifecycle rule.
	MayHideVersion bool
}

// ListChangedKeys returns the keys whose versions entries may have changed, in log order. A key can occur
// several times, and also for a command that the index has rejected.
func ListChangedKeys(entries []model.LogEntry) (keys []ChangedKey) {
	for _, entry := range entries {
		var batch indexcmd.Batch
		// The index refuses a proposal that is no batch.
		if len(entry.Proposal) == 0 || codec.Unmarshal(entry.Proposal, &batch) != nil {
			continue
		}
		if batch.Stamp.HasTime() {
			batch.Time = batch.Stamp.Time
		}
		for index := range batch.Commands {
			command := &batch.Commands[index]
			if update := command.UpdateObject; update != nil && !update.SetTags && update.IsPublic == nil {
				continue // No reader of the log follows Object Lock.
			}
			if key, hasKey := command.GetObjectKey(); hasKey {
				isPlainDelete := command.DeleteObject != nil && command.DeleteObject.Version == model.LatestVersion
				changesACL := command.UpdateObject != nil && command.UpdateObject.IsPublic != nil
				mayHideVersion := command.UpdateObject != nil || (command.DeleteObject != nil && !isPlainDelete)
				keys = append(keys, ChangedKey{key, isPlainDelete, batch.Time, changesACL, mayHideVersion})
			} else if command.Maintenance != nil && command.Maintenance.ExpireVersion != nil {
				keys = append(keys, ChangedKey{
					ObjectKey: command.Maintenance.ExpireVersion.Target, BatchTime: batch.Time, MayHideVersion: true,
				})
			}
		}
	}
	return keys
}
