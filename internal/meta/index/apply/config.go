package apply

import (
	"cmp"
	"maps"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Buckets and access keys are held in memory, so their number and size are bounded.
const (
	maxNameSize       = 255
	MaxDocumentSize   = 64 << 10
	MaxLifecycleRules = 1000
	// From model.Format2 on, a lifecycle document may exceed MaxDocumentSize. maxLargeDocumentBytes
	// bounds the sum of those that do, and from model.Format4 on that of all documents.
	MaxLifecycleDocumentSize = 2 << 20
	maxLargeDocumentBytes    = 256 << 20
	// maxSmallDocumentSize is accepted beyond that sum, so that public access can always be blocked.
	maxSmallDocumentSize = 1 << 10
)

// editConfig lets the caller modify the buckets and access keys. A transaction copies them once.
func (t *Transaction) editConfig() {
	if t.changedBuckets == nil {
		t.ConfigRecords, t.changedBuckets = t.Clone(), map[string]struct{}{}
	}
	t.ConfigVersion++
}

// storeBuckets writes each changed bucket once, however many commands changed it.
func (t *Transaction) storeBuckets() {
	for name := range t.changedBuckets {
		if bucket := t.BucketsByName[name]; bucket != nil {
			t.setRecord(rows.TableBucket.EncodeName(name), bucket)
		} else {
			t.deleteRow(rows.TableBucket.EncodeName(name))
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

func (t *Transaction) createBucket(bucket model.Bucket) error {
	if err := validateName("bucket name", bucket.Name); err != nil {
		return err
	}
	if existing := t.BucketsByName[bucket.Name]; existing != nil {
		// The client may be told that it succeeded, so a late DeleteBucket must conflict (invariant I6).
		if t.Format >= model.Format2 {
			t.recordUploadChange(uploadScope{bucket: existing.ID})
		}
		return model.Errorf(model.CodeBucketExists, "bucket %q already exists", bucket.Name)
	}
	if err := t.checkBucketUnchanged(bucket.Name, t.batch.knownIndex); err != nil {
		return err
	}
	if err := t.checkRewind(bucket.Name, ""); err != nil {
		return err
	}
	if t.exceedsBucketLimit(&bucket) {
		return model.Errorf(model.CodeTooManyBuckets, "the cluster has %d buckets, which is the limit",
			model.MaxBucketCount)
	}
	if t.Format < model.Format6 {
		bucket.Lock, bucket.Quota, bucket.Inventories = model.BucketLock{}, model.Footprint{}, nil
	}
	if err := t.validateBucket(&bucket); err != nil {
		return err
	}
	if err := takeReserveForRecord(t, nil, &bucket); err != nil {
		return err
	}
	bucket.ID, bucket.CreatedAt = model.BucketID(t.assignID()), t.batch.time
	t.storeBucket(&bucket)
	return nil
}

// exceedsBucketLimit reports whether created must be refused. From model.Format4 on, the limit refuses no bucket that
// a restore needs, and does not count those of salvage, which has a fixed number for each other bucket.
func (t *Transaction) exceedsBucketLimit(created *model.Bucket) bool {
	bucketCount := len(t.BucketsByName)
	if bucketCount < model.MaxBucketCount || t.Format < model.Format4 {
		return bucketCount >= model.MaxBucketCount
	}
	if created.IsCreatedByRecovery() {
		return false
	}
	for _, bucket := range t.BucketsByName {
		if bucket.Creator == model.SalvageCreator {
			bucketCount--
		}
	}
	return bucketCount >= model.MaxBucketCount
}

func (t *Transaction) validateBucket(bucket *model.Bucket) error {
	if bucket.Versioning > model.VersioningSuspended {
		return model.Errorf(model.CodeInvalidArgument, "versioning state %d is unknown", bucket.Versioning)
	}
	if err := cmp.Or(validateBucketLock(bucket), t.validateQuota(bucket.Quota)); err != nil {
		return err
	}
	if len(bucket.Lifecycle) > MaxLifecycleRules {
		return model.Errorf(model.CodeInvalidArgument, "the bucket has %d lifecycle rules, expected at most %d",
			len(bucket.Lifecycle), MaxLifecycleRules)
	}
	for kind, document := range bucket.Documents {
		mayBeLarge := kind == model.DocumentLifecycle && t.Format >= model.Format2
		if len(document) > MaxDocumentSize && !mayBeLarge {
			return model.Errorf(model.CodeInvalidArgument, "a bucket setting exceeds %d bytes", MaxDocumentSize)
		}
	}
	if err := t.checkLifecycleSize(bucket); err != nil {
		return err
	}
	return cmp.Or(t.checkBucketMemory(bucket), t.checkTotalDocumentSize(bucket))
}

// hasGrownDocument ignores the documents of up to maxSmallDocumentSize. previous may be nil.
func hasGrownDocument(bucket, previous *model.Bucket) bool {
	for kind, document := range bucket.Documents {
		if len(document) > maxSmallDocumentSize && (previous == nil || len(document) > len(previous.Documents[kind])) {
			return true
		}
	}
	return false
}

// checkTotalDocumentSize is the bound of model.Format4, which ignores the parsed rules. See checkBucketMemory.
func (t *Transaction) checkTotalDocumentSize(bucket *model.Bucket) error {
	previous := t.BucketsByID[bucket.ID]
	if t.Format < model.Format4 || !hasGrownDocument(bucket, previous) {
		return nil
	}
	totalSize := bucket.SumDocumentSizes()
	for _, other := range t.BucketsByID {
		if other != previous {
			totalSize += other.SumDocumentSizes()
		}
	}
	if totalSize > maxLargeDocumentBytes {
		return model.Errorf(model.CodeInvalidRequest,
			"the settings of the cluster's buckets would have %d bytes, expected at most %d",
			totalSize, maxLargeDocumentBytes)
	}
	return nil
}

func (t *Transaction) checkLifecycleSize(bucket *model.Bucket) error {
	size, previous := len(bucket.Documents[model.DocumentLifecycle]), t.BucketsByID[bucket.ID]
	if size <= MaxDocumentSize || (previous != nil && size <= len(previous.Documents[model.DocumentLifecycle])) {
		return nil
	}
	if size > MaxLifecycleDocumentSize {
		return model.Errorf(model.CodeInvalidArgument, "the lifecycle configuration has %d bytes, expected at most %d",
			size, MaxLifecycleDocumentSize)
	}
	totalSize := size
	for _, other := range t.BucketsByID {
		if otherSize := len(other.Documents[model.DocumentLifecycle]); otherSize > MaxDocumentSize &&
			other != previous {
			totalSize += otherSize
		}
	}
	if totalSize > maxLargeDocumentBytes {
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster's lifecycle configurations of over %d bytes would have %d bytes, expected at most %d",
			MaxDocumentSize, totalSize, maxLargeDocumentBytes)
	}
	return nil
}

func (t *Transaction) storeBucket(bucket *model.Bucket) {
	t.writeBucket(bucket)
	t.recordBucketChange(bucket.Name)
}

func (t *Transaction) writeBucket(bucket *model.Bucket) {
	t.editConfig()
	t.chargeBucket(bucket)
	t.AddBucket(bucket)
	t.changedBuckets[bucket.Name] = struct{}{}
}

// openBucket returns a bucket that did not change after the batch's known index.
func (t *Transaction) openBucket(id model.BucketID) (*model.Bucket, error) {
	bucket, err := t.FindBucket(id)
	if err != nil {
		return nil, err
	}
	return bucket, t.checkBucketUnchanged(bucket.Name, t.batch.knownIndex)
}

func (t *Transaction) updateBucket(command *indexcmd.UpdateBucket) error {
	previous, err := t.openBucket(command.Bucket)
	if err != nil {
		return err
	}
	if err := previous.CheckNewDocument(command.DocumentKind, command.Document); err != nil {
		return err
	}
	bucket := *previous
	if err := t.changePolicy(&bucket, command); err != nil {
		return err
	}
	if command.Versioning != model.VersioningOff {
		if bucket.Versioning == model.VersioningOff && t.Format >= model.Format4 {
			bucket.VersionedAt = t.batch.time
		}
		bucket.Versioning = command.Versioning
	}
	if command.SetLifecycle {
		bucket.Lifecycle = command.Lifecycle
	}
	if command.DocumentKind == model.DocumentNotification && t.Format >= model.Format6 {
		if err := t.checkNotificationRules(command.Notifications); err != nil {
			return err
		}
		bucket.Notifications = command.Notifications
	}
	if t.Format >= model.Format6 {
		assignIfSet(&bucket.Lock, command.Lock)
		bucket.Lock.IsEnabled = bucket.Lock.IsEnabled || previous.Lock.IsEnabled
		assignIfSet(&bucket.Quota.Bytes, command.QuotaBytes)
		assignIfSet(&bucket.Quota.Objects, command.QuotaObjects)
	}
	if err := t.changeInventory(&bucket, command.Inventory); err != nil {
		return err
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
	// The small documents of a bucket are few, and one of them blocks public access.
	if len(command.Document) > maxSmallDocumentSize || command.Inventory != nil {
		if err := takeReserveForRecord(t, previous, &bucket); err != nil {
			return err
		}
	}
	if command.SetLifecycle {
		t.limitMaxWallTime(bucket.Lifecycle)
	}
	if t.Format >= model.Format5 && previous.Versioning == model.VersioningOff && bucket.VersionedAt != 0 {
		t.recordBucketLoss(bucket.ID, t.ChangeTime) // No delete has left a marker so far.
	}
	if bucket.Versioning != previous.Versioning || bucket.Lock != previous.Lock {
		t.forbidBackdatingInBucket(bucket.ID)
	}
	t.storeBucket(&bucket)
	return nil
}

// deleteBucket removes an empty bucket. That makes its uploads unreachable at once, because a
// bucket ID is never reused. The MaintenancePlanner releases their blobs.
func (t *Transaction) deleteBucket(id model.BucketID) error {
	bucket, err := t.openBucket(id)
	if err != nil {
		return err
	}
	if t.hasVersions(id) {
		return model.NewBucketNotEmptyError(bucket.Name)
	}
	if err := t.checkUploadsUnchanged(uploadScope{bucket: id}); err != nil {
		return err
	}
	t.editConfig()
	if bucket.Versioning != model.VersioningOff && t.Format >= model.Format4 {
		t.Settings.VersionedBucketDeletedAt = max(t.Settings.VersionedBucketDeletedAt, t.LeaderTime, t.batch.time)
	}
	if bucket.Versioning != model.VersioningOff && t.Format >= model.Format5 {
		t.deleteRow(rows.TableBucketLoss.EncodeNumber(uint64(id)))
	}
	t.RemoveBucket(bucket)
	t.changedBuckets[bucket.Name] = struct{}{}
	t.recordBucketChange(bucket.Name)
	t.recordRewindChange(bucket.Name, "")
	return nil
}

func (t *Transaction) createAccessKey(key model.AccessKey) error {
	if err := validateName("access key ID", key.ID); err != nil {
		return err
	}
	if err := validateName("secret", key.Secret); err != nil {
		return err
	}
	if t.AccessKeys[key.ID] != nil {
		return model.Errorf(model.CodeInvalidArgument, "access key %q already exists", key.ID)
	}
	if len(t.AccessKeys) >= model.MaxAccessKeyCount {
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster has %d access keys, which is the limit", model.MaxAccessKeyCount)
	}
	if err := takeReserveForRecord(t, nil, &key); err != nil {
		return err
	}
	key.CreatedAt = t.batch.time
	if t.Format < model.Format6 {
		key.Role, key.Limits = nil, model.RateLimits{}
	}
	t.editConfig()
	t.AccessKeys[key.ID] = &key
	t.setRecord(rows.TableAccessKey.EncodeName(key.ID), &key)
	return nil
}

func (t *Transaction) revokeAccessKey(id string) error {
	if t.AccessKeys[id] == nil {
		return model.Errorf(model.CodeNotFound, "access key %q does not exist", id)
	}
	t.editConfig()
	delete(t.AccessKeys, id)
	t.deleteRow(rows.TableAccessKey.EncodeName(id))
	return nil
}
