package model

import (
	"errors"
	"fmt"
)

// Code classifies an error by what the caller does next. Codes travel between nodes and are
// stored with session results, so their values never change.
type Code string

// Codes for the state of the cluster.
const (
	// CodeInternal marks an error that has no other class.
	CodeInternal Code = "Internal"
	// CodeUnavailable means that the request had no effect and can be retried.
	CodeUnavailable Code = "Unavailable"
	// CodeOverloaded means that a bounded queue was full. The request had no effect.
	CodeOverloaded Code = "Overloaded"
	// CodeOutcomeUnknown means that the request may have taken effect, or still may.
	CodeOutcomeUnknown Code = "OutcomeUnknown"
	// CodeConfigChanged means that a gateway has discarded an attempt before its commit, and serves the request again.
	CodeConfigChanged Code = "ConfigChanged"
	// CodeNotLeader means that the request had no effect and belongs to the Raft leader.
	CodeNotLeader Code = "NotLeader"
	// CodeWrongCluster means that the peer has another cluster ID, lineage or disk ID.
	CodeWrongCluster Code = "WrongCluster"
	// CodeDiskFull means that a disk takes no new data.
	CodeDiskFull Code = "DiskFull"
	// CodeStalePlacement rejects a blob whose owners, incarnations or generation are out of date
	// (invariants I1 and I4). The gateway refreshes its map and writes the blob under a new ID.
	CodeStalePlacement Code = "StalePlacement"
	// CodeConflict rejects a mutation whose key or bucket changed after the index that the
	// gateway knew (invariant I6). The gateway checks its client and proposes again.
	CodeConflict Code = "Conflict"
	// CodeBatchFull means that a command was skipped because the earlier ones of its batch took too
	// much work. The metadata client proposes it again.
	CodeBatchFull Code = "BatchFull"
	// CodeBlobMissing means that a data node does not hold the blob.
	CodeBlobMissing Code = "BlobMissing"
	// CodeBlobCorrupt means that a blob's bytes do not match their checksum.
	CodeBlobCorrupt Code = "BlobCorrupt"
	// CodeNotFound means that the node, member or access key does not exist.
	CodeNotFound Code = "NotFound"
)

// Codes for a client's request. Each value is the S3 error code.
const (
	CodeInvalidArgument    Code = "InvalidArgument"
	CodeInvalidRequest     Code = "InvalidRequest"
	CodeNoSuchBucket       Code = "NoSuchBucket"
	CodeNoSuchKey          Code = "NoSuchKey"
	CodeNoSuchVersion      Code = "NoSuchVersion"
	CodeNoSuchUpload       Code = "NoSuchUpload"
	CodeBucketExists       Code = "BucketAlreadyExists"
	CodeBucketNotEmpty     Code = "BucketNotEmpty"
	CodeTooManyBuckets     Code = "TooManyBuckets"
	CodePreconditionFailed Code = "PreconditionFailed"
	CodeMethodNotAllowed   Code = "MethodNotAllowed"
	CodeInvalidPart        Code = "InvalidPart"
	CodeIncompleteBody     Code = "IncompleteBody"
	CodeEntityTooLarge     Code = "EntityTooLarge"

	CodeAccessDenied              Code = "AccessDenied"
	CodeACLNotSupported           Code = "AccessControlListNotSupported"
	CodeACLConflictsWithOwnership Code = "InvalidBucketAclWithObjectOwnership"
	CodeInvalidBucketState        Code = "InvalidBucketState"
	CodeNoSuchConfiguration       Code = "NoSuchConfiguration"
	CodeTooManyConfigurations     Code = "TooManyConfigurations"
	CodeQuotaExceeded             Code = "QuotaExceeded"
)

// CodeObjectLocked is a refusal by Object Lock. An S3 client receives it as CodeAccessDenied.
const CodeObjectLocked Code = "ObjectLocked"

// Error is a classified error that can cross a process boundary.
type Error struct {
	Code    Code   `cbor:"1,keyasint"`
	Message string `cbor:"2,keyasint,omitempty"`
	// cause stays in the process that created the error.
	cause error
}

// Errorf returns an error of the given class. As with fmt.Errorf, one %w names its cause, whose own
// class CodeOf ignores.
func Errorf(code Code, format string, arguments ...any) *Error {
	formatted := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: formatted.Error(), cause: errors.Unwrap(formatted)}
}

// Unwrap returns the cause, or nil.
func (e *Error) Unwrap() error { return e.cause }

func (e *Error) Error() string { return e.Message }

// CodeOf returns the class of err: empty for nil, and CodeInternal for an unclassified error.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified.Code
	}
	return CodeInternal
}

// IsTransient reports whether the request that failed with err may succeed if it is repeated.
func IsTransient(err error) bool {
	code := CodeOf(err)
	return code == CodeUnavailable || code == CodeOverloaded || code == CodeOutcomeUnknown
}

// ClassifyError returns err, which may be nil, in the form that crosses a process boundary: its
// class and its whole message.
func ClassifyError(err error) *Error {
	if err == nil {
		return nil
	}
	return &Error{Code: CodeOf(err), Message: err.Error()}
}

// NewBucketNotEmptyError returns the refusal to delete a bucket that has versions.
func NewBucketNotEmptyError(bucketName string) error {
	return Errorf(CodeBucketNotEmpty, "bucket %q still has objects, versions or delete markers", bucketName)
}
