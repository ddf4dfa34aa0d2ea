package rows

import (
	"encoding/binary"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Backdatable is a row of TableBackdatable.
type Backdatable struct {
	CreatedIndex model.LogIndex
	// OvertakenIndex, unless zero, is that of the change that the upload can precede. It needs model.Format4.
	OvertakenIndex model.LogIndex
}

// Encode returns the row's value.
func (b Backdatable) Encode() []byte {
	value := binary.AppendUvarint(nil, uint64(b.CreatedIndex))
	if b.OvertakenIndex == 0 {
		return value
	}
	return binary.AppendUvarint(value, uint64(b.OvertakenIndex))
}

// ReadBackdatable returns nil if there is no row with rowKey.
func (r *Reader) ReadBackdatable(rowKey []byte) *Backdatable {
	value := r.Get(rowKey)
	if value == nil {
		return nil
	}
	var overtakenIndex uint64
	createdIndex, rest := r.DecodeUvarint(value)
	if len(rest) > 0 {
		overtakenIndex, _ = r.DecodeUvarint(rest)
	}
	return &Backdatable{model.LogIndex(createdIndex), model.LogIndex(overtakenIndex)}
}

// DecodeUploadRef decodes a key of TableBackdatable.
func DecodeUploadRef(rowKey []byte) indexcmd.UploadRef {
	id := binary.BigEndian.Uint64(rowKey[len(rowKey)-8:])
	return indexcmd.UploadRef{Target: DecodeObjectKey(rowKey), ID: model.UploadID(id)}
}

// OvertakingEdits says that an internal upload can take effect just before the latest changes to the tags or the
// ACL of its key's current version.
type OvertakingEdits struct {
	_      struct{} `cbor:",toarray"`
	Upload indexcmd.UploadRef
	// CreatedIndex is that of the upload, and PrecedingIndex that of the key's last change before the edits.
	CreatedIndex, PrecedingIndex model.LogIndex
	SetsTags, SetsACL            bool
}

// AppendEditedUploads appends the uploads of OvertakingEdits whose key is selected. A query that shows the content
// of such a key returns them, and its client forbids their backdating before it answers.
func (h *Header) AppendEditedUploads(
	uploads []indexcmd.UploadRef, isSelected func(indexcmd.ObjectKey) bool,
) []indexcmd.UploadRef {
	for _, edits := range h.OvertakingEdits {
		if isSelected(edits.Upload.Target) {
			uploads = append(uploads, edits.Upload)
		}
	}
	return uploads
}
