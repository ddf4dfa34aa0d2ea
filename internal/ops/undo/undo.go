// Package undo returns the keys of a versioned bucket to their state at an earlier time.
//
// It only adds versions: a delete marker, or a version that shares the blobs of an earlier one. So it
// moves no bytes and destroys nothing, and another undo can reverse it. A rewindguard.Guard keeps it from
// overriding a write that a client made after the undo began.
//
// The time selects a prefix of the log. The remaining versions of a key and the records of the destroyed ones show its
// state at the end of that prefix (plan.go). Whatever the undo cannot bring back makes its Report incomplete.
package undo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/rewindguard"
)

const (
	// maxCommitAttempts and retryDelay outlast a few elections in a row.
	maxCommitAttempts = 5
	retryDelay        = time.Second
)

// Index is the metadata group. *metaclient.Client implements it.
type Index interface {
	rewindguard.Index
	CommitAll(ctx context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error)
}

// Options configure a run.
type Options struct {
	Bucket, Prefix string
	Time           time.Time
	// UndoesOnlyDeletes keeps the uploads and overwrites after Time.
	UndoesOnlyDeletes bool
	IsDryRun          bool
	// AssumesNoLostChanges permits a Time whose changes a restore has lost.
	AssumesNoLostChanges bool
	// IgnoresClock permits a Time at which the cluster time was wrong.
	IgnoresClock bool
	// RefusesListedTime applies indexread.CheckListedTime to Time.
	RefusesListedTime bool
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
	// KeyCount counts the keys under the prefix that have any version or delete marker, or that are lost.
	KeyCount     int64            `json:"keys"`
	ActionCounts map[Action]int64 `json:"actions"`
	PrivateCount int64            `json:"made_private"`
	// UnknownAttributesCount counts the keys whose version returned as private with its last tags, because the index
	// does not show the tags and the ACL of Options.Time.
	UnknownAttributesCount int64 `json:"unknown_attributes"`
	// ReversalTime precedes every version that this or an earlier undo to the same time has added. It is zero if
	// there is none.
	ReversalTime time.Time `json:"reverse_with,omitzero"`
	// HasUnnamedLosses means that objects of the bucket were destroyed after Options.Time, and that the index no longer
	// has all of their keys.
	HasUnnamedLosses bool `json:"unnamed_losses"`
}

// IsComplete reports whether every key has its former state, except those that clients changed meanwhile.
func (r *Report) IsComplete() bool {
	return r.ActionCounts[ActionLost]+r.ActionCounts[ActionUnknown]+r.UnknownAttributesCount == 0 && !r.HasUnnamedLosses
}

type undoer struct {
	Options
	planner
	index        Index
	bucket       *model.Bucket
	destructions *destructionReader
	guard        *rewindguard.Guard
	// startTime is the cluster time at which the run began.
	startTime int64
	report    Report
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
	}
	u := &undoer{Options: options, index: index, bucket: bucket}
	if err := u.selectPrefix(ctx); err != nil {
		return nil, err
	}
	request := indexcmd.BeginRewind{Target: u.prefix.Time, Bucket: bucket.Name, Prefix: options.Prefix}
	if u.guard, err = rewindguard.Begin(ctx, index, request, options.IsDryRun); err != nil {
		return nil, err
	}
	if options.RefusesListedTime {
		if err := indexread.CheckListedTime(ctx, index, bucket.ID, options.Prefix, options.Time); err != nil {
			return nil, errors.Join(err, u.guard.End(ctx, false, false))
		}
	}
	u.destructions = newDestructionReader(index, bucket, options.Prefix, u.prefix)
	u.report.ActionCounts = map[Action]int64{ActionUndelete: 0, ActionRevert: 0, ActionHide: 0, ActionSkip: 0}
	err = indexread.WalkKeys(ctx, index, bucket.ID, options.Prefix,
		func(keys []indexread.KeyHistory) error { return u.undoKeys(ctx, keys) })
	if err == nil {
		u.reportVanishedKeys()
		u.report.HasUnnamedLosses, err = u.destructions.hasUnnamedLoss(ctx, bucket)
	}
	return &u.report, errors.Join(err, u.guard.End(ctx, true, err == nil))
}

// selectPrefix fails if the index does not have the history of u.Time.
func (u *undoer) selectPrefix(ctx context.Context) error {
	result, state, err := indexread.RunQuery(ctx, u.index, indexquery.Query{Clock: true})
	if err != nil {
		return err
	} else if err := rewindguard.CheckFormat(state.Format); err != nil {
		return err
	}
	clock := result.Clock
	u.startTime = clock.Time
	u.planner = planner{prefix: clock.SelectPrefix(u.Time.UnixMilli()), undoesOnlyDeletes: u.UndoesOnlyDeletes}
	if !hasBucket(u.prefix, u.bucket) && !u.UndoesOnlyDeletes {
		return fmt.Errorf("bucket %q was created at %s, after the given time", u.Bucket, formatTime(u.bucket.CreatedAt))
	}
	if err := CheckClockResets(clock, u.prefix.Time); err != nil && !u.IgnoresClock {
		return err
	}
	if u.AssumesNoLostChanges {
		return nil
	}
	return u.checkLostPeriods(ctx)
}

func (u *undoer) undoKeys(ctx context.Context, keys []indexread.KeyHistory) error {
	if err := u.destructions.readNewRecords(ctx); err != nil {
		return err
	}
	var plans, withSource []*keyPlan
	for _, history := range keys {
		key := history[0].Key
		plan := u.planKey(key, history, u.destructions.takeVersions(key), u.destructions.isComplete)
		plans = append(plans, plan)
		needsManifest := plan.action == "" && (!u.UndoesOnlyDeletes || !u.destructions.isComplete)
		if plan.source != 0 && (plan.isCommitted() || needsManifest) {
			withSource = append(withSource, plan)
		}
	}
	err := u.visitPlans(ctx, withSource, func(plan *keyPlan, isApplied bool) {
		if isApplied {
			plan.action = ""
		} else if plan.action == "" && plan.attributes != nil {
			plan.action = ActionRevert
		}
	})
	if err == nil && !u.destructions.isComplete {
		err = u.checkHiddenKeys(ctx, plans)
	}
	for _, plan := range plans {
		// A key that needs a change may have a client's copy of an added version, which has the same UndoTarget.
		if !plan.isCommitted() && u.hasAddedVersion(plan.newest.Origin, plan.newest.ModifiedAt) {
			u.recordAddedVersion(plan.newest.ModifiedAt)
		}
	}
	changes := slices.DeleteFunc(slices.Clone(plans), func(plan *keyPlan) bool { return !plan.isCommitted() })
	if err == nil && u.IsDryRun {
		err = u.skipChangedKeys(ctx, changes)
	} else if err == nil {
		err = u.commitPlans(ctx, changes)
	}
	if err == nil {
		u.reportPlans(plans)
	}
	return err
}

// reportVanishedKeys follows the last page, and names the lost keys that have no version left.
func (u *undoer) reportVanishedKeys() {
	var plans []*keyPlan
	destroyed := u.destructions.versionsByKey
	for _, key := range slices.Sorted(maps.Keys(destroyed)) {
		if plan := u.planKey(key, nil, destroyed[key], u.destructions.isComplete); plan.action != "" {
			plans = append(plans, plan)
		}
	}
	u.reportPlans(plans)
}

func (u *undoer) reportPlans(plans []*keyPlan) {
	for _, done := range plans {
		if done.action != "" {
			u.report.ActionCounts[done.action]++
			u.OnKey(done.key, done.action)
		}
		if done.isCommitted() && done.losesPublicACL {
			u.report.PrivateCount++
			u.OnPrivateKey(done.key)
		}
		if done.isCommitted() && done.hasUnknownAttributes {
			u.report.UnknownAttributesCount++
			u.OnUnknownAttributes(done.key)
		}
	}
	u.report.KeyCount += int64(len(plans))
	u.OnProgress(&u.report)
}

// checkHiddenKeys sets ActionUnknown for each key that would be or stay hidden, and may have had an object at u.Time
// of which no remaining version has a record.
func (u *undoer) checkHiddenKeys(ctx context.Context, plans []*keyPlan) error {
	var (
		hidden []*keyPlan
		query  indexquery.Query
	)
	for _, plan := range plans {
		staysHidden := plan.action == "" && plan.source == 0 && !u.UndoesOnlyDeletes
		if plan.action == ActionHide || staysHidden {
			hidden = append(hidden, plan)
			query.RemovedDeletes = append(query.RemovedDeletes, indexcmd.ObjectKey{Bucket: u.bucket.ID, Key: plan.key})
		}
	}
	if len(hidden) == 0 {
		return nil
	}
	result, _, err := indexread.RunQuery(ctx, u.index, query)
	for index, deletedAt := range result.RemovedDeleteTimes {
		if max(deletedAt, u.bucket.VersionedAt) > u.prefix.Time {
			hidden[index].action = ActionUnknown
		}
	}
	return err
}

// hasAddedVersion excludes a version from before the target, to which `restore --until` has only returned its tags.
func (u *undoer) hasAddedVersion(origin model.VersionOrigin, modifiedAt int64) bool {
	return origin.UndoTarget == u.prefix.Time && modifiedAt > u.prefix.Time
}

// recordAddedVersion takes a time in milliseconds since the Unix epoch.
func (u *undoer) recordAddedVersion(modifiedAt int64) {
	before := time.UnixMilli(modifiedAt - 1).UTC()
	if model.IsWholeSecond(before) {
		before = before.Add(time.Microsecond) // It selects the same millisecond, and is no listed time.
	}
	if u.report.ReversalTime.IsZero() || before.Before(u.report.ReversalTime) {
		u.report.ReversalTime = before
	}
}

// skipChangedKeys sets the action of each plan that the index would refuse to ActionSkip.
func (u *undoer) skipChangedKeys(ctx context.Context, plans []*keyPlan) error {
	var keys []string
	for _, plan := range plans {
		keys = append(keys, plan.key)
	}
	changes, err := u.guard.FindChangedKeys(ctx, u.bucket.Name, keys...)
	for index, isChanged := range changes {
		if isChanged {
			plans[index].action = ActionSkip
		}
	}
	return err
}

// commitPlans sets the action of each plan that a client has overtaken to ActionSkip.
func (u *undoer) commitPlans(ctx context.Context, plans []*keyPlan) error {
	if len(plans) == 0 {
		return nil
	}
	commands := make([]indexcmd.Command, len(plans))
	for index, plan := range plans {
		commands[index].IgnoresQuota, commands[index].Rewind = true, u.guard.ID
		commands[index].LinkVersion = &indexcmd.LinkVersion{
			Target:       indexcmd.ObjectKey{Bucket: u.bucket.ID, Key: plan.key},
			SourceBucket: u.bucket.ID, SourceVersion: plan.source, Attributes: plan.attributes,
			IfNewest: plan.newest.Version, UndoTarget: u.prefix.Time,
		}
	}
	// The commands are conditional, so repeating one that was applied only gets it refused.
	refused, err := u.commitCommands(ctx, commands, plans)
	for attempt := 1; attempt < maxCommitAttempts; attempt++ {
		if !model.IsTransient(err) || wait.Sleep(ctx, retryDelay) != nil {
			break
		}
		refused, err = u.commitCommands(ctx, commands, plans)
	}
	if err != nil {
		return err
	}
	return u.visitPlans(ctx, refused, func(plan *keyPlan, isApplied bool) {
		if !isApplied {
			plan.action = ActionSkip
		}
	})
}

// commitCommands returns the plans whose key no longer has the expected versions.
func (u *undoer) commitCommands(
	ctx context.Context, commands []indexcmd.Command, plans []*keyPlan,
) (refused []*keyPlan, err error) {
	results, err := u.index.CommitAll(ctx, commands)
	for index, result := range results {
		switch {
		case result.Error == nil:
			u.recordAddedVersion(result.ModifiedAt)
		case result.Error.Code == model.CodePreconditionFailed, result.Error.Code == model.CodeNoSuchVersion:
			refused = append(refused, plans[index])
		default:
			return nil, fmt.Errorf("key %q: %w", plans[index].key, result.Error)
		}
	}
	return refused, err
}

// visitPlans reports for each plan whether its key now has the state that the plan would give it. It completes the
// plan from the manifest of its source, and does not visit one that this shows to be lost or unknown.
func (u *undoer) visitPlans(ctx context.Context, plans []*keyPlan, visit func(_ *keyPlan, isApplied bool)) error {
	var lookups []indexquery.ResolveQuery
	for _, plan := range plans {
		lookups = append(lookups, indexquery.ResolveQuery{Bucket: u.bucket.Name, Key: plan.key},
			indexquery.ResolveQuery{Bucket: u.bucket.Name, Key: plan.key, Version: plan.source})
	}
	versions, err := indexread.ResolveVersions(ctx, u.index, lookups)
	if err != nil {
		return err
	}
	for index, plan := range plans {
		newest, source := versions[2*index], versions[2*index+1]
		exists := newest != nil && !newest.IsDeleteMarker
		reportState := func(isApplied bool) {
			// The answer to its commit may have been lost.
			if isApplied && newest != nil && u.hasAddedVersion(newest.Origin, newest.ModifiedAt) {
				u.recordAddedVersion(newest.ModifiedAt)
			}
			visit(plan, isApplied)
		}
		switch {
		case plan.source == 0:
			reportState(!exists)
			continue
		case source == nil:
			plan.action = ActionLost
			continue
		}
		expected := u.selectAttributes(plan, source)
		linked := expected
		linked.IsPublic = linked.IsPublic && !plan.losesPublicACL
		hasContent := exists && sharesContent(newest, source)
		// The removed version that hid a promoted source may be the one of that time.
		mayHaveBeenHidden := !u.destructions.isComplete && source.PromotedAt > u.prefix.Time
		if mayHaveBeenHidden || (hasContent && plan.hasUnknownAttributes) {
			plan.action = ActionUnknown
			continue
		}
		reportState(hasContent &&
			(reflect.DeepEqual(newest.Attributes, expected) || reflect.DeepEqual(newest.Attributes, linked)))
	}
	return nil
}

// selectAttributes completes plan from the manifest of its source, and returns the attributes to restore.
func (u *undoer) selectAttributes(plan *keyPlan, source *model.Object) model.Attributes {
	attributes, hasChanged, isKnown := u.findAttributes(source, u.startTime)
	if !isKnown {
		plan.hasUnknownAttributes, attributes = true, source.Attributes
		attributes.IsPublic = false
	}
	if hasChanged || !isKnown {
		plan.attributes = &attributes
	}
	plan.losesPublicACL = u.bucket.CheckNewACL(attributes.IsPublic) != nil
	return attributes
}

// sharesContent compares the blobs, because different contents can have the same MD5 digest and the same CRC.
// Versions with the same first version shared their blobs until a re-encryption gave each its own.
func sharesContent(newest, source *model.Object) bool {
	return newest.MD5 == source.MD5 &&
		(newest.GetFirstVersion() == source.GetFirstVersion() || slices.Equal(newest.Blobs, source.Blobs))
}
