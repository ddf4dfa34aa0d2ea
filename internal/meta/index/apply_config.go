package index

import (
	"maps"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Buckets and access keys are held in memory, so their number and size are bounded.
const (
	maxBucketCount    = 10_000
	maxAccessKeyCount = 10_000
	maxNameSize       = 255
	maxDocumentSize   = 64 << 10
	maxLifecycleRules = 1000
	// From model.Format2 on, a lifecycle document may exceed maxDocumentSize. maxLargeDocumentBytes
	// bounds the sum of those that do.
	maxLifecycleDocumentSize = 2 << 20
	maxLargeDocumentBytes    = 256 << 20
)

// editConfig lets the caller modify the buckets and access keys. A transaction copies them once.
func (t *transaction) editConfig() {
	if t.changedBuckets == nil {
		t.configRecords, t.changedBuckets = t.clone(), map[string]struct{}{}
	}
	t.ConfigVersion++
}

// storeBuckets writes each changed bucket once, however many commands changed it.
func (t *transaction) storeBuckets() {
	for name := range t.changedBuckets {
		if bucket := t.bucketsByName[name]; bucket != nil {
			t.setRecord(tableBucket.encodeName(name), bucket)
		} else {
			t.deleteRow(tableBucket.encodeName(name))
		}
	}
	clear(t.changedBuckets)
}

func validateName(kind, name string) error {
	if name == "" || len(name) > maxNameSize {
		return model.Errorf(model.CodeInvalidArgument,
			"the %s has %d bytes, expected 1 to %d", kind, len(name), maxNameSize)
	}
	return nil
}

func (t *transaction) createBucket(bucket model.Bucket) error {
	if err := validateName("bucket name", bucket.Name); err != nil {
		return err
	}
	if existing := t.bucketsByName[bucket.Name]; existing != nil {
		// The client may be told that it succeeded, so a late DeleteBucket must conflict (invariant I6).
		if t.Format >= model.Format2 {
			t.recordUploadChange(uploadScope{bucket: existing.ID})
		}
		return model.Errorf(model.CodeBucketExists, "bucket %q already exists", bucket.Name)
	}
	if err := t.checkBucketUnchanged(bucket.Name, t.batch.knownIndex); err != nil {
		return err
	}
	if len(t.bucketsByName) >= maxBucketCount {
		return model.Errorf(model.CodeTooManyBuckets, "the cluster has %d buckets, which is the limit", maxBucketCount)
	}
	if err := t.validateBucket(&bucket); err != nil {
		return err
	}
	bucket.ID, bucket.CreatedAt = model.BucketID(t.assignID()), t.batch.time
	t.storeBucket(&bucket)
	return nil
}

func (s *state) validateBucket(bucket *model.Bucket) error {
	if bucket.Versioning > model.VersioningSuspended {
		return model.Errorf(model.CodeInvalidArgument, "versioning state %d is unknown", bucket.Versioning)
	}
	if len(bucket.Lifecycle) > maxLifecycleRules {
		return model.Errorf(model.CodeInvalidArgument, "the bucket has %d lifecycle rules, expected at most %d",
			len(bucket.Lifecycle), maxLifecycleRules)
	}
	for kind, document := range bucket.Documents {
		mayBeLarge := kind == model.DocumentLifecycle && s.Format >= model.Format2
		if len(document) > maxDocumentSize && !mayBeLarge {
			return model.Errorf(model.CodeInvalidArgument, "a bucket setting exceeds %d bytes", maxDocumentSize)
		}
	}
	return s.checkLifecycleSize(bucket)
}

func (s *state) checkLifecycleSize(bucket *model.Bucket) error {
	size, previous := len(bucket.Documents[model.DocumentLifecycle]), s.bucketsByID[bucket.ID]
	if size <= maxDocumentSize || (previous != nil && size <= len(previous.Documents[model.DocumentLifecycle])) {
		return nil
	}
	if size > maxLifecycleDocumentSize {
		return model.Errorf(model.CodeInvalidArgument, "the lifecycle configuration has %d bytes, expected at most %d",
			size, maxLifecycleDocumentSize)
	}
	totalSize := size
	for _, other := range s.bucketsByID {
		if otherSize := len(other.Documents[model.DocumentLifecycle]); otherSize > maxDocumentSize &&
			other != previous {
			totalSize += otherSize
		}
	}
	if totalSize > maxLargeDocumentBytes {
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster's lifecycle configurations of over %d bytes would have %d bytes, expected at most %d",
			maxDocumentSize, totalSize, maxLargeDocumentBytes)
	}
	return nil
}

func (t *transaction) storeBucket(bucket *model.Bucket) {
	t.editConfig()
	t.chargeBucket(bucket)
	t.addBucket(bucket)
	t.changedBuckets[bucket.Name] = struct{}{}
	t.recordBucketChange(bucket.Name)
}

// openBucket returns a bucket that did not change after the batch's known index.
func (t *transaction) openBucket(id model.BucketID) (*model.Bucket, error) {
	bucket, err := t.findBucket(id)
	if err != nil {
		return nil, err
	}
	return bucket, t.checkBucketUnchanged(bucket.Name, t.batch.knownIndex)
}

func (t *transaction) updateBucket(command *indexcmd.UpdateBucket) error {
	previous, err := t.openBucket(command.Bucket)
	if err != nil {
		return err
	}
	if err := previous.CheckNewDocument(command.DocumentKind, command.Document); err != nil {
		return err
	}
	bucket := *previous
	if command.Versioning != model.VersioningOff {
		bucket.Versioning = command.Versioning
	}
	if command.SetLifecycle {
		bucket.Lifecycle = command.Lifecycle
	}
	if command.DocumentKind != "" {
		bucket.Documents = map[model.DocumentKind][]byte{}
		maps.Copy(bucket.Documents, previous.Documents)
		delete(bucket.Documents, command.DocumentKind)
		if len(command.Document) > 0 {
			bucket.Documents[command.DocumentKind] = command.Document
		}
	}
	if err := t.validateBucket(&bucket); err != nil {
		return err
	}
	t.storeBucket(&bucket)
	return nil
}

// deleteBucket removes an empty bucket. That makes its uploads unreachable at once, because a
// bucket ID is never reused. The MaintenancePlanner releases their blobs.
func (t *transaction) deleteBucket(id model.BucketID) error {
	bucket, err := t.openBucket(id)
	if err != nil {
		return err
	}
	if t.hasVersions(id) {
		return model.Errorf(model.CodeBucketNotEmpty,
			"bucket %q still has objects, versions or delete markers", bucket.Name)
	}
	if err := t.checkUploadsUnchanged(uploadScope{bucket: id}); err != nil {
		return err
	}
	t.editConfig()
	delete(t.bucketsByID, id)
	delete(t.bucketsByName, bucket.Name)
	t.changedBuckets[bucket.Name] = struct{}{}
	t.recordBucketChange(bucket.Name)
	return nil
}

func (t *transaction) createAccessKey(key model.AccessKey) error {
	if err := validateName("access key ID", key.ID); err != nil {
		return err
	}
	if err := validateName("secret", key.Secret); err != nil {
		return err
	}
	if t.accessKeys[key.ID] != nil {
		return model.Errorf(model.CodeInvalidArgument, "access key %q already exists", key.ID)
	}
	if len(t.accessKeys) >= maxAccessKeyCount {
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster has %d access keys, which is the limit", maxAccessKeyCount)
	}
	key.CreatedAt = t.batch.time
	t.editConfig()
	t.accessKeys[key.ID] = &key
	t.setRecord(tableAccessKey.encodeName(key.ID), &key)
	return nil
}

func (t *transaction) revokeAccessKey(id string) error {
	if t.accessKeys[id] == nil {
		return model.Errorf(model.CodeNotFound, "access key %q does not exist", id)
	}
	t.editConfig()
	delete(t.accessKeys, id)
	t.deleteRow(tableAccessKey.encodeName(id))
	return nil
}
