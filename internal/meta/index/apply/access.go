package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// checkAccess repeats the parts of a gateway's authorization that can change while a request's body arrives.
func (t *Transaction) checkAccess(command *indexcmd.Command) error {
	if command.AccessKey.ID == "" || t.Format < model.Format4 {
		return nil
	}
	accessKey := t.AccessKeys[command.AccessKey.ID]
	if accessKey == nil || accessKey.CreatedAt != command.AccessKey.CreatedAt {
		return indexcmd.ErrAccessKeyRevoked
	}
	if update := command.UpdateObject; update != nil && update.SetTags && accessKey.DeniesDestruction {
		bucket := t.BucketsByID[update.Target.Bucket]
		if bucket != nil && bucket.Versioning != model.VersioningEnabled {
			return model.Errorf(model.CodeAccessDenied,
				"the access key may not change tags, because the bucket %q does not have versioning enabled",
				bucket.Name)
		}
	}
	return nil
}
