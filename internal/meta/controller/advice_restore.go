package controller

import (
	"slices"

	"photostore/internal/cluster/statusapi"
)

const finishRestoreCommand = "photostore finish-restore"

// adviseOnRestore names a gap in the recovery log, and the remaining steps of a restore that has accepted a loss.
func adviseOnRestore(status *statusapi.Status) (all []statusapi.Advice) {
	if status.HasRecoveryGap {
		all = append(all, statusapi.Advice{
			Problem: "the recovery log has a gap, so the loss of the metadata disks would lose changes",
			Remedy:  "make sure that data nodes can store blobs, and wait for the next checkpoint",
		})
	} else if status.LacksLogCopies {
		all = append(all, statusapi.Advice{
			Problem: "the newest entries of the recovery log have too few copies",
			Remedy:  "make sure that data nodes can store blobs, and wait for the next segment",
		})
	}
	var unsearchedNames []string
	for _, node := range status.DataNodes {
		if node.NeedsSalvage && !hasFailed(node) {
			unsearchedNames = append(unsearchedNames, node.Name)
		}
	}
	slices.Sort(unsearchedNames)
	if status.Settings.NeedsSalvage {
		all = append(all, statusapi.Advice{
			Problem: "the index was restored and may lack uploads, so garbage collection is off",
			Remedy:  "start every data node, then finish the restore", Command: finishRestoreCommand,
		})
	} else if len(unsearchedNames) > 0 {
		all = append(all, statusapi.Advice{
			Problem: formatNames(unsearchedNames) + ": missed the salvage after a restore, and deletes nothing",
			Remedy:  "salvage its uploads", Command: finishRestoreCommand,
		})
	}
	if status.Settings.IsClosed {
		all = append(all, statusapi.Advice{
			Problem: "the restored cluster is closed to clients",
			Remedy:  "repeat the security changes that are newer than the backup, then open it",
			Command: "photostore open",
		})
	}
	return all
}
