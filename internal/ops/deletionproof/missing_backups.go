package deletionproof

import (
	"fmt"
	"time"
)

// maxArchiveReportAge is the age of its last report up to which an archive counts as running. It reports every minute.
const maxArchiveReportAge = 3 * time.Minute

// findMissingBackups names what the given directories lack. An unmounted volume, or the archive's path on another
// host, looks like an empty directory. archiveAge is the time since an archive last reported its progress.
func (o *Options) findMissingBackups(archiveAge time.Duration) (holders []Holder, _ error) {
	hasArchive := false
	for _, directory := range o.BackupDirectories {
		path, _, err := o.FindOldestBackupFile(directory)
		if err == nil && !hasArchive {
			hasArchive, err = o.HasArchive(directory)
		}
		if err != nil {
			return nil, fmt.Errorf("read the backups in %s: %w", directory, err)
		} else if path == "" {
			holders = append(holders, Holder{KindBackup, directory, "it holds no backup; check the host and the " +
				"mount, and leave the directory out if its backups are removed, or give --no-backups if none is left"})
		}
	}
	if len(holders) == 0 && len(o.BackupDirectories) > 0 && !hasArchive && archiveAge < maxArchiveReportAge {
		holders = append(holders, Holder{Kind: KindBackup, Reason: fmt.Sprintf("`backup --follow` has run within the "+
			"last %v, but no directory of --backups holds its archive", maxArchiveReportAge)})
	}
	return holders, nil
}
