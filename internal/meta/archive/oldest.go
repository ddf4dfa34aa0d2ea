package archive

import (
	"bufio"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// FindOldestFile returns the file under directory whose content was copied from the metadata nodes first,
// and when. directory may hold any number of backups and archives. The path is empty if it holds none.
func FindOldestFile(directory string) (oldestPath string, oldestTime time.Time, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		path, copiedAt := filepath.Join(directory, name), time.Time{}
		if err == nil && !entry.IsDir() && !isRecordFile(entry.Name()) {
			copiedAt, err = readCopyTime(path)
		}
		if !copiedAt.IsZero() && (oldestPath == "" || copiedAt.Before(oldestTime)) {
			oldestPath, oldestTime = path, copiedAt
		}
		if errors.Is(err, fs.ErrNotExist) && name != "." {
			return nil // A running backup has removed the file.
		}
		return err
	})
	return oldestPath, oldestTime, err
}

// isRecordFile includes the temporary files that a crash leaves. They hold nothing of the index, and are kept
// for as long as their chain.
func isRecordFile(name string) bool {
	name = strings.TrimRight(strings.TrimPrefix(name, "."), "0123456789")
	return name == archiveRecordName || name == chainRecordName
}

// readCopyTime returns the zero time for an empty file. A manifest and a segment store their times, which
// survive a copy. The modification time covers unfinished backups and damaged segments.
func readCopyTime(path string) (time.Time, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil || info.Size() == 0:
		return time.Time{}, err
	case info.Name() == backupManifestName:
		return readCreationTime(filepath.Dir(path))
	case strings.HasPrefix(info.Name(), segmentPrefix):
		file, err := os.Open(path)
		if err != nil {
			return time.Time{}, err
		}
		defer file.Close()
		if first, err := readFrame(bufio.NewReader(file)); err == nil {
			return time.UnixMilli(first.ReceivedAt), nil
		}
	}
	return info.ModTime(), nil
}
