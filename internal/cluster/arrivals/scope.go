package arrivals

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Scope is the hash of something that one request can change and another can undo. All clients of a
// cluster must compute the same hashes.
type Scope uint64

type scopeKind byte

const (
	kindKey scopeKind = iota + 1
	// kindPart is one part of an upload, and kindParts all of them.
	kindPart
	kindParts
	kindVersioning
	kindDocument
	// kindBucketContents is what DeleteBucket removes from a bucket without objects: settings and uploads.
	kindBucketContents
	kindBucketName
	kindSuspension
	// kindBucketDeletion has the bucket's name, because a delayed request can reach a new bucket with that name.
	kindBucketDeletion
)

// BucketAlias stands for the ID of a command's bucket in each of its scopes, unless it is NoAlias.
type BucketAlias uint64

// NoAlias gives each creation of a bucket its own scopes.
const NoAlias BucketAlias = 0

// ComputeBucketAlias returns the alias with which all creations of the bucket name have the same scopes.
func ComputeBucketAlias(name string) BucketAlias { return BucketAlias(xxhash.Sum64String(name)) }

func (a BucketAlias) replaceID(bucket model.BucketID) uint64 {
	return cmp.Or(uint64(a), uint64(bucket))
}

func computeScope(kind scopeKind, id, number uint64, name string) Scope {
	input := append(make([]byte, 0, 128), byte(kind))
	input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, id), number)
	return Scope(xxhash.Sum64(append(input, name...)))
}

// ComputeDeletionScope returns the scope of a bucket's deletion, which any request for that name can undo.
func ComputeDeletionScope(bucketName string) Scope {
	return computeScope(kindBucketDeletion, 0, 0, bucketName)
}

// AppendOverwrittenScopes appends the scopes in which command can undo a change. It appends none if it
// cannot name them all, and no claim is then granted.
func AppendOverwrittenScopes(scopes []Scope, command *indexcmd.Command, alias BucketAlias) []Scope {
	if key, hasKey := command.GetObjectKey(); hasKey {
		// A write that was meant to add a version destroys the null version once versioning is suspended.
		scopes = append(scopes, computeScope(kindSuspension, alias.replaceID(key.Bucket), 0, ""))
	}
	return appendTargetScopes(scopes, command, alias)
}

// appendTargetScopes appends the scopes that command both changes and can undo changes in.
func appendTargetScopes(scopes []Scope, command *indexcmd.Command, alias BucketAlias) []Scope {
	if key, hasKey := command.GetObjectKey(); hasKey {
		scopes = append(scopes, computeScope(kindKey, alias.replaceID(key.Bucket), 0, key.Key))
	}
	switch {
	case command.PutPart != nil:
		part := command.PutPart
		scopes = append(scopes, computeScope(kindPart, uint64(part.Upload.ID), uint64(part.Part.Number), ""))
	case command.CompleteUpload != nil:
		scopes = append(scopes, computePartsScope(command.CompleteUpload.Upload))
	case command.AbortUpload != nil:
		scopes = append(scopes, computePartsScope(*command.AbortUpload))
	case command.UpdateBucket != nil:
		scopes = appendSettingScopes(scopes, command.UpdateBucket, alias)
	case command.CreateBucket != nil:
		scopes = append(scopes, computeScope(kindBucketName, 0, 0, command.CreateBucket.Name))
	case command.DeleteBucket != nil && command.DeletedBucketName != "":
		scopes = append(scopes, computeScope(kindBucketName, 0, 0, command.DeletedBucketName),
			computeContentsScope(*command.DeleteBucket, alias))
	}
	return scopes
}

// AppendChangedScopes appends the scopes in which another command can undo command.
func AppendChangedScopes(scopes []Scope, command *indexcmd.Command, alias BucketAlias) []Scope {
	switch {
	case command.PutPart != nil:
		upload := command.PutPart.Upload
		scopes = append(scopes, computePartsScope(upload), computeContentsScope(upload.Target.Bucket, alias))
	case command.CreateUpload != nil && !command.CreateUpload.Upload.IsInternal:
		scopes = append(scopes, computeContentsScope(command.CreateUpload.Bucket, alias))
	case command.DeleteBucket != nil && command.DeletedBucketName != "":
		scopes = append(scopes, ComputeDeletionScope(command.DeletedBucketName))
	case command.UpdateBucket != nil:
		scopes = append(scopes, computeContentsScope(command.UpdateBucket.Bucket, alias))
		if command.UpdateBucket.Versioning == model.VersioningSuspended {
			scopes = append(scopes, computeScope(kindSuspension, alias.replaceID(command.UpdateBucket.Bucket), 0, ""))
		}
	}
	return appendTargetScopes(scopes, command, alias)
}

func appendSettingScopes(scopes []Scope, update *indexcmd.UpdateBucket, alias BucketAlias) []Scope {
	bucket := alias.replaceID(update.Bucket)
	if update.Versioning != model.VersioningOff {
		scopes = append(scopes, computeScope(kindVersioning, bucket, 0, ""))
	}
	if update.SetLifecycle {
		scopes = append(scopes, computeScope(kindDocument, bucket, 0, string(model.DocumentLifecycle)))
	}
	if update.Inventory != nil {
		scopes = append(scopes, computeScope(kindDocument, bucket, 0, "inventory "+update.Inventory.ID))
	}
	if update.Lock != nil {
		scopes = append(scopes, computeScope(kindDocument, bucket, 0, "object-lock"))
	}
	if update.QuotaBytes != nil || update.QuotaObjects != nil {
		scopes = append(scopes, computeScope(kindDocument, bucket, 0, "quota"))
	}
	if update.DocumentKind != "" {
		scopes = append(scopes, computeScope(kindDocument, bucket, 0, string(update.DocumentKind)))
	}
	return scopes
}

func computePartsScope(upload indexcmd.UploadRef) Scope {
	return computeScope(kindParts, uint64(upload.ID), 0, "")
}

func computeContentsScope(bucket model.BucketID, alias BucketAlias) Scope {
	return computeScope(kindBucketContents, alias.replaceID(bucket), 0, "")
}
