package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/checkpoint"
)

// FindOldestFile returns the file under directory whose content was copied from the metadata nodes first,
// and when. directory may hold any number of backups and archives. The path is empty if it holds none.
// It follows symbolic links, and fails if one has no target, which may be on a volume that is not mounted.
func FindOldestFile(directory string) (oldestPath string, oldestTime time.Time, err error) {
	err = walkFiles(directory, map[string]bool{}, func(path string) error {
		if isRecordFile(filepath.Base(path)) {
			return nil
		}
		copiedAt, err := readCopyTime(path)
		if !copiedAt.IsZero() && (oldestPath == "" || copiedAt.Before(oldestTime)) {
			oldestPath, oldestTime = path, copiedAt
		}
		return err
	})
	return oldestPath, oldestTime, err
}

// FindLowestLogIndex is FindOldestFile by the position in the log, which no clock can falsify. A file that has no
// position and is dated in the future may be of any age, and counts with the index zero.
func FindLowestLogIndex(directory string) (lowestPath string, lowestIndex model.LogIndex, err error) {
	err = walkFiles(directory, map[string]bool{}, func(path string) error {
		index, hasIndex, err := readLogIndex(path)
		if hasIndex && (lowestPath == "" || index < lowestIndex) {
			lowestPath, lowestIndex = path, index
		}
		return err
	})
	return lowestPath, lowestIndex, err
}

func readLogIndex(path string) (_ model.LogIndex, hasIndex bool, _ error) {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return 0, false, err
	}
	if start, isSegment := parseNumberedName(info.Name(), segmentPrefix); isSegment {
		return model.LogIndex(start), true, nil
	}
	parent := filepath.Dir(path)
	if info.Name() == backupManifestName {
		manifest, err := readManifest(parent)
		return manifest.Index, err == nil, err
	}
	backupDirectory := filepath.Dir(parent)
	if parent != checkpoint.GetFilesDirectory(vfs.Default, backupDirectory) ||
		time.Until(info.ModTime()) <= model.MaxUnconfirmedClockStep {
		return 0, false, nil
	}
	_, err = os.Stat(filepath.Join(backupDirectory, backupManifestName))
	return 0, err != nil, nil
}

// HasArchive reports whether directory holds an archive, at any depth.
func HasArchive(directory string) (isFound bool, err error) {
	err = walkFiles(directory, map[string]bool{}, func(path string) error {
		isFound = isFound || filepath.Base(path) == chainRecordName
		return nil
	})
	return isFound, err
}

// walkFiles visits the files under directory. visitedRoots has resolved paths, and ends a cycle of symbolic links.
func walkFiles(directory string, visitedRoots map[string]bool, visit func(path string) error) error {
	root, err := filepath.EvalSymlinks(directory)
	if err != nil || visitedRoots[root] {
		return err
	}
	visitedRoots[root] = true
	visitEntry := func(path string, entry fs.DirEntry) error {
		if entry.Type() == fs.ModeSymlink {
			switch target, err := os.Stat(path); {
			case errors.Is(err, fs.ErrNotExist):
				return fmt.Errorf("the target of the symbolic link %s does not exist", path)
			case err != nil:
				return err
			case target.IsDir():
				return walkFiles(path, visitedRoots, visit)
			}
		}
		return visit(path)
	}
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = visitEntry(filepath.Join(directory, name), entry)
		}
		if errors.Is(err, fs.ErrNotExist) && name != "." {
			return nil // A running backup has removed the file.
		}
		return err
	})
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
		manifest, err := readManifest(filepath.Dir(path))
		return manifest.CreatedAt, err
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
