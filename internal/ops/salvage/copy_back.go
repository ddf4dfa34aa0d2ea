package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

const (
	// copyBackConcurrency is the number of keys in progress. Their commands share batches.
	copyBackConcurrency = 256

	recreatedBucketCreator = model.RecreatedBucketCreator
	confirmedBucketCreator = model.ConfirmedBucketCreator
)

// ObjectName is a key in an original bucket.
type ObjectName struct{ Bucket, Key string }

// CopyBackOptions configure CopyBack.
type CopyBackOptions struct {
	IsDryRun bool
	// ConfirmedKeys should exist. They get their uploads back with the original ACL, as planCopies decides.
	ConfirmedKeys map[ObjectName]bool
	// IncludesAbsentKeys copies the uploads that would otherwise have OutcomeAbsent.
	IncludesAbsentKeys bool
	// IsPublicByPolicy reports whether the bucket's policy lets everyone read the key.
	IsPublicByPolicy func(bucket *model.Bucket, key string) bool
	// OnUpload receives the outcome of each upload before it leaves the salvage bucket, so an interrupted run
	// omits none that the next one does not see. Its error ends the run. It is not called concurrently.
	OnUpload func(ObjectName, Outcome) error
	// OnAmbiguity is called like OnUpload, for each key whose new current version may be the wrong one.
	OnAmbiguity func(ObjectName, Ambiguity) error
}

// CopyBackReport is the outcome of CopyBack.
type CopyBackReport struct {
	UploadCounts map[Outcome]int64 `json:"uploads"`
	// AmbiguousKeyCounts counts the calls of CopyBackOptions.OnAmbiguity.
	AmbiguousKeyCounts map[Ambiguity]int64 `json:"ambiguous_keys"`
	// PublishedCount counts the confirmed keys that an earlier run had copied back as private.
	PublishedCount int64 `json:"published"`
	// CreatedBuckets are the original buckets that the index lacked. They are private and versioned.
	CreatedBuckets []string `json:"created_buckets"`
}

type copier struct {
	CopyBackOptions
	index          *metaclient.Client
	buckets        *bucketCache
	lastRestoredID uint64
	completeUntil  time.Time
	chain          indexquery.RestoreChain
	// wasOpen is model.Settings.WasOpenBetweenRestores.
	wasOpen bool
	// hasAdmittedKey means that an operator may have repeated deletes in the closed cluster.
	hasAdmittedKey bool

	mutex  sync.Mutex
	report CopyBackReport
}

// CopyBack moves salvaged uploads into their original buckets, as planCopies decides. It copies no bytes
// and destroys no content: a version that an upload replaces moves to a bucket beside the original.
// It can be interrupted and repeated.
func CopyBack(ctx context.Context, index *metaclient.Client, options CopyBackOptions) (*CopyBackReport, error) {
	history, settings, _, err := indexread.ReadRestores(ctx, index)
	if err != nil {
		return nil, err
	}
	listing, _, err := index.Query(ctx, indexquery.Query{ListBuckets: true})
	if err != nil {
		return nil, err
	}
	c := &copier{
		CopyBackOptions: options, index: index, buckets: newBucketCache(index),
		report: CopyBackReport{
			UploadCounts: map[Outcome]int64{}, AmbiguousKeyCounts: map[Ambiguity]int64{}, CreatedBuckets: []string{},
		},
	}
	c.chain = history.GetChain(settings.InterruptedRestoreCount)
	c.wasOpen = settings.WasOpenBetweenRestores
	if c.lastRestoredID, err = readLastRestoredID(ctx, index, c.chain); err != nil {
		return nil, err
	}
	c.hasAdmittedKey = settings.AdmittedAccessKey != ""
	if settings.RestoreKind != model.RestoreUnknown {
		c.completeUntil = time.UnixMilli(history.GetLastPoint().Time)
	}
	if err := c.publishConfirmedKeys(ctx); err != nil {
		return nil, err
	}
	for _, source := range listing.Buckets {
		if source.Creator != bucketCreator || !strings.HasPrefix(source.Name, objectBucketPrefix) {
			continue
		}
		if err := c.copyBucket(ctx, &source); err != nil {
			return nil, fmt.Errorf("copy back from %s: %w", source.Name, err)
		}
	}
	slices.Sort(c.report.CreatedBuckets)
	return &c.report, nil
}

func (c *copier) copyBucket(ctx context.Context, source *model.Bucket) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(copyBackConcurrency)
	walkErr := indexread.WalkKeys(ctx, c.index, source.ID, "", func(keys []indexread.KeyHistory) error {
		for _, history := range keys {
			workers.Go(func() error {
				err := c.copyKey(ctx, source, history[0].Key)
				for model.CodeOf(err) == model.CodePreconditionFailed || model.CodeOf(err) == model.CodeNoSuchVersion {
					err = c.copyKey(ctx, source, history[0].Key) // A client has changed the key since the plan.
				}
				return err
			})
		}
		return nil
	})
	return cmp.Or(workers.Wait(), walkErr)
}

func (c *copier) copyKey(ctx context.Context, source *model.Bucket, key string) error {
	uploads, err := indexread.ReadKey(ctx, c.index, source, key)
	// The operator has rejected the uploads behind a delete marker.
	if end := slices.IndexFunc(uploads, func(upload *model.Object) bool { return upload.IsDeleteMarker }); end >= 0 {
		uploads = uploads[:end]
	}
	if err != nil || len(uploads) == 0 {
		return err
	}
	slices.Reverse(uploads)
	// A later run of salvage may have added an earlier upload.
	slices.SortStableFunc(uploads, compareSalvagedVersions)
	name := ObjectName{
		Bucket: cmp.Or(findHeader(uploads[0], bucketHeader), strings.TrimPrefix(source.Name, objectBucketPrefix)),
		Key:    key,
	}
	bucket, target, err := c.readTarget(ctx, name, uploads)
	if err != nil {
		return err
	}
	steps := planCopies(uploads, target)
	ambiguity := findAmbiguity(uploads, target, steps)
	if c.IsDryRun {
		return c.reportSteps(name, bucket, steps, ambiguity)
	}
	if bucket.ID == 0 && slices.ContainsFunc(steps, func(step copyStep) bool { return step.needsLink }) {
		if err := c.recreateBucket(ctx, bucket); err != nil {
			return err
		}
		return c.copyKey(ctx, source, key) // Somebody else may have created the bucket first.
	}
	receipts, err := c.linkUploads(ctx, source, bucket, uploads, steps, target)
	if err != nil {
		return err
	}
	for index, upload := range uploads {
		if steps[index].outcome.IsCopied() {
			if err := c.abortCompletedUpload(ctx, bucket, upload); err != nil {
				return err
			}
		}
	}
	if err := c.reportSteps(name, bucket, steps, ambiguity); err != nil {
		return err
	}
	return c.removeCopiedUploads(ctx, source, name, uploads, steps, receipts)
}

// abortCompletedUpload removes the multipart upload from which salvaged was assembled, if the backup has it as
// unfinished. Its parts would outlast a DELETE of the object.
func (c *copier) abortCompletedUpload(ctx context.Context, bucket *model.Bucket, salvaged *model.Object) error {
	id, _ := strconv.ParseUint(findHeader(salvaged, uploadHeader), 10, 64) // It is zero without the header.
	if id == 0 || id > max(c.lastRestoredID, c.chain[len(c.chain)-1].LastID) {
		return nil
	}
	_, err := c.index.Commit(ctx, indexcmd.Command{AbortUpload: &indexcmd.UploadRef{
		Target: indexcmd.ObjectKey{Bucket: bucket.ID, Key: salvaged.Key}, ID: model.UploadID(id),
	}})
	if code := model.CodeOf(err); code == model.CodeNoSuchUpload || code == model.CodeNoSuchBucket {
		return nil
	}
	return err
}

func (c *copier) recreateBucket(ctx context.Context, template *model.Bucket) error {
	if _, err := c.buckets.ensureBucket(ctx, *template); err != nil {
		return err
	}
	return writeReceipts(ctx, c.buckets, []string{formatReceiptKey(recreatedPrefix, template.Name, "", "")})
}

func (c *copier) reportSteps(name ObjectName, bucket *model.Bucket, steps []copyStep, ambiguity Ambiguity) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRecreated := (bucket.Creator == recreatedBucketCreator || bucket.Creator == confirmedBucketCreator) &&
		(bucket.ID == 0 || uint64(bucket.ID) > c.lastRestoredID)
	if isRecreated && slices.ContainsFunc(steps, func(step copyStep) bool { return step.outcome.IsCopied() }) &&
		!slices.Contains(c.report.CreatedBuckets, bucket.Name) {
		c.report.CreatedBuckets = append(c.report.CreatedBuckets, bucket.Name)
	}
	for _, step := range steps {
		c.report.UploadCounts[step.outcome]++
		if err := c.OnUpload(name, step.outcome); err != nil {
			return err
		}
	}
	if ambiguity == "" {
		return nil
	}
	c.report.AmbiguousKeyCounts[ambiguity]++
	return c.OnAmbiguity(name, ambiguity)
}

// readTarget returns a bucket without an ID, the template for its creation, if the index lacks it.
func (c *copier) readTarget(
	ctx context.Context, name ObjectName, uploads []*model.Object,
) (bucket *model.Bucket, target targetKey, err error) {
	if bucket, err = c.buckets.findBucket(ctx, name.Bucket); err != nil {
		return nil, target, err
	}
	if target.versions, err = indexread.ReadKey(ctx, c.index, bucket, name.Key); err != nil {
		return nil, target, err
	}
	if bucket != nil && bucket.Creator == recreatedBucketCreator && len(target.versions) == 0 {
		// A delete by version ID may have changed Creator since the bucket was cached.
		current, err := indexread.FindBucket(ctx, c.index, name.Bucket)
		if err != nil {
			return nil, target, err
		}
		if current != nil && current.ID == bucket.ID {
			bucket = current
		}
	}
	hasClients := !c.index.GetState().IsClosed || c.hasAdmittedKey
	if bucket == nil {
		bucket = &model.Bucket{Name: name.Bucket, Creator: recreatedBucketCreator, Versioning: model.VersioningEnabled}
		// An adopted index begins without buckets, so a client can delete only one that an earlier run has created.
		mayBeDeleted := hasClients || c.wasOpen
		if c.lastRestoredID == 0 {
			mayBeDeleted, err = hasReceipt(ctx, c.buckets, formatReceiptKey(recreatedPrefix, name.Bucket, "", ""))
		}
		if mayBeDeleted {
			bucket.Creator = confirmedBucketCreator
		}
	}
	target.lastRestoredID, target.isConfirmed = c.lastRestoredID, c.ConfirmedKeys[name]
	target.completeUntil = c.completeUntil
	target.isPublicByPolicy = c.IsPublicByPolicy(bucket, name.Key)
	checksAbsence := !c.hasEveryDeleteMarker(bucket, uploads) && !c.IncludesAbsentKeys
	target.mayBeDeleted, target.mayBeDeletedBetweenRestores = hasClients && checksAbsence, c.wasOpen && checksAbsence
	target.chain = c.chain
	if err == nil {
		err = c.readEarlierRuns(ctx, name, uploads, &target)
	}
	return bucket, target, err
}

// hasEveryDeleteMarker reports whether CopyBack creates bucket, or has created it since the restore that lost uploads,
// and no lifecycle rule can have removed the marker of a client's DELETE. uploads are oldest first.
func (c *copier) hasEveryDeleteMarker(bucket *model.Bucket, uploads []*model.Object) bool {
	point := c.chain.FindPoint(getWrittenAt(uploads[len(uploads)-1]))
	if c.lastRestoredID == 0 && point.LastID != 0 {
		return false // An adoption sets recreatedBucketCreator although clients may have deleted a bucket of that name.
	}
	return bucket.Creator == recreatedBucketCreator && len(bucket.Lifecycle) == 0 &&
		(bucket.ID == 0 || uint64(bucket.ID) > point.LastID)
}

// readEarlierRuns sets the fields of target that describe what CopyBack has done to the key.
func (c *copier) readEarlierRuns(
	ctx context.Context, name ObjectName, uploads []*model.Object, target *targetKey,
) (err error) {
	target.copiedUploads = map[string]bool{}
	for _, upload := range uploads {
		isCopied, err := hasReceipt(ctx, c.buckets, formatCopiedKey(name, upload))
		if err != nil {
			return err
		}
		target.copiedUploads[formatUploadIdentity(upload)] = isCopied && findHeader(upload, idHeader) != ""
	}
	if len(target.versions) == 0 || uint64(target.versions[0].Version) <= c.lastRestoredID {
		return nil
	}
	target.linkedReceipt, err = findReceipt(ctx, c.buckets, formatLinkedKey(name, target.versions[0].Version))
	if err == nil {
		target.replacedVersions, err = c.readReplacedVersions(ctx, name)
	}
	return err
}

func (c *copier) readReplacedVersions(ctx context.Context, name ObjectName) ([]*model.Object, error) {
	archive, err := c.buckets.findBucket(ctx, formatBucketName(replacedBucketPrefix, name.Bucket))
	if err != nil {
		return nil, err
	}
	return indexread.ReadKey(ctx, c.index, archive, name.Key)
}

// linkUploads returns the receipts for the versions that it, or an interrupted run, has created.
func (c *copier) linkUploads(
	ctx context.Context, source, bucket *model.Bucket, uploads []*model.Object, steps []copyStep, target targetKey,
) (receipts []model.Object, err error) {
	var newestVersion, nullVersion, keptVersion model.VersionID
	for _, version := range slices.Backward(target.versions) {
		newestVersion = version.Version
		if version.IsNullVersion && !version.IsDeleteMarker {
			nullVersion = version.Version
		}
	}
	for index, upload := range uploads {
		name := ObjectName{Bucket: bucket.Name, Key: upload.Key}
		if !steps[index].needsLink {
			if version := findSharingVersion(target.versions, upload); version != nil {
				receipts = append(receipts, buildLinkedReceipt(name, version.Version, upload))
			}
			continue
		}
		if bucket.Versioning != model.VersioningEnabled && nullVersion != 0 {
			if keptVersion, err = c.keepReplacedVersion(ctx, bucket, upload.Key, nullVersion, keptVersion); err != nil {
				return nil, err
			}
		}
		result, err := c.index.Commit(ctx, indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
			Target:       indexcmd.ObjectKey{Bucket: bucket.ID, Key: upload.Key},
			SourceBucket: source.ID, SourceVersion: upload.Version, IfNewest: newestVersion,
			Attributes: buildOriginalAttributes(upload, steps[index].outcome), KeepsKeyPrivate: !target.isConfirmed,
		}})
		if err != nil {
			return nil, err
		}
		newestVersion, nullVersion = result.Version, result.Version
		receipts = append(receipts, buildLinkedReceipt(name, result.Version, upload))
	}
	return receipts, nil
}

// keepReplacedVersion saves a version that is about to be overwritten, because the upload that replaces
// it may never have been acknowledged. It returns the new version. newestKept is its last result for key, or zero.
func (c *copier) keepReplacedVersion(
	ctx context.Context, bucket *model.Bucket, key string, version, newestKept model.VersionID,
) (model.VersionID, error) {
	archiveName := formatBucketName(replacedBucketPrefix, bucket.Name)
	archive, err := c.buckets.ensureOwnBucket(ctx, buildSalvageBucket(archiveName))
	if err == nil {
		err = c.buckets.removeImplicitExpiry(ctx, archive)
	}
	if err != nil {
		return 0, err
	}
	if newestKept == 0 {
		kept, err := indexread.ReadKey(ctx, c.index, archive, key)
		if err != nil {
			return 0, err
		}
		if len(kept) > 0 {
			newestKept = kept[0].Version
		}
	}
	result, err := c.index.Commit(ctx, indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
		Target:       indexcmd.ObjectKey{Bucket: archive.ID, Key: key},
		SourceBucket: bucket.ID, SourceVersion: version, IfNewest: newestKept, KeepsKeyPrivate: true,
	}})
	return result.Version, err
}

// removeCopiedUploads replaces the copies in the salvage bucket by receipts, so that a later DELETE of
// the object frees and erases its bytes. A salvage that was interrupted may not have written the receipts.
func (c *copier) removeCopiedUploads(
	ctx context.Context, source *model.Bucket, name ObjectName, uploads []*model.Object, steps []copyStep,
	receipts []model.Object,
) error {
	var deletions []indexcmd.Command
	for index, upload := range uploads {
		if steps[index].outcome.IsCopied() {
			salvagedKey := formatReceiptKey(salvagedPrefix, name.Bucket, name.Key, findHeader(upload, idHeader))
			receipts = append(receipts,
				model.Object{Key: formatCopiedKey(name, upload)}, model.Object{Key: salvagedKey},
				buildOriginReceipt(name, upload, c.chain[len(c.chain)-1]))
			deletions = append(deletions, buildVersionDeletion(source, upload))
		}
	}
	if len(receipts) == 0 {
		return nil
	}
	if err := storeReceipts(ctx, c.buckets, receipts); err != nil {
		return err
	}
	return commitCommands(ctx, c.index, deletions)
}

// publishConfirmedKeys gives the public ACL back to confirmed keys that an earlier run has made private.
func (c *copier) publishConfirmedKeys(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(copyBackConcurrency)
	for name := range c.ConfirmedKeys {
		workers.Go(func() error {
			if err := c.publishKey(ctx, name); err != nil {
				return fmt.Errorf("publish %q: %w", name.Bucket+"/"+name.Key, err)
			}
			return nil
		})
	}
	return workers.Wait()
}

func (c *copier) publishKey(ctx context.Context, name ObjectName) error {
	bucket, err := c.buckets.findBucket(ctx, name.Bucket)
	if err != nil {
		return err
	}
	versions, err := indexread.ReadKey(ctx, c.index, bucket, name.Key)
	if len(versions) == 0 || HoldsCopies(bucket) || !hadPublicACL(versions[0]) || versions[0].Attributes.IsPublic {
		return err
	}
	if wasPublic, err := c.isCopyOfPublicUpload(ctx, name, versions[0]); !wasPublic {
		return err
	}
	receipt := formatReceiptKey(publishedPrefix, name.Bucket, name.Key, versions[0].FormatETag())
	if wasPublished, err := hasReceipt(ctx, c.buckets, receipt); wasPublished || err != nil {
		return err
	}
	if !c.IsDryRun {
		_, err = c.index.Commit(ctx, indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target:  indexcmd.ObjectKey{Bucket: bucket.ID, Key: name.Key},
			Version: versions[0].Version, IsPublic: new(true), SkipsHistory: true,
		}})
		if err == nil {
			err = writeReceipts(ctx, c.buckets, []string{receipt})
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.PublishedCount++
	return err
}
