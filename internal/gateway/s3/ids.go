package s3

import (
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/policy"
)

// getIDCodec returns the codec of the version and upload IDs that clients see. The index's answers
// carry the key, so it is at least as new as every ID that the request has read or written.
func (r *request) getIDCodec() *model.IDCodec {
	if r.idCodec != nil {
		return r.idCodec
	}
	key := r.index.GetState().IDKey
	codec := model.NewIDCodec(key)
	if !key.IsZero() {
		r.idCodec = codec
	}
	return codec
}

// parseVersionParameter runs before the request's lookup, when the gateway may not have the key with
// which another gateway has already encrypted an ID.
func (r *request) parseVersionParameter() (err error) {
	text, isPresent := r.query.FindValue("versionId")
	if !isPresent {
		return nil
	}
	if len(text) == model.EncryptedIDLength && r.index.GetState().IDKey.IsZero() {
		if _, err := r.index.RefreshState(r.Context()); err != nil {
			return err
		}
	}
	r.version, err = parseVersionID(r.getIDCodec(), text)
	return err
}

func parseVersionID(codec *model.IDCodec, text string) (model.VersionID, error) {
	if text == "null" {
		return model.NullVersion, nil
	}
	version := model.VersionID(codec.ParseID(text))
	if version == model.LatestVersion || version == model.NullVersion {
		return 0, model.Errorf(model.CodeInvalidArgument, "the version ID %.64q is not valid", text)
	}
	return version, nil
}

func (r *request) formatVersionID(version model.VersionID, isNull bool) string {
	if isNull {
		return "null"
	}
	return r.getIDCodec().FormatID(uint64(version))
}

// parseUploadID returns zero, which the index never assigns, if text is malformed.
func (r *request) parseUploadID(text string) model.UploadID {
	return model.UploadID(r.getIDCodec().ParseID(text))
}

func (r *request) formatUploadID(id model.UploadID) string {
	return r.getIDCodec().FormatID(uint64(id))
}

// authorizeVersionID keeps a caller without the right to read from enumerating old versions. An ID
// from before the cluster had its key is easy to guess, so it serves only for the current version.
// An unassigned ID gets the same answer, so that it does not show which old IDs exist.
func (h *Handler) authorizeVersionID(r *request, bucketName, key string, version model.VersionID) error {
	if version == model.LatestVersion || version == model.NullVersion {
		return nil
	}
	if version != model.UnassignedID && !h.index.GetState().IDKey.IsPlain(uint64(version)) {
		return nil
	}
	current, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), bucketName, key, model.LatestVersion)
	if err == nil && (current.Object == nil || current.Object.Version != version) {
		return r.newAccessDeniedError(bucketName, policy.GetObjectVersion, policy.NotGranted)
	}
	return err
}
