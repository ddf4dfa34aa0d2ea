package objects

import (
	"cmp"
	"context"
	"crypto/md5"
	"io"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// Payload is the body of an object or a part.
type Payload struct {
	// Reader is read until io.EOF before anything becomes visible. Its errors are returned unchanged.
	Reader io.Reader
	// Size is the exact length in bytes, or -1 if it is unknown.
	Size int64
	// MaxSize bounds a payload of unknown length. A longer one fails with model.CodeEntityTooLarge.
	MaxSize           int64
	ChecksumAlgorithm model.ChecksumAlgorithm
	// KnownMD5, unless nil, replaces the hashing. It must come from a manifest whose bytes Reader verifies.
	KnownMD5 *[md5.Size]byte
	// Verify, unless nil, is called after io.EOF and before the commit, possibly more than once. Unless the payload is
	// a part, that is also before the last blob is written. Its error is returned unchanged.
	Verify func(PayloadHashes) error
	// Authorize, unless nil, is called before each attempt to commit, once the last blob is stored, and after
	// a failure. It always has the same result. Its error is returned unchanged.
	Authorize func() error
}

// PutRequest describes a new version of a key.
type PutRequest struct {
	Requester    metaclient.Requester
	Bucket       *model.Bucket
	Key          string
	Attributes   model.Attributes
	Condition    indexcmd.Condition
	Source       indexcmd.SelfCopy
	StorageClass model.StorageClass
	Payload      Payload
	// Lock, IgnoresQuota and Rewind are those of the manifest and the command.
	Lock         model.ObjectLock
	IgnoresQuota bool
	Rewind       indexcmd.RewindID
	// Original, unless nil, is the version whose verified body is Payload. The new version keeps its entity tag,
	// checksum and parts.
	Original *model.Object
	// FirstVersion, unless zero, marks the version as a copy of the upload with that ID.
	FirstVersion model.VersionID
	// UndoTarget is model.VersionOrigin.UndoTarget of the source of a copy.
	UndoTarget int64
	// EventType is that of indexcmd.PutObject.
	EventType model.EventType
}

// buildCommand adds all that the request determines to summary, which describes the content.
func (r *PutRequest) buildCommand(summary model.Object) indexcmd.Command {
	summary.Key, summary.StorageClass, summary.FirstVersion = r.Key, r.StorageClass, r.FirstVersion
	summary.Lock, summary.Origin = r.Lock, model.VersionOrigin{IsKnown: r.UndoTarget != 0, UndoTarget: r.UndoTarget}
	return indexcmd.Command{IgnoresQuota: r.IgnoresQuota, Rewind: r.Rewind, PutObject: &indexcmd.PutObject{
		Bucket: r.Bucket.ID, Object: summary, Condition: r.Condition, Source: r.Source, EventType: r.EventType,
	}}
}

// PartRequest describes a part of a multipart upload.
type PartRequest struct {
	Requester metaclient.Requester
	Bucket    *model.Bucket
	Key       string
	Upload    model.UploadID
	Number    int
	Payload   Payload
	// UndoTarget is that of model.Part.
	UndoTarget int64
}

// Put stores and commits a version (promise P1), and returns its manifest. After any error other
// than model.CodeOutcomeUnknown, the key is unchanged.
func (s *Store) Put(ctx context.Context, request PutRequest) (*model.Object, error) {
	var object model.Object
	upload := transfer{
		store: s, requester: request.Requester, bucket: request.Bucket, key: request.Key, payload: request.Payload,
		sealer: sealer{attributes: request.Attributes, original: request.Original},
	}
	result, err := upload.storeAndCommit(ctx,
		func(hashes PayloadHashes, blobs []model.BlobRef, placement *indexcmd.PlacementProof) indexcmd.Command {
			summary := upload.sealer.buildSummary(hashes)
			if summary.Blobs, summary.Seals = blobs, upload.sealer.seals; request.Original != nil {
				summary.Parts = request.Original.Parts
			}
			command := request.buildCommand(summary)
			command.PutObject.Placement, command.PutObject.Upload = placement, upload.uploadID
			object = command.PutObject.Object
			return command
		})
	if err != nil {
		if request.Payload.Authorize != nil {
			err = cmp.Or(request.Payload.Authorize(), err) // A write can fail before the first call.
		}
		if upload.uploadID != 0 {
			err = upload.abandonInternalUpload(ctx, err)
		}
		return nil, err
	}
	object.Version, object.IsNullVersion, object.ModifiedAt = result.Version, result.IsNullVersion, result.ModifiedAt
	return &object, nil
}

// PutPart stores and commits a part, which replaces any earlier part with its number.
func (s *Store) PutPart(ctx context.Context, request PartRequest) (*model.Part, error) {
	if request.Upload == 0 {
		return nil, model.Errorf(model.CodeNoSuchUpload, "the upload ID is zero")
	}
	var part model.Part
	upload := transfer{
		store: s, requester: request.Requester, bucket: request.Bucket, key: request.Key, payload: request.Payload,
		sealer: sealer{common: seal.Descriptor{Upload: request.Upload, PartNumber: request.Number}},
	}
	// An internal upload of its own lets the blobs of an interrupted part leave before the multipart upload ends.
	isStagedApart, isPartSent := s.index.GetState().Format >= model.Format6, false
	if !isStagedApart {
		upload.uploadID = request.Upload
	}
	result, err := upload.storeAndCommit(ctx,
		func(hashes PayloadHashes, blobs []model.BlobRef, placement *indexcmd.PlacementProof) indexcmd.Command {
			part = model.Part{
				Number: request.Number, Size: hashes.Size, MD5: hashes.MD5, Checksum: hashes.Checksum,
				Blobs: blobs, Seals: upload.sealer.seals, UndoTarget: request.UndoTarget,
			}
			command := &indexcmd.PutPart{Upload: upload.getUploadRef(), Part: part, Placement: placement}
			if isPartSent = true; isStagedApart {
				command.Upload.ID, command.Staging = request.Upload, upload.uploadID
			}
			return indexcmd.Command{PutPart: command}
		})
	if err != nil && isStagedApart && upload.uploadID != 0 {
		// The answer to PutPart is about the multipart upload, and the earlier ones are about the internal one.
		if stagingErr := upload.abandonInternalUpload(ctx, err); !isPartSent {
			err = stagingErr
		}
	}
	if err != nil {
		return nil, err
	}
	part.ModifiedAt = result.ModifiedAt
	return &part, nil
}
