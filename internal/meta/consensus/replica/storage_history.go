package replica

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// historyFileName is the file in a checkpoint that holds the terms of the log up to its position:
// a big-endian CRC-32 and a storedHistory. A checkpoint of release 0.1.0 lacks it.
const (
	historyFileName = "raft-history"
	historyVersion  = 1
)

type storedHistory struct {
	Version int           `cbor:"1,keyasint"`
	History model.History `cbor:"2,keyasint"`
}

// WriteHistory adds history to the checkpoint in directory.
func WriteHistory(fileSystem vfs.FS, directory string, history model.History) error {
	file, err := fileSystem.Create(fileSystem.PathJoin(directory, historyFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := codec.Marshal(storedHistory{Version: historyVersion, History: history})
	_, err = file.Write(append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)), content...))
	return errors.Join(err, file.Close())
}

// TakeHistory removes the history from the checkpoint in directory, whose last entry is applied, and
// returns it. Without a valid file, only applied is known.
func TakeHistory(fileSystem vfs.FS, directory string, applied model.EntryID) (model.History, error) {
	path := fileSystem.PathJoin(directory, historyFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return model.NewHistory(applied), nil
	} else if err != nil {
		return model.History{}, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close(), fileSystem.Remove(path)); err != nil {
		return model.History{}, err
	}
	var stored storedHistory
	isIntact := len(data) > crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:])
	isDecoded := isIntact && codec.Unmarshal(data[crc32.Size:], &stored) == nil && stored.Version == historyVersion
	if !isDecoded || stored.History.GetLastEntry() != applied {
		return model.NewHistory(applied), nil
	}
	return stored.History, nil
}
