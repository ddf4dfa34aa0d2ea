package controller

import (
	"fmt"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

// maxBackupAge allows for single backups that are six hours apart, as the alert PhotostoreBackupTooOld does.
const maxBackupAge = 14 * time.Hour

func describeBackup(now time.Time, settings model.Settings) *statusapi.Backup {
	if settings.LastBackupAt == 0 {
		return &statusapi.Backup{}
	}
	age := max(0, now.Sub(time.UnixMilli(settings.LastBackupAt)))
	return &statusapi.Backup{Exists: true, AgeSeconds: int64(age.Seconds())}
}

func adviseOnBackup(status *statusapi.Status) []statusapi.Advice {
	hasBlobs := slices.ContainsFunc(status.DataNodes,
		func(node statusapi.DataNodeStatus) bool { return node.BlobCount > 0 })
	if status.Backup == nil || !hasBlobs {
		return nil
	}
	advice := statusapi.Advice{Command: "photostore backup --help"}
	switch age := time.Duration(status.Backup.AgeSeconds) * time.Second; {
	case !status.Backup.Exists && !status.IsRecoverable:
		advice.Problem, advice.Remedy = "no backup of the index exists", "set up backups"
	case age > maxBackupAge:
		advice.Problem = fmt.Sprintf("the newest backup of the index is %.0f hours old", age.Hours())
		advice.Remedy = "read the log of the backup job, and start it again"
	default:
		return nil
	}
	return []statusapi.Advice{advice}
}
