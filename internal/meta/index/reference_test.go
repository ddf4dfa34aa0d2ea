package index

import (
	"maps"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// reference is a plain in-memory model of one bucket, against which the index is compared.
type reference struct {
	// writtenDates holds the second of each key's last object.
	writtenDates map[string]int64
	versioning   model.Versioning
	// versions has each key's versions, newest first.
	versions map[string][]model.Object
	uploads  map[model.UploadID]*referenceUpload
	lastID   uint64
}

type referenceUpload struct {
	key        string
	isInternal bool
	staged     []model.BlobRef
	parts      map[int]model.Part
}

func (r *reference) assignID() uint64 {
	r.lastID++
	return r.lastID
}

func (r *reference) findVersion(key string, version model.VersionID) *model.Object {
	for i, object := range r.versions[key] {
		if version == model.LatestVersion || version == object.Version ||
			(version == model.NullVersion && object.IsNullVersion) {
			return &r.versions[key][i]
		}
	}
	return nil
}

func (r *reference) removeVersion(key string, version model.VersionID) (result indexcmd.CommandResult) {
	if object := r.findVersion(key, version); object != nil {
		result = indexcmd.CommandResult{
			Version: object.Version, IsNullVersion: object.IsNullVersion, IsDeleteMarker: object.IsDeleteMarker,
		}
		r.versions[key] = slices.DeleteFunc(r.versions[key], func(other model.Object) bool {
			return other.Version == result.Version
		})
	}
	return result
}

func (r *reference) addVersion(object model.Object, now int64) indexcmd.CommandResult {
	object.Version, object.ModifiedAt, object.PromotedAt = model.VersionID(r.assignID()), now, 0
	object.IsNullVersion, object.History = r.versioning != model.VersioningEnabled, object.History.CopyForSharedBlobs()
	object.Origin = model.VersionOrigin{IsKnown: r.versioning != model.VersioningOff}
	latest := r.findVersion(object.Key, model.LatestVersion)
	if object.Origin.IsKnown && latest != nil && !latest.IsDeleteMarker {
		object.Origin.Predecessor = latest.Version
	}
	object.SharesDate = !object.IsDeleteMarker && r.writtenDates[object.Key] == now/1000
	if !object.IsDeleteMarker {
		r.writtenDates[object.Key] = now / 1000
		for index, older := range r.versions[object.Key] {
			if !older.IsDeleteMarker && older.ModifiedAt/1000 == now/1000 {
				r.versions[object.Key][index].SharesDate = true
			}
		}
	}
	if object.IsNullVersion {
		r.removeVersion(object.Key, model.NullVersion)
	}
	r.versions[object.Key] = slices.Insert(r.versions[object.Key], 0, object)
	return indexcmd.CommandResult{
		Version: object.Version, IsNullVersion: object.IsNullVersion,
		IsDeleteMarker: object.IsDeleteMarker, ModifiedAt: now,
	}
}

func buildFailure(code model.Code) indexcmd.CommandResult {
	return indexcmd.CommandResult{Error: &model.Error{Code: code}}
}

func (r *reference) checkCondition(key string, condition indexcmd.Condition) model.Code {
	latest := r.findVersion(key, model.LatestVersion)
	exists := latest != nil && !latest.IsDeleteMarker
	switch {
	case condition.IfMatch != "" && !exists:
		return model.CodeNoSuchKey
	case condition.IfAbsent && exists, condition.IfMatch != "" && condition.IfMatch != latest.FormatETag():
		return model.CodePreconditionFailed
	}
	return ""
}

func (r *reference) applyCommand(command indexcmd.Command, now int64) (result indexcmd.CommandResult) {
	switch {
	case command.PutObject != nil:
		put := command.PutObject
		if code := r.checkCondition(put.Object.Key, put.Condition); code != "" {
			return buildFailure(code)
		}
		delete(r.uploads, put.Upload)
		return r.addVersion(put.Object, now)
	case command.DeleteObject != nil:
		key, version := command.DeleteObject.Target.Key, command.DeleteObject.Version
		if version == model.LatestVersion && r.versioning != model.VersioningOff {
			return r.addVersion(model.Object{Key: key, IsDeleteMarker: true}, now)
		}
		newest := r.findVersion(key, model.LatestVersion)
		wasNewest := newest != nil && newest == r.findVersion(key, version)
		var removedDate int64
		if wasNewest && !newest.IsDeleteMarker {
			removedDate = newest.ModifiedAt / 1000
		}
		result = r.removeVersion(key, version)
		if remaining := r.versions[key]; wasNewest && len(remaining) > 0 && !remaining[0].IsDeleteMarker {
			remaining[0].PromotedAt = now
			remaining[0].SharesDate = remaining[0].SharesDate || remaining[0].ModifiedAt/1000 == removedDate
		}
		return result
	case command.UpdateObject != nil:
		return r.updateObject(command.UpdateObject, now)
	case command.RewriteObject != nil:
		return r.rewriteObject(command.RewriteObject, now)
	case command.UpdateBucket != nil:
		r.versioning = command.UpdateBucket.Versioning
	case command.CreateUpload != nil:
		result.Upload = model.UploadID(r.assignID())
		upload := command.CreateUpload.Upload
		r.uploads[result.Upload] = &referenceUpload{
			key: upload.Key, isInternal: upload.IsInternal, parts: map[int]model.Part{},
		}
	case command.StageBlob != nil:
		upload := r.uploads[command.StageBlob.Upload.ID]
		upload.staged = append(upload.staged, command.StageBlob.Blob)
	case command.PutPart != nil:
		upload, part := r.uploads[command.PutPart.Upload.ID], command.PutPart.Part
		part.Revision, result.ModifiedAt = r.assignID(), now
		upload.parts[part.Number], upload.staged = part, upload.staged[len(part.Blobs)-1:]
	case command.AbortUpload != nil:
		delete(r.uploads, command.AbortUpload.ID)
	case command.CompleteUpload != nil:
		complete := command.CompleteUpload
		object := complete.Object
		if code := r.checkCondition(object.Key, complete.Condition); code != "" {
			return buildFailure(code)
		}
		for _, part := range object.Parts {
			object.Blobs = append(object.Blobs, r.uploads[complete.Upload.ID].parts[part.Number].Blobs...)
		}
		delete(r.uploads, complete.Upload.ID)
		return r.addVersion(object, now)
	}
	return result
}

func (r *reference) updateObject(update *indexcmd.UpdateObject, now int64) indexcmd.CommandResult {
	object := r.findVersion(update.Target.Key, update.Version)
	switch {
	case update.Version == model.LatestVersion && (object == nil || object.IsDeleteMarker):
		return buildFailure(model.CodeNoSuchKey)
	case object == nil:
		return buildFailure(model.CodeNoSuchVersion)
	case object.IsDeleteMarker:
		return buildFailure(model.CodeMethodNotAllowed)
	}
	if !slices.Equal(object.Attributes.Tags, update.Tags) {
		object.RecordAttributeChange(now, update.Tags, r.versioning == model.VersioningEnabled)
	}
	object.Attributes.Tags = update.Tags
	return indexcmd.CommandResult{
		Version: object.Version, IsNullVersion: object.IsNullVersion, ModifiedAt: object.ModifiedAt,
	}
}

func (r *reference) rewriteObject(rewrite *indexcmd.RewriteObject, now int64) indexcmd.CommandResult {
	latest := r.findVersion(rewrite.Target.Key, model.LatestVersion)
	if latest == nil || latest.IsDeleteMarker {
		return buildFailure(model.CodeNoSuchKey)
	}
	if code := r.checkCondition(latest.Key, rewrite.Condition); code != "" {
		return buildFailure(code)
	}
	if r.versioning == model.VersioningEnabled || !latest.IsNullVersion {
		return buildFailure(model.CodeUnavailable)
	}
	object := *latest
	object.ReplaceAttributes(rewrite.Attributes, latest.ModifiedAt)
	return r.addVersion(object, now)
}

// listItem is an entry of a listing, or a common prefix, which has no ID.
type listItem struct {
	key      string
	id       uint64
	isLatest bool
}

func (r *reference) listVersions(allVersions bool) (items []listItem) {
	for _, key := range slices.Sorted(maps.Keys(r.versions)) {
		for i, object := range r.versions[key] {
			if allVersions || (i == 0 && !object.IsDeleteMarker) {
				items = append(items, listItem{key, uint64(object.Version), i == 0})
			}
		}
	}
	return items
}

func (r *reference) listUploads() (items []listItem) {
	for _, id := range slices.Sorted(maps.Keys(r.uploads)) {
		if !r.uploads[id].isInternal {
			items = append(items, listItem{key: r.uploads[id].key, id: uint64(id)})
		}
	}
	return sortItems(items)
}

func sortItems(items []listItem) []listItem {
	slices.SortStableFunc(items, func(a, b listItem) int { return strings.Compare(a.key, b.key) })
	return items
}

// selectItems applies the prefix, the delimiter and the start of a range to a whole listing.
func selectItems(items []listItem, listRange indexquery.ListRange) (selected []listItem) {
	for _, item := range items {
		suffix, hasPrefix := strings.CutPrefix(item.key, listRange.Prefix)
		if before, _, isGrouped := strings.Cut(suffix, listRange.Delimiter); isGrouped && listRange.Delimiter != "" {
			item = listItem{key: listRange.Prefix + before + listRange.Delimiter}
		}
		if hasPrefix && item.key > listRange.After {
			selected = append(selected, item)
		}
	}
	return slices.Compact(selected)
}

func (r *reference) listLiveBlobs() (blobs []model.BlobRef) {
	for _, versions := range r.versions {
		for _, object := range versions {
			blobs = append(blobs, object.Blobs...)
		}
	}
	return blobs
}
