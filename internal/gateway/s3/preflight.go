package s3

import (
	"net/http"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// servePreflight answers a CORS preflight request, which browsers never sign.
func (h *Handler) servePreflight(r *request) error {
	origin, method := r.getHeader("Origin"), r.getHeader("Access-Control-Request-Method")
	if origin == "" || method == "" || r.bucketName == "" {
		return model.Errorf(model.CodeInvalidRequest,
			"a preflight request needs a bucket and the headers Origin and Access-Control-Request-Method")
	}
	resolution, err := h.index.Resolve(r.Context(), "", r.bucketName, "", model.LatestVersion)
	if err != nil {
		return err
	}
	if resolution.Bucket == nil {
		return newNoSuchBucketError(r.bucketName)
	}
	configuration := &h.settings.getSettings(resolution.Bucket).cors
	if !configuration.SetHeaders(r.writer.Header(), origin, method, r.getHeader("Access-Control-Request-Headers")) {
		return model.Errorf(apierror.AccessForbidden,
			"no CORS rule of the bucket allows the origin %.200q with the method %.16q and the requested headers",
			origin, method)
	}
	return r.writeStatus(http.StatusOK)
}
