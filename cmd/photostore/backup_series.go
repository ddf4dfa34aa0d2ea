package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
)

const (
	// backupNameLayout is a time layout, so that the names of a series sort by age.
	backupNameLayout = "index-2006-01-02T150405.000Z"
	// partialSuffix marks a backup that is being written, or whose process was killed.
	partialSuffix = ".partial"
)

// writeBackupSeries adds a backup to the series in parentDirectory, and returns its directory. Only
// once it is durable are the backups beyond the newest keepCount removed. Other files stay.
func writeBackupSeries(
	parentDirectory string, keepCount int, clockReadings []time.Time, write func(directory string) error,
) (string, error) {
	// A name in the future would never be removed.
	name := slices.MinFunc(clockReadings, time.Time.Compare).UTC().Format(backupNameLayout)
	directory := filepath.Join(parentDirectory, name)
	if err := write(directory + partialSuffix); err != nil {
		return "", errors.Join(err, os.RemoveAll(directory+partialSuffix))
	}
	if err := os.Rename(directory+partialSuffix, directory); err != nil {
		return "", err
	}
	if err := fsync.SyncDirectory(vfs.Default, parentDirectory); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(parentDirectory)
	keptCount := 1
	for _, entry := range slices.Backward(entries) {
		completeName, isPartial := strings.CutSuffix(entry.Name(), partialSuffix)
		_, parseErr := time.Parse(backupNameLayout, completeName)
		switch {
		case parseErr != nil, completeName >= name:
		case !isPartial && keptCount < keepCount:
			keptCount++
		default:
			err = errors.Join(err, os.RemoveAll(filepath.Join(parentDirectory, entry.Name())))
		}
	}
	return directory, err
}
