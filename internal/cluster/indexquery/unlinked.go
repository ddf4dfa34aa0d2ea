package indexquery

import "photostore/internal/cluster/model"

// UnlinkedBlobsQuery walks the blobs that are in the index but in no version: first the staged
// ones, then those of parts, then those pending deletion. A blob moves only in that direction, so the walk
// misses none that stays unlinked.
type UnlinkedBlobsQuery struct {
	// Cursor is empty, or the Next of the previous page.
	Cursor []byte `cbor:"1,keyasint,omitempty"`
	// PendingOnly skips the staged blobs and those of parts, unless the member has release 0.5.0 or an earlier one.
	PendingOnly bool `cbor:"1211,keyasint,omitempty"`
	// CopyRecordsOnly walks the records of the shared copies instead, which no other walk has. It needs model.Format6.
	CopyRecordsOnly bool `cbor:"2470,keyasint,omitempty"`
}

// UnlinkedBlobPage answers an UnlinkedBlobsQuery. Next is empty on the last page.
type UnlinkedBlobPage struct {
	Blobs []model.BlobRef `cbor:"1,keyasint,omitempty"`
	Next  []byte          `cbor:"2,keyasint,omitempty"`
	// Uploads has the upload of each blob, or zero for one that is pending deletion. A member of
	// release 0.2.0 omits it.
	Uploads []model.UploadID `cbor:"55,keyasint,omitempty"`
	// PendingRows answers PendingOnly. It has the row of each blob in the queue of pending deletions.
	PendingRows []uint64 `cbor:"1212,keyasint,omitempty"`
	// CopyRows answers CopyRecordsOnly. It has the key of the row that names each blob.
	CopyRows [][]byte `cbor:"2470,keyasint,omitempty"`
}
