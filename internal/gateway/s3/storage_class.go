package s3

import (
	"net/http"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const storageClassHeader = "X-Amz-Storage-Class"

// parseStorageClass returns the class that a write asks for. As in S3, a copy does not inherit that of its source.
func (h *Handler) parseStorageClass(header http.Header) (model.StorageClass, error) {
	name := strings.Join(header[storageClassHeader], ",")
	class, isKnown := model.ParseStorageClass(name)
	if !isKnown && name != "" {
		return 0, apierror.Unsupported("the storage class %.64q", name)
	}
	if class.IsCoded() {
		return class, h.requireFormat6("a storage class")
	}
	return class, nil
}

// setStorageClassHeader omits model.ClassStandard, as S3 does.
func (r *request) setStorageClassHeader(class model.StorageClass) {
	if class != model.ClassStandard {
		r.setHeader("x-amz-storage-class", class.String())
	}
}
