// Package undo returns the keys of a versioned bucket to their state at an earlier time.
//
// It only adds versions: a delete marker, or a version that shares the blobs of an earlier one. So it
// moves no bytes and destroys nothing, and another undo can reverse it. Each change is conditional on
// the key's newest version, so it never overrides a write that a client made after the undo began.
package undo

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

const (
	// maxCommitAttempts and retryDelay outlast a few elections in a row.
	maxCommitAttempts = 5
	retryDelay        = time.Second
)

// Index is the metadata group. *metaclient.Client implements it.
type Index interface {
	indexread.Index
	CommitAll(ctx context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error)
}

// Options configure a run.
type Options struct {
	Bucket, Prefix string
	Time           time.Time
	// UndoesOnlyDeletes keeps the uploads and overwrites after Time.
	UndoesOnlyDeletes bool
	IsDryRun          bool
	// AssumesNoLostChanges states that no overwritten key lost a delete or a change of attributes in a restore,
	// and that no key did if the index does not show whether Time lies in a lost period.
	AssumesNoLostChanges bool
	// OnKey receives each action once it is done, and OnProgress the counts after each page of keys.
	OnKey      func(key string, action Action)
	OnProgress func(*Report)
	// OnPrivateKey receives each key that gets a private version for a public one, because the bucket refuses that ACL.
	OnPrivateKey func(key string)
	// OnUnknownAttributes receives each key that Report.UnknownAttributesCount counts.
	OnUnknownAttributes func(key string)
}

// Report is the outcome of a run.
type Report struct {
	// KeyCount counts the keys under the prefix that have any version or delete marker.
	KeyCount     int64            `json:"keys"`
	ActionCounts map[Action]int64 `json:"actions"`
	PrivateCount int64            `json:"made_private"`
	// UnknownAttributesCount counts the keys whose version returned as private with its last tags, because the index
	// does not show the tags and the ACL of Options.Time.
	UnknownAttributesCount int64 `json:"unknown_attributes"`
	// ReversalTime precedes every version that this or an earlier undo to the same time has added. It is zero if
	// there is none.
	ReversalTime time.Time `json:"reverse_with,omitzero"`
	// RestoredAt is zero unless a restore at that time has lost the changes around Options.Time. Any later delete or
	// change of attributes may then be the repetition of one that preceded Options.Time.
	RestoredAt time.Time `json:"restored_at,omitzero"`
}

type undoer struct {
	Options
	index  Index
	bucket *model.Bucket
	// lastVersion is the newest version that can have existed when the run began.
	lastVersion model.VersionID
	// startIndex precedes every change that a client made after the run began.
	startIndex model.LogIndex
	report     Report
}

// Run can be interrupted and repeated. It commits one page of keys at a time, which leaves most of the
// metadata group to the clients.
func Run(ctx context.Context, index Index, options Options) (*Report, error) {
	bucket, err := indexread.FindBucket(ctx, index, options.Bucket)
	switch {
	case err != nil:
		return nil, err
	case bucket == nil:
		return nil, fmt.Errorf("no bucket is named %q", options.Bucket)
	case bucket.Versioning != model.VersioningEnabled:
		return nil, fmt.Errorf("bucket %q does not have versioning enabled, which an undo needs", bucket.Name)
	case options.Time.UnixMilli() < bucket.CreatedAt && !options.UndoesOnlyDeletes:
		return nil, fmt.Errorf("bucket %q was created at %s, after the given time",
			bucket.Name, time.UnixMilli(bucket.CreatedAt).UTC().Format(time.RFC3339Nano))
	}
	result, state, err := indexread.RunQuery(ctx, index, indexquery.Query{LastID: true})
	if err != nil {
		return nil, err
	}
	u := &undoer{Options: options, index: index, bucket: bucket, lastVersion: model.VersionID(result.LastID)}
	u.startIndex = state.Index
	if u.report.RestoredAt, err = u.readRestoreTime(ctx); err != nil {
		return nil, err
	}
	u.report.ActionCounts = map[Action]int64{ActionUndelete: 0, ActionRevert: 0, ActionHide: 0, ActionSkip: 0}
	return &u.report, indexread.WalkKeys(ctx, index, bucket.ID, options.Prefix,
		func(keys []indexread.KeyHistory) error { return u.undoKeys(ctx, keys) })
}

func (u *undoer) undoKeys(ctx context.Context, keys []indexread.KeyHistory) error {
	invertedKeys, now := map[string]bool{}, time.Now().UnixMilli()
	for _, history := range keys {
		invertedKeys[history[0].Key] = hasInvertedTimesAt(history, u.Time.UnixMilli(), now, u.UndoesOnlyDeletes)
	}
	indexread.ApplyWriteTimes(keys)
	undatedKeys, laterUploadKeys, inProgressKeys, err := u.applyUploadTimes(ctx, keys)
	if err != nil {
		return err
	}
	var changes, uncertain []*change
	for _, history := range keys {
		planned := planChange(history, u.Time.UnixMilli(), u.UndoesOnlyDeletes)
		// An operator cannot repeat a lost delete or change of attributes that a later upload has followed.
		mayLackChange := planned.source != nil && laterUploadKeys[planned.newest.Key] &&
			!u.report.RestoredAt.IsZero() && !u.AssumesNoLostChanges
		if mayLackChange || undatedKeys[planned.newest.Key] || invertedKeys[planned.newest.Key] ||
			u.hasRepeatedDelete(history, planned.source) {
			planned.action = ActionUnknown
		}
		if inProgressKeys[planned.newest.Key] && (planned.action == "" || !u.AssumesNoLostChanges) {
			planned.action = ActionUnknown
		}
		if planned.action != "" && planned.newest.Version > u.lastVersion {
			planned.action = ActionSkip
		}
		changes = append(changes, &planned)
		if planned.source != nil && (planned.isCommitted() || (planned.action == "" && !u.UndoesOnlyDeletes)) {
			uncertain = append(uncertain, &planned)
		}
		if planned.newest.Origin.UndoTarget == u.Time.UnixMilli() {
			u.recordAddedVersion(planned.newest.ModifiedAt)
		}
	}
	err = u.visitChanges(ctx, uncertain, func(planned *change, isApplied bool) {
		switch {
		case planned.isSourceUncertain:
			planned.action = ActionUnknown
		case isApplied:
			planned.action = ""
		case planned.action == "" && planned.attributes != nil:
			planned.action = ActionRevert
		}
	})
	if err == nil {
		err = u.checkHiddenKeys(ctx, changes)
	}
	if err == nil && !u.IsDryRun {
		err = u.commitChanges(ctx, slices.DeleteFunc(slices.Clone(changes), func(planned *change) bool {
			return !planned.isCommitted()
		}))
	}
	if err != nil {
		return err
	}
	for _, done := range changes {
		if done.action != "" {
			u.report.ActionCounts[done.action]++
			u.OnKey(done.newest.Key, done.action)
		}
		if done.isCommitted() && done.losesPublicACL {
			u.report.PrivateCount++
			u.OnPrivateKey(done.newest.Key)
		}
		if done.isCommitted() && done.hasUnknownAttributes {
			u.report.UnknownAttributesCount++
			u.OnUnknownAttributes(done.newest.Key)
		}
	}
	u.report.KeyCount += int64(len(keys))
	u.OnProgress(&u.report)
	return nil
}

// checkHiddenKeys sets ActionUnknown for each key that would be or stay hidden, and may have had an object at u.Time
// of which no remaining version has a record.
func (u *undoer) checkHiddenKeys(ctx context.Context, changes []*change) error {
	var (
		hidden []*change
		query  indexquery.Query
	)
	for _, planned := range changes {
		staysHidden := planned.action == "" && planned.source == nil && !u.UndoesOnlyDeletes
		if planned.action == ActionHide || staysHidden {
			hidden = append(hidden, planned)
			target := indexcmd.ObjectKey{Bucket: u.bucket.ID, Key: planned.newest.Key}
			query.RemovedDeletes = append(query.RemovedDeletes, target)
		}
	}
	if len(hidden) == 0 {
		return nil
	}
	result, _, err := indexread.RunQuery(ctx, u.index, query)
	for index, deletedAt := range result.RemovedDeleteTimes {
		if max(deletedAt, u.bucket.VersionedAt) > u.Time.UnixMilli() {
			hidden[index].action = ActionUnknown
		}
	}
	return err
}

// recordAddedVersion takes a time in milliseconds since the Unix epoch.
func (u *undoer) recordAddedVersion(modifiedAt int64) {
	before := time.UnixMilli(modifiedAt - 1).UTC()
	if u.report.ReversalTime.IsZero() || before.Before(u.report.ReversalTime) {
		u.report.ReversalTime = before
	}
}

// commitChanges sets the action of each change that a client has overtaken to ActionSkip.
func (u *undoer) commitChanges(ctx context.Context, changes []*change) error {
	if len(changes) == 0 {
		return nil
	}
	commands := make([]indexcmd.Command, len(changes))
	for index, planned := range changes {
		link := &indexcmd.LinkVersion{
			Target:       indexcmd.ObjectKey{Bucket: u.bucket.ID, Key: planned.newest.Key},
			SourceBucket: u.bucket.ID, IfNewest: planned.newest.Version, UndoTarget: u.Time.UnixMilli(),
			IfUnchangedAfter: u.startIndex,
		}
		if planned.source != nil {
			link.SourceVersion, link.Attributes = planned.source.Version, planned.attributes
		}
		commands[index].LinkVersion = link
	}
	// The commands are conditional, so repeating one that was applied only gets it refused.
	refused, err := u.commitCommands(ctx, commands, changes)
	for attempt := 1; isTransient(err) && attempt < maxCommitAttempts && wait.Sleep(ctx, retryDelay) == nil; attempt++ {
		refused, err = u.commitCommands(ctx, commands, changes)
	}
	if err != nil {
		return err
	}
	return u.visitChanges(ctx, refused, func(planned *change, isApplied bool) {
		if !isApplied {
			planned.action = ActionSkip
		}
	})
}

// commitCommands returns the changes whose key no longer has the versions of the plan.
func (u *undoer) commitCommands(
	ctx context.Context, commands []indexcmd.Command, changes []*change,
) (refused []*change, err error) {
	results, err := u.index.CommitAll(ctx, commands)
	for index, result := range results {
		switch {
		case result.Error == nil:
			u.recordAddedVersion(result.ModifiedAt - result.TimeOffset)
		case result.Error.Code == model.CodePreconditionFailed, result.Error.Code == model.CodeNoSuchVersion:
			refused = append(refused, changes[index])
		default:
			return nil, fmt.Errorf("key %q: %w", changes[index].newest.Key, result.Error)
		}
	}
	return refused, err
}

func isTransient(err error) bool {
	code := model.CodeOf(err)
	return code == model.CodeUnavailable || code == model.CodeOverloaded || code == model.CodeOutcomeUnknown
}

// visitChanges reports for each change whether its key now has the state that the change would give it.
func (u *undoer) visitChanges(ctx context.Context, changes []*change, visit func(_ *change, isApplied bool)) error {
	var lookups []indexquery.ResolveQuery
	for _, planned := range changes {
		newest := indexquery.ResolveQuery{Bucket: u.bucket.Name, Key: planned.newest.Key}
		source := newest
		if planned.source != nil {
			source.Version = planned.source.Version
		}
		lookups = append(lookups, newest, source)
	}
	versions, err := indexread.ResolveVersions(ctx, u.index, lookups)
	if err != nil {
		return err
	}
	for index, planned := range changes {
		newest, source := versions[2*index], versions[2*index+1]
		exists := newest != nil && !newest.IsDeleteMarker
		if newest != nil && newest.Origin.UndoTarget == u.Time.UnixMilli() {
			u.recordAddedVersion(newest.GetWriteTime()) // The answer to its commit may have been lost.
		}
		if planned.source == nil {
			visit(planned, !exists)
			continue
		}
		if source == nil {
			visit(planned, false)
			continue
		}
		expected := u.selectAttributes(planned, source)
		planned.losesPublicACL = u.bucket.CheckNewACL(expected.IsPublic) != nil
		linked := expected
		linked.IsPublic = linked.IsPublic && !planned.losesPublicACL
		hasContent := exists && sharesContent(newest, source)
		if hasContent && planned.hasUnknownAttributes {
			planned.isSourceUncertain = true
		}
		visit(planned, hasContent &&
			(reflect.DeepEqual(newest.Attributes, expected) || reflect.DeepEqual(newest.Attributes, linked)))
	}
	return nil
}

// selectAttributes completes planned from the manifest of its source, and returns the attributes to restore.
func (u *undoer) selectAttributes(planned *change, source *model.Object) model.Attributes {
	if u.UndoesOnlyDeletes {
		return source.Attributes
	}
	// The removed version that hid a promoted source may be the one of that time.
	planned.isSourceUncertain = source.PromotedAt > u.Time.UnixMilli()
	attributes, replacedAt, isKnown := source.FindAttributesAt(u.Time.UnixMilli())
	isKnown = isKnown && !source.History.HasInvertedTimesAt(u.Time.UnixMilli(), time.Now().UnixMilli())
	if !isKnown || (replacedAt != 0 && !u.report.RestoredAt.IsZero()) {
		planned.hasUnknownAttributes, attributes = true, source.Attributes
		attributes.IsPublic = false
	}
	if replacedAt != 0 || planned.hasUnknownAttributes {
		planned.attributes = &attributes
	}
	return attributes
}

// sharesContent compares the blobs, because different contents can have the same MD5 digest and the same CRC.
// Versions with the same first version shared their blobs until a re-encryption gave each its own.
func sharesContent(newest, source *model.Object) bool {
	return newest.MD5 == source.MD5 &&
		(newest.GetFirstVersion() == source.GetFirstVersion() || slices.Equal(newest.Blobs, source.Blobs))
}
