package apply

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// checkAccess refuses a command if what a gateway's authorization rested on has changed while the request's body
// arrived. An anonymous command has a PolicyVersion, since only a policy can have allowed it.
func (t *Transaction) checkAccess(command *indexcmd.Command) error {
	if (command.AccessKey.ID == "" && command.PolicyVersion == 0) || t.Format < model.Format4 {
		return nil
	}
	accessKey := t.AccessKeys[command.AccessKey.ID]
	if command.AccessKey.ID != "" && (accessKey == nil || accessKey.CreatedAt != command.AccessKey.CreatedAt) {
		return indexcmd.ErrAccessKeyRevoked
	}
	bucket := t.BucketsByID[command.GetAuthorizedBucket()]
	if bucket == nil {
		return nil
	}
	update := command.UpdateObject
	if update != nil && update.SetTags && accessKey != nil && accessKey.DeniesDestruction {
		if err := t.checkReversibleTagChange(bucket, update); err != nil {
			return err
		}
	}
	switch source := t.BucketsByID[command.SourceBucket]; {
	case t.Format < model.Format6:
		return nil
	case (command.SourceBucket != 0 && source == nil) ||
		command.PolicyVersion != model.SumPolicyVersions(accessKey, bucket)+model.SumPolicyVersions(nil, source):
		return indexcmd.ErrPolicyChanged
	case command.DeleteBucket != nil:
		return checkQuotaRemoval(accessKey, bucket)
	case update != nil && update.ChecksTags:
		return t.checkExpectedTags(update)
	}
	return nil
}

// checkReversibleTagChange refuses a change that would destroy former tags, or let a lifecycle rule destroy the
// version. It leaves the errors of a missing version to updateObject.
func (t *Transaction) checkReversibleTagChange(bucket *model.Bucket, update *indexcmd.UpdateObject) error {
	if bucket.Versioning != model.VersioningEnabled {
		return model.Errorf(model.CodeAccessDenied,
			"the access key may not change tags, because the bucket %q does not have versioning enabled", bucket.Name)
	}
	if t.Format < model.Format6 {
		return nil
	}
	key, err := t.openKey(update.Target, t.batch.knownIndex)
	if err != nil {
		return err
	}
	row := t.findKeyVersion(key, update.Version)
	if row == nil || row.IsDeleteMarker || slices.Equal(row.Attributes.Tags, update.Tags) {
		return nil
	}
	if !row.HasRoomForTagChange(t.batch.time, update.Tags) {
		return model.Errorf(model.CodeAccessDenied, "the access key may not change these tags again, because the "+
			"version has no room for more than its %d former states", len(row.History.Former))
	}
	edited := row.Object
	edited.Attributes.Tags = update.Tags
	for _, rule := range bucket.Lifecycle {
		if rule.NoncurrentDays > 0 && rule.MatchesObject(&edited) && !rule.MatchesObject(&row.Object) {
			return model.Errorf(model.CodeAccessDenied, "the access key may not set these tags, because the "+
				"lifecycle rule %q would then destroy the version once it is noncurrent", rule.ID)
		}
	}
	return nil
}

// checkExpectedTags leaves the errors of a missing version to updateObject.
func (t *Transaction) checkExpectedTags(update *indexcmd.UpdateObject) error {
	key, err := t.openKey(update.Target, t.batch.knownIndex)
	if err != nil {
		return err
	}
	row := t.findKeyVersion(key, update.Version)
	if row != nil && !row.IsDeleteMarker && !slices.Equal(row.Attributes.Tags, update.ExpectedTags) {
		return errTagsChanged
	}
	return nil
}

var errTagsChanged = model.Errorf(model.CodeUnavailable,
	"the tags on which a policy depends changed during the request")

// changePolicy checks a command that replaces a document of bucket, and counts it if it changes the policy in effect.
func (t *Transaction) changePolicy(bucket *model.Bucket, command *indexcmd.UpdateBucket) error {
	isPolicy, hasFormat6 := command.DocumentKind == model.DocumentPolicy, t.Format >= model.Format6
	if hasFormat6 && (isPolicy || command.DocumentKind == model.DocumentPublicAccessBlock) {
		bucket.PolicyVersion++
	}
	if isPolicy && len(command.Document) > 0 && (!hasFormat6 || !command.IsPrivatePolicy) {
		return bucket.CheckNewPublicPolicy()
	}
	return nil
}

func (t *Transaction) updateAccessKey(command *indexcmd.UpdateAccessKey) error {
	previous := t.AccessKeys[command.ID]
	if previous == nil {
		return model.Errorf(model.CodeNotFound, "access key %q does not exist", command.ID)
	}
	key := *previous
	if command.Role != nil {
		if key.Role == nil {
			return model.Errorf(model.CodeInvalidArgument, "access key %q is not a role", command.ID)
		}
		key.Role = command.Role
		key.PolicyVersion++
	}
	assignIfSet(&key.Limits.RequestsPerSecond, command.RequestsPerSecond)
	assignIfSet(&key.Limits.BytesPerSecond, command.BytesPerSecond)
	t.editConfig()
	t.AccessKeys[key.ID] = &key
	t.setRecord(rows.TableAccessKey.EncodeName(key.ID), &key)
	return nil
}
