package rewind

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

var errBytesLost = errors.New("the bytes were collected")

// bucketRewinder executes the plans of one bucket.
type bucketRewinder struct {
	*rewinder
	planner

	exportMutex  sync.Mutex
	exportBucket *model.Bucket
	// isExportPrepared means that exportBucket was opened with mayCreate.
	isExportPrepared bool
}

// source is the manifest from which a version's bytes are copied, or why they cannot be.
type source struct {
	object *model.Object
	err    error
}

// keyRewinder executes one plan.
type keyRewinder struct {
	*bucketRewinder
	*keyPlan
	sources map[*indexquery.ListedObject]source
}

func (b *bucketRewinder) executePlans(ctx context.Context, plans []*keyPlan) error {
	if err := b.skipChangedKeys(ctx, plans); err != nil {
		return err
	}
	if err := b.lockExportBucket(ctx, plans); err != nil {
		return err
	}
	sources, err := b.findSources(ctx, plans)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(b.Concurrency)
	for _, plan := range plans {
		workers.Go(func() error {
			if ctx.Err() == nil {
				keyRewinder{b, plan, sources}.executePlan(ctx)
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

// skipChangedKeys replaces the plans that the index would refuse. It also decides a dry run.
func (b *bucketRewinder) skipChangedKeys(ctx context.Context, plans []*keyPlan) error {
	var keys []string
	for _, plan := range plans {
		keys = append(keys, plan.key)
	}
	changes, err := b.guard.FindChangedKeys(ctx, b.bucket.Name, keys...)
	for index, isChanged := range changes {
		if isChanged {
			plans[index] = b.planKey(plans[index].formerHistory, plans[index].liveHistory, true)
		}
	}
	return err
}

// findSources reads the former manifests of the versions whose bytes no live version has, and looks for their blobs.
func (b *bucketRewinder) findSources(
	ctx context.Context, plans []*keyPlan,
) (map[*indexquery.ListedObject]source, error) {
	var versions []*indexquery.ListedObject
	for _, plan := range plans {
		if versions = append(versions, plan.removed...); plan.isWritten() && plan.former != nil && plan.holder == nil {
			versions = append(versions, plan.former)
		}
	}
	if len(versions) == 0 {
		return nil, nil
	}
	objects, err := b.resolveVersions(ctx, b.formerIndex, versions...)
	if err != nil {
		return nil, err
	}
	found, err := b.findReplacedSources(ctx, objects)
	if err != nil {
		return nil, err
	}
	sources := map[*indexquery.ListedObject]source{}
	for index, version := range versions {
		sources[version] = found[index]
	}
	return sources, nil
}

// findReplacedSources is checkSources, but continues with the blobs that have replaced the missing ones.
func (b *bucketRewinder) findReplacedSources(ctx context.Context, objects []*model.Object) ([]source, error) {
	sources, err := b.checkSources(ctx, objects)
	if err != nil || !slices.ContainsFunc(sources, func(found source) bool { return found.err != nil }) {
		return sources, err
	}
	var successors []*model.Object
	var sourceIndexes []int
	for index := range sources {
		if found := &sources[index]; found.err != nil {
			listed, err := b.listSuccessors(ctx, found.object)
			found.err = cmp.Or(err, found.err)
			successors = append(successors, listed...)
			sourceIndexes = append(sourceIndexes, slices.Repeat([]int{index}, len(listed))...)
		}
	}
	if len(successors) == 0 {
		return sources, nil
	}
	checkSuccessors := b.findReplacedSources
	if b.SearchDisks != nil {
		checkSuccessors = b.checkSources // The search has listed the successors of those too.
	}
	replaced, err := checkSuccessors(ctx, successors)
	for position, found := range replaced {
		// A version is lost only if each list of its blobs is.
		if former := &sources[sourceIndexes[position]]; errors.Is(former.err, errBytesLost) || found.err == nil {
			*former = found
		}
	}
	return sources, err
}

// listSuccessors repeats the first error, since a search can take hours.
func (b *bucketRewinder) listSuccessors(ctx context.Context, object *model.Object) (listed []*model.Object, _ error) {
	if b.SearchDisks == nil && b.replacements == nil && b.replacementsErr == nil {
		b.replacements, b.replacementsErr = loadReplacements(b.ScanLaterBatches)
	}
	switch {
	case b.replacementsErr != nil:
	case b.SearchDisks != nil:
		listed, b.replacementsErr = b.SearchDisks(ctx, b.bucket.Name, object)
	default:
		listed, b.replacementsErr = b.replacements.listSuccessors(object)
	}
	return listed, b.replacementsErr
}

// checkSources returns a source for each of objects.
func (b *bucketRewinder) checkSources(ctx context.Context, objects []*model.Object) (sources []source, _ error) {
	var blobs []model.BlobRef
	for _, object := range objects {
		blobs = append(blobs, object.Blobs...)
	}
	missing, nodeErr, err := b.cluster.FindMissingBlobs(ctx, blobs)
	isMissing := func(blob model.BlobRef) bool {
		_, isListed := missing[blob.ID]
		return isListed
	}
	for _, object := range objects {
		found := source{object: object}
		if object.Size > 0 && slices.ContainsFunc(object.Blobs, isMissing) {
			if found.err = nodeErr; nodeErr == nil {
				found.err = errBytesLost
			}
		}
		sources = append(sources, found)
	}
	return sources, err
}

func (b *bucketRewinder) resolveVersions(
	ctx context.Context, index indexread.Index, versions ...*indexquery.ListedObject,
) ([]*model.Object, error) {
	lookups := make([]indexquery.ResolveQuery, len(versions))
	for position, version := range versions {
		lookups[position] = indexquery.ResolveQuery{Bucket: b.bucket.Name, Key: version.Key, Version: version.Version}
	}
	objects, err := indexread.ResolveVersions(ctx, index, lookups)
	if err == nil && slices.Contains(objects, nil) {
		err = model.Errorf(model.CodeNoSuchVersion, "a listed version was removed")
	}
	return objects, err
}

func (k keyRewinder) executePlan(ctx context.Context) {
	k.restoreLocks(ctx)
	for _, version := range k.removed {
		isCopied, err := k.exportVersion(ctx, version)
		if isCopied || err != nil {
			k.reportOutcome(ActionExport, version, err)
		}
		if _, isLocked := k.copyLocks[getContentID(version)]; isLocked && isCopied && err == nil {
			k.reportOutcome(ActionRelock, nil, nil)
		}
	}
	var updateErr error
	for _, update := range k.updates {
		updateErr = errors.Join(updateErr, k.updateAttributes(ctx, update))
	}
	if len(k.updates) > 0 {
		k.reportOutcome(ActionRetag, nil, updateErr)
	}
	var err error
	if k.isWritten() {
		err = k.changeCurrentObject(ctx)
	}
	if k.isWritten() || k.action == ActionSkip {
		k.reportOutcome(k.action, k.former, err)
	}
	if k.isMadePrivate && err == nil && updateErr == nil {
		k.reportOutcome(ActionPrivate, nil, nil)
	}
}

func (k keyRewinder) reportOutcome(action Action, version *indexquery.ListedObject, err error) {
	event := Event{Action: action, Bucket: k.bucket.Name, Key: k.key}
	isOvertaken := slices.Contains([]model.Code{model.CodePreconditionFailed, model.CodeNoSuchKey,
		model.CodeNoSuchVersion},
		model.CodeOf(err))
	switch {
	case errors.Is(err, errBytesLost):
		event.Action = ActionLost
	case isOvertaken && action != ActionExport:
		event.Action = ActionSkip
	case err != nil:
		event.Action, event.Err = ActionFailed, err
	}
	if slices.Contains([]Action{ActionKeep, ActionExport, ActionLost}, event.Action) {
		event.Version = version
	}
	k.reportEvent(event)
}

// commit changes the key, unless a client has done so during the run.
func (k keyRewinder) commit(ctx context.Context, command indexcmd.Command) (err error) {
	if !k.IsDryRun {
		command.IgnoresQuota, command.Rewind = true, k.guard.ID
		_, err = k.cluster.Commit(ctx, command)
	}
	return err
}

func (k keyRewinder) getTarget() indexcmd.ObjectKey {
	return indexcmd.ObjectKey{Bucket: k.bucket.ID, Key: k.key}
}

func (k keyRewinder) updateAttributes(ctx context.Context, update attributeUpdate) error {
	command := &indexcmd.UpdateObject{
		Target: k.getTarget(), Version: update.version, SetTags: true, Tags: update.attributes.Tags,
	}
	// A version keeps a public ACL that the bucket would now refuse.
	if isPublic := update.attributes.IsPublic; k.bucket.CheckNewACL(isPublic) == nil {
		command.IsPublic = &isPublic
	}
	return k.commit(ctx, indexcmd.Command{UpdateObject: command})
}

func (k keyRewinder) changeCurrentObject(ctx context.Context) error {
	found, isVersioned := k.sources[k.former], k.bucket.Versioning == model.VersioningEnabled
	if found.err != nil {
		return found.err
	}
	if k.displaced != nil {
		if err := k.keepDisplacedVersion(ctx); err != nil {
			return err
		}
	}
	// IfReversible protects the null version if a client suspends versioning meanwhile.
	condition := indexcmd.Condition{IfVersion: k.current, IfAbsent: k.current == 0, IfReversible: isVersioned}
	switch {
	case k.IsDryRun:
		return nil
	case k.former == nil:
		deletion := &indexcmd.DeleteObject{Target: k.getTarget(), Condition: condition}
		return k.commit(ctx, indexcmd.Command{DeleteObject: deletion})
	case k.holder != nil && isVersioned:
		return k.commit(ctx, indexcmd.Command{LinkVersion: &indexcmd.LinkVersion{
			Target: k.getTarget(), SourceBucket: k.bucket.ID, SourceVersion: k.holder.Version, IfNewest: k.newest,
			Attributes: &k.attributes,
		}})
	case k.holder != nil:
		objects, err := k.resolveVersions(ctx, k.cluster, k.holder)
		if err != nil {
			return err
		}
		found.object = objects[0]
	}
	return k.cluster.CopyObject(ctx, Copy{
		Source: found.object, Bucket: k.bucket, Attributes: k.attributes, Lock: k.copyLocks[getContentID(k.former)],
		Condition: condition, Rewind: k.guard.ID,
	})
}

// readExportedVersions returns the export bucket, which may be nil unless it is created, and the key's versions.
func (k keyRewinder) readExportedVersions(ctx context.Context, mayCreate bool) (*model.Bucket, []*model.Object, error) {
	bucket, err := k.openExportBucket(ctx, mayCreate && !k.IsDryRun)
	if err != nil {
		return nil, nil, err
	}
	versions, err := indexread.ReadKey(ctx, k.cluster, bucket, k.key)
	return bucket, versions, err
}

func (b *bucketRewinder) openExportBucket(ctx context.Context, mayCreate bool) (_ *model.Bucket, err error) {
	b.exportMutex.Lock()
	defer b.exportMutex.Unlock()
	if b.exportBucket == nil || (mayCreate && !b.isExportPrepared) {
		b.exportBucket, err = b.cluster.OpenExportBucket(ctx, b.bucket.Name, mayCreate)
		b.isExportPrepared = mayCreate
	}
	return b.exportBucket, err
}

// hasCopy reports whether an earlier run has exported version.
func hasCopy(exported []*model.Object, version *indexquery.ListedObject) bool {
	return slices.ContainsFunc(exported, func(object *model.Object) bool {
		expected := version.Details
		return !object.IsDeleteMarker && (contentID{object.GetFirstVersion(), object.MD5}) == getContentID(version) &&
			slices.Equal(object.Attributes.Headers, expected.Attributes.Headers) &&
			slices.Equal(object.Attributes.Tags, expected.Attributes.Tags)
	})
}

func getPrivateAttributes(version *indexquery.ListedObject) model.Attributes {
	attributes := version.Details.Attributes
	attributes.IsPublic = false
	return attributes
}

func (k keyRewinder) keepDisplacedVersion(ctx context.Context) error {
	bucket, exported, err := k.readExportedVersions(ctx, true)
	if err == nil && !k.IsDryRun && !hasCopy(exported, k.displaced) {
		link := &indexcmd.LinkVersion{
			Target: indexcmd.ObjectKey{Bucket: bucket.ID, Key: k.key}, SourceBucket: k.bucket.ID,
			SourceVersion: k.displaced.Version, Attributes: new(getPrivateAttributes(k.displaced)),
		}
		if len(exported) > 0 {
			link.IfNewest = exported[0].Version
		}
		_, err = k.cluster.Commit(ctx, indexcmd.Command{LinkVersion: link, IgnoresQuota: true})
	}
	if err != nil {
		return fmt.Errorf("keep the later upload: %w", err)
	}
	k.reportOutcome(ActionKeep, k.displaced, nil)
	return nil
}

// exportVersion returns false and nil if an earlier run has done it.
func (k keyRewinder) exportVersion(ctx context.Context, version *indexquery.ListedObject) (isCopied bool, err error) {
	found := k.sources[version]
	bucket, exported, err := k.readExportedVersions(ctx, found.err == nil)
	switch {
	case err != nil || hasCopy(exported, version):
		return false, err
	case found.err != nil || k.IsDryRun:
		return found.err == nil, found.err
	}
	lock := k.copyLocks[getContentID(version)]
	request := Copy{Source: found.object, Bucket: bucket, Attributes: getPrivateAttributes(version), Lock: lock}
	return true, k.cluster.CopyObject(ctx, request)
}
