package flashcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"photostore/internal/base/buffer"
	"photostore/internal/base/nodedir"
	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache/policy"
)

const (
	lockFileName     = "flash.lock"
	regionNameFormat = "region-%08x"
	dataSuffix       = ".blobs"
	indexSuffix      = ".index"
)

// directory performs the cache's I/O. It opens a file for each operation, which costs microseconds and lets
// a reader finish on a region that is being evicted. It touches no file with a name other than its own.
type directory struct {
	path     string
	disk     model.DiskID
	openFile func(path string, flags int, mode fs.FileMode) (*os.File, error)
}

func (d directory) getRegionPath(region policy.RegionID, suffix string) string {
	return filepath.Join(d.path, fmt.Sprintf(regionNameFormat, region)+suffix)
}

func (d directory) useFile(path string, flags int, use func(*os.File) error) error {
	file, err := d.openFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// acquireLock creates the directory if it is missing. Closing the file releases the lock.
func (d directory) acquireLock() (*os.File, error) {
	if err := nodedir.CheckMounted(d.path); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	lock, err := d.openFile(filepath.Join(d.path, lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(
			fmt.Errorf("lock %s: %w; each data node needs its own flash directory", d.path, err), lock.Close())
	}
	return lock, nil
}

// checkLock returns an error if the directory was removed, replaced or mounted over.
func (d directory) checkLock(lock *os.File) error {
	locked, lockedErr := lock.Stat()
	current, currentErr := os.Stat(lock.Name())
	if err := errors.Join(lockedErr, currentErr); err != nil || os.SameFile(locked, current) {
		return err
	}
	return fmt.Errorf("%s was replaced by another directory", d.path)
}

// listRegions returns the regions that have either file, in ascending order.
func (d directory) listRegions() ([]policy.RegionID, error) {
	entries, err := os.ReadDir(d.path)
	var regions []policy.RegionID
	for _, entry := range entries {
		var region policy.RegionID
		if _, err := fmt.Sscanf(entry.Name(), regionNameFormat, &region); err == nil {
			regions = append(regions, region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions), err
}

// recoverRegion returns the blobs of a region, and cuts off all bytes that no valid entry describes.
func (d directory) recoverRegion(region policy.RegionID) ([]model.BlobRef, error) {
	dataPath, indexPath := d.getRegionPath(region, dataSuffix), d.getRegionPath(region, indexSuffix)
	content, indexErr := os.ReadFile(indexPath)
	info, dataErr := os.Stat(dataPath)
	var refs []model.BlobRef
	if indexErr == nil && dataErr == nil {
		refs = decodeIndex(d.disk, content, info.Size())
	}
	var dataBytes uint32
	for _, ref := range refs {
		dataBytes += computeRecordLength(ref)
	}
	return refs, d.truncateRegion(policy.Record{Region: region, Slot: uint32(len(refs)), Offset: dataBytes})
}

// truncateRegion removes first and all later records of its region.
func (d directory) truncateRegion(first policy.Record) error {
	if first.Slot == 0 {
		return d.removeRegion(first.Region)
	}
	return errors.Join(os.Truncate(d.getRegionPath(first.Region, dataSuffix), int64(first.Offset)),
		os.Truncate(d.getRegionPath(first.Region, indexSuffix), int64(first.Slot)*int64(indexEntrySize)))
}

func (d directory) removeRegion(region policy.RegionID) error {
	for _, suffix := range []string{dataSuffix, indexSuffix} {
		if err := os.Remove(d.getRegionPath(region, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// writeRecord does not sync, so the kernel joins the records of a region into long writes.
func (d directory) writeRecord(record policy.Record, ref model.BlobRef, data []byte) error {
	flags := os.O_WRONLY
	if record.Slot == 0 {
		flags |= os.O_CREATE | os.O_EXCL
	}
	err := d.useFile(d.getRegionPath(record.Region, dataSuffix), flags, func(file *os.File) error {
		_, err := file.WriteAt(data, int64(record.Offset))
		if err == nil {
			_, err = file.WriteAt(encodeChecksums(ref, 0, data), int64(record.Offset+ref.Size))
		}
		return err
	})
	if err != nil {
		return err
	}
	return d.writeIndexEntry(record, ref, flags)
}

func (d directory) writeIndexEntry(record policy.Record, ref model.BlobRef, flags int) error {
	return d.useFile(d.getRegionPath(record.Region, indexSuffix), flags, func(file *os.File) error {
		_, err := file.WriteAt(encodeIndexEntry(d.disk, ref), int64(record.Slot)*int64(indexEntrySize))
		return err
	})
}

func (d directory) readRecord(
	record policy.Record, ref model.BlobRef, offset, length uint32,
) (data *buffer.Buffer, err error) {
	err = d.useFile(d.getRegionPath(record.Region, dataSuffix), os.O_RDONLY, func(file *os.File) error {
		data, err = readRange(file, record.Offset, ref, offset, length)
		return err
	})
	return data, err
}

// eraseRecords durably replaces records of one region with holes, or with zeros where there are none.
// It then marks their index entries, so that a start does not serve them.
func (d directory) eraseRecords(records []policy.Record) error {
	err := d.useFile(d.getRegionPath(records[0].Region, dataSuffix), os.O_WRONLY, func(file *os.File) error {
		for _, record := range records {
			err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE,
				int64(record.Offset), int64(record.Length))
			if err != nil {
				_, err = file.WriteAt(make([]byte, record.Length), int64(record.Offset))
			}
			if err != nil {
				return err
			}
		}
		return file.Sync()
	})
	for index := 0; index < len(records) && err == nil; index++ {
		// Each full block takes blockSize+checksumSize bytes of the record.
		length := records[index].Length
		size := length - checksumSize*((length+blockSize+checksumSize-1)/(blockSize+checksumSize))
		err = d.writeIndexEntry(records[index], model.BlobRef{ID: erasedID, Size: size}, os.O_WRONLY)
	}
	return err
}

// syncRemovals makes the removal of regions durable.
func (d directory) syncRemovals() error { return d.useFile(d.path, os.O_RDONLY, (*os.File).Sync) }

// EraseDirectory removes the regions of a cache that is no longer used. It leaves the directory of a running
// cache alone, since that cache removes the regions of other disks itself.
func EraseDirectory(path string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nodedir.CheckMounted(path)
	}
	d := directory{path: path, openFile: os.OpenFile}
	lock, err := d.acquireLock()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	regions, err := d.listRegions()
	for index := 0; index < len(regions) && err == nil; index++ {
		err = d.removeRegion(regions[index])
	}
	return errors.Join(err, d.syncRemovals())
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
