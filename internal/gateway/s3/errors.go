package s3

import (
	"log/slog"
	"net/http"
	"strconv"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

func (h *Handler) writeError(r *request, err error) {
	code, status := apierror.Classify(err)
	h.errorCount.WithLabelValues(r.getOperationName(), string(code)).Inc()
	switch status {
	case http.StatusInternalServerError:
		h.logRequestFailure(r, slog.LevelError, err)
	case http.StatusServiceUnavailable:
		h.unavailableLog.Do(func() { h.logRequestFailure(r, slog.LevelWarn, err) })
	default:
		h.logRequestFailure(r, slog.LevelDebug, err)
	}
	if r.isQueryAPICall() {
		r.writeBody(status, "text/xml", r.buildQueryAPIError(code, status, err).Finish())
		return
	}
	document := xmldoc.NewUnqualifiedBuilder("Error")
	document.AddText("Code", string(code))
	document.AddText("Message", err.Error())
	for _, detail := range append(r.listRequestDetails(code, err), apierror.ListDetails(err)...) {
		document.AddRepresentableText(detail.Name, detail.Value)
	}
	// The escaped path is printable ASCII, so the document is valid XML 1.0 whatever the key is.
	document.AddText("Resource", r.URL.EscapedPath())
	document.AddText("RequestId", r.requestID)
	r.writeBody(status, "application/xml", document.Finish())
}

// isQueryAPICall reports whether the request belongs to STS or IAM, whose SDKs expect another error document.
func (r *request) isQueryAPICall() bool {
	return r.Method == http.MethodPost && r.URL.Path == "/" && !r.isVirtualHost
}

func (r *request) buildQueryAPIError(code model.Code, status int, err error) *xmldoc.Builder {
	document := xmldoc.NewUnqualifiedBuilder("ErrorResponse")
	document.Open("Error")
	if status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
		document.AddText("Type", "Receiver")
	} else {
		document.AddText("Type", "Sender")
	}
	document.AddText("Code", string(code))
	document.AddText("Message", err.Error())
	document.Close("Error")
	document.AddText("RequestId", r.requestID)
	return document
}

// listRequestDetails returns the elements of Amazon S3's error document that repeat a part of the request.
// A copy has two keys and two buckets, and only its error's message says which one is absent.
func (r *request) listRequestDetails(code model.Code, err error) []apierror.Detail {
	hasOneTarget := r.getHeader(copySourceHeader) == ""
	switch {
	case code == model.CodePreconditionFailed && err.Error() == indexcmd.ErrKeyExists.Message:
		return []apierror.Detail{{Name: "Condition", Value: "If-None-Match"}}
	case code == model.CodePreconditionFailed && err.Error() == indexcmd.ErrETagDiffers.Message:
		return []apierror.Detail{{Name: "Condition", Value: "If-Match"}}
	case code == model.CodeNoSuchKey && hasOneTarget:
		return []apierror.Detail{{Name: "Key", Value: r.key}}
	case code == model.CodeNoSuchVersion && hasOneTarget:
		return []apierror.Detail{
			{Name: "Key", Value: r.key}, {Name: "VersionId", Value: r.query.GetValue("versionId")},
		}
	case code == model.CodeNoSuchUpload:
		return []apierror.Detail{{Name: "UploadId", Value: r.query.GetValue("uploadId")}}
	case code == model.CodeMethodNotAllowed:
		return []apierror.Detail{{Name: "Method", Value: r.Method}}
	case code == model.CodeNoSuchBucket && hasOneTarget, code == model.CodeBucketExists,
		code == model.CodeBucketNotEmpty, code == apierror.BucketAlreadyOwnedByYou, code == apierror.InvalidBucketName:
		return []apierror.Detail{{Name: "BucketName", Value: r.bucketName}}
	}
	return nil
}

func (h *Handler) logRequestFailure(r *request, level slog.Level, err error) {
	h.logger.Log(r.Context(), level, "S3 request failed", "request_id", r.requestID, "method", r.Method, "bucket",
		r.bucketName, "key", r.key, "error", err)
}

// newConditionError returns the failure of the condition in the header conditionName.
func newConditionError(conditionName, format string, arguments ...any) error {
	return apierror.WithDetails(model.Errorf(model.CodePreconditionFailed, format, arguments...),
		apierror.Detail{Name: "Condition", Value: conditionName})
}

func newRangeError(requestedRange string, objectSize int64) error {
	return apierror.WithDetails(
		model.Errorf(apierror.InvalidRange,
			"the range %.64q selects no byte of an object of %d bytes", requestedRange, objectSize),
		apierror.Detail{Name: "RangeRequested", Value: requestedRange},
		apierror.Detail{Name: "ActualObjectSize", Value: strconv.FormatInt(objectSize, 10)})
}

func newNoSuchBucketError(name string) error {
	return model.Errorf(model.CodeNoSuchBucket, "the bucket %.64q does not exist", name)
}

func newUnknownAccessKeyError(id string) error {
	return model.Errorf(apierror.InvalidAccessKeyID, "the access key %.64q does not exist or has been revoked", id)
}
