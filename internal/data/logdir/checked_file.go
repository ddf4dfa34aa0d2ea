package logdir

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// checkedFile is the content of a file that holds one CBOR value.
type checkedFile struct {
	_       struct{} `cbor:",toarray"`
	CRC     uint32
	Encoded []byte
}

func readCheckedFile(fileSystem vfs.FS, path string, value any) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	var stored checkedFile
	if err := errors.Join(err, codec.Unmarshal(content, &stored)); err != nil {
		return err
	} else if model.ComputeCRC(stored.Encoded) != stored.CRC {
		return errors.New("the file fails its checksum")
	}
	return codec.Unmarshal(stored.Encoded, value)
}

func writeCheckedFile(fileSystem vfs.FS, path string, value any) error {
	encoded := codec.Marshal(value)
	return replaceFile(fileSystem, path, codec.Marshal(checkedFile{CRC: model.ComputeCRC(encoded), Encoded: encoded}))
}
