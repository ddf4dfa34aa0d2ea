// Package apierror lists the S3 error codes that the protocol layer raises, and maps every error
// class to the code and HTTP status that a client receives.
package apierror

import (
	"context"
	"errors"
	"net/http"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/sigv4"
)

// The S3 error codes that package model does not define.
const (
	AccessDenied   = sigv4.CodeAccessDenied
	NotImplemented = sigv4.CodeNotImplemented

	AccessForbidden               model.Code = "AccessForbidden"
	BadDigest                     model.Code = "BadDigest"
	BucketAlreadyOwnedByYou       model.Code = "BucketAlreadyOwnedByYou"
	EntityTooSmall                model.Code = "EntityTooSmall"
	InvalidAccessKeyID            model.Code = "InvalidAccessKeyId"
	InvalidBucketName             model.Code = "InvalidBucketName"
	InvalidDigest                 model.Code = "InvalidDigest"
	InvalidPartOrder              model.Code = "InvalidPartOrder"
	InvalidPolicyDocument         model.Code = "InvalidPolicyDocument"
	InvalidRange                  model.Code = "InvalidRange"
	InvalidRetentionPeriod        model.Code = "InvalidRetentionPeriod"
	InvalidTag                    model.Code = "InvalidTag"
	InvalidURI                    model.Code = "InvalidURI"
	KeyTooLong                    model.Code = "KeyTooLongError"
	MalformedPolicy               model.Code = "MalformedPolicy"
	MalformedPOSTRequest          model.Code = "MalformedPOSTRequest"
	MalformedXML                  model.Code = "MalformedXML"
	MaxMessageLengthExceeded      model.Code = "MaxMessageLengthExceeded"
	MaxPostPreDataLengthExceeded  model.Code = "MaxPostPreDataLengthExceededError"
	MetadataTooLarge              model.Code = "MetadataTooLarge"
	MissingContentLength          model.Code = "MissingContentLength"
	NoSuchBucketPolicy            model.Code = "NoSuchBucketPolicy"
	NoSuchCORSConfiguration       model.Code = "NoSuchCORSConfiguration"
	NoSuchLifecycleConfiguration  model.Code = "NoSuchLifecycleConfiguration"
	NoSuchObjectLockConfiguration model.Code = "NoSuchObjectLockConfiguration"
	NoSuchPublicAccessBlock       model.Code = "NoSuchPublicAccessBlockConfiguration"
	NoSuchTagSet                  model.Code = "NoSuchTagSet"
	OwnershipControlsNotFound     model.Code = "OwnershipControlsNotFoundError"

	ObjectLockConfigurationNotFound model.Code = "ObjectLockConfigurationNotFoundError"
)

// The error codes of STS and of its tokens.
const (
	ExpiredToken               model.Code = "ExpiredToken"
	InvalidToken               model.Code = "InvalidToken"
	ExpiredIdentityToken       model.Code = "ExpiredTokenException"
	IDPCommunicationError      model.Code = "IDPCommunicationError"
	InvalidClientTokenID       model.Code = "InvalidClientTokenId"
	InvalidIdentityToken       model.Code = "InvalidIdentityToken"
	MalformedPolicyDocument    model.Code = "MalformedPolicyDocument"
	MissingAuthenticationToken model.Code = "MissingAuthenticationToken"
	PackedPolicyTooLarge       model.Code = "PackedPolicyTooLarge"
	ValidationError            model.Code = "ValidationError"
)

// Classify returns the S3 error code and the HTTP status of err.
func Classify(err error) (model.Code, int) {
	switch code := model.CodeOf(err); code {
	case model.CodeInternal:
		// A stopping gateway cancels its requests.
		if errors.Is(err, context.Canceled) {
			return "ServiceUnavailable", http.StatusServiceUnavailable
		}
		return "InternalError", http.StatusInternalServerError
	case model.CodeObjectLocked:
		return AccessDenied, http.StatusForbidden
	case model.CodeOverloaded:
		return "SlowDown", http.StatusServiceUnavailable
	case model.CodeUnavailable, model.CodeOutcomeUnknown, model.CodeNotLeader, model.CodeWrongCluster,
		model.CodeDiskFull, model.CodeStalePlacement, model.CodeConflict, model.CodeBlobMissing,
		model.CodeBlobCorrupt, model.CodeNotFound:
		return "ServiceUnavailable", http.StatusServiceUnavailable
	default:
		return code, getClientErrorStatus(code)
	}
}

func getClientErrorStatus(code model.Code) int {
	switch code {
	case AccessDenied, AccessForbidden, InvalidAccessKeyID, model.CodeQuotaExceeded,
		InvalidClientTokenID, MissingAuthenticationToken,
		sigv4.CodeSignatureDoesNotMatch, sigv4.CodeRequestTimeTooSkewed:
		return http.StatusForbidden
	case model.CodeNoSuchBucket, model.CodeNoSuchKey, model.CodeNoSuchVersion, model.CodeNoSuchUpload,
		NoSuchBucketPolicy, NoSuchCORSConfiguration, NoSuchLifecycleConfiguration, NoSuchTagSet,
		NoSuchPublicAccessBlock, OwnershipControlsNotFound, NoSuchObjectLockConfiguration,
		ObjectLockConfigurationNotFound, model.CodeNoSuchConfiguration:
		return http.StatusNotFound
	case model.CodeMethodNotAllowed:
		return http.StatusMethodNotAllowed
	case model.CodeBucketExists, BucketAlreadyOwnedByYou, model.CodeBucketNotEmpty, model.CodeInvalidBucketState:
		return http.StatusConflict
	case MissingContentLength:
		return http.StatusLengthRequired
	case model.CodePreconditionFailed:
		return http.StatusPreconditionFailed
	case InvalidRange:
		return http.StatusRequestedRangeNotSatisfiable
	case NotImplemented:
		return http.StatusNotImplemented
	default:
		return http.StatusBadRequest
	}
}

// Unsupported returns the error for a feature that the store refuses.
func Unsupported(format string, arguments ...any) error {
	return model.Errorf(NotImplemented, format+" is not supported", arguments...)
}
