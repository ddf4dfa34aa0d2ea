package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackupSeriesRemovesOldBackupsOnlyAfterASuccess(t *testing.T) {
	parent := t.TempDir()
	writeBackup := func(day int, failure error) error {
		// Each of the two clocks is a month fast on one day.
		clockReadings := slices.Repeat([]time.Time{time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC)}, 2)
		if day <= len(clockReadings) {
			clockReadings[day-1] = clockReadings[day-1].AddDate(0, 1, 0)
		}
		_, err := writeBackupSeries(parent, 2, clockReadings,
			func(directory string) error {
				return errors.Join(os.Mkdir(directory, 0o700), failure)
			})
		return err
	}
	for _, name := range []string{"index-by-hand", "index-2030-01-01T120000.000Z.partial"} {
		require.NoError(t, os.Mkdir(filepath.Join(parent, name), 0o700))
	}
	for day := 1; day <= 3; day++ {
		require.NoError(t, writeBackup(day, nil))
	}
	require.Error(t, writeBackup(4, errors.New("the disk is full")))
	paths, err := filepath.Glob(filepath.Join(parent, "*"))
	require.NoError(t, err)
	for index := range paths {
		paths[index] = filepath.Base(paths[index])
	}
	require.Equal(t, []string{"index-2030-01-02T000000.000Z", "index-2030-01-03T000000.000Z", "index-by-hand"}, paths)
}
