package undo

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// Action is what an undo does with one key.
type Action string

// The actions. A key that needs none is not reported.
const (
	// ActionUndelete makes an earlier version of a deleted key current.
	ActionUndelete Action = "undelete"
	// ActionRevert makes an earlier version of an overwritten key current, or one with its earlier tags and ACL.
	ActionRevert Action = "revert"
	// ActionHide puts a delete marker on a key that did not exist at the time.
	ActionHide Action = "hide"
	// ActionSkip leaves a key alone, because a client has changed it during this or an earlier run to the same time.
	ActionSkip Action = "skip"
	// ActionLost leaves a key alone, because the version to bring back has been destroyed.
	ActionLost Action = "lost"
	// ActionUnknown leaves a key alone, because the index does not show its state at the time.
	ActionUnknown Action = "unknown"
)

// keyPlan is the plan for one key.
type keyPlan struct {
	key    string
	action Action
	// newest is the zero value if the key has no version left.
	newest indexquery.ListedObject
	// source is the version to make current, or zero if the key had no object.
	source model.VersionID
	// losesPublicACL means that source is public, and that the bucket refuses that ACL for a new version.
	losesPublicACL bool
	// attributes are those that source had at the target time, or nil if they have not changed since.
	attributes *model.Attributes
	// hasUnknownAttributes means that only the tags and the ACL at the target time are uncertain. The content of
	// source then returns as private, with its last tags.
	hasUnknownAttributes bool
}

// isCommitted reports whether the plan adds a version.
func (p *keyPlan) isCommitted() bool {
	return p.action == ActionUndelete || p.action == ActionRevert || p.action == ActionHide
}

// planner decides what each key gets. Version IDs ascend with the log, so the state of a key at the end of prefix is
// its highest version that prefix has added and not destroyed.
type planner struct {
	prefix model.LogPrefix
	// undoesOnlyDeletes makes an object that was written after prefix count as that state.
	undoesOnlyDeletes bool
}

// pastVersion is a version that has existed at the end of planner.prefix or later.
type pastVersion struct {
	id                                    model.VersionID
	isDeleteMarker, isInPrefix, isRemoved bool
}

// listPastVersions returns the union of listed and destroyed, newest first.
func (p planner) listPastVersions(listed indexread.KeyHistory, destroyed []change.Version) (versions []pastVersion) {
	for _, version := range destroyed {
		isInPrefix := p.prefix.HasVersion(version.ID, version.WrittenAt)
		versions = append(versions, pastVersion{version.ID, version.IsDeleteMarker, isInPrefix, true})
	}
	for _, version := range listed {
		isInPrefix := p.prefix.HasVersion(version.Version, version.ModifiedAt-version.Origin.TimeOffset)
		versions = append(versions, pastVersion{version.Version, version.IsDeleteMarker, isInPrefix, false})
	}
	slices.SortStableFunc(versions, func(a, b pastVersion) int { return cmp.Compare(b.id, a.id) })
	return slices.CompactFunc(versions, func(a, b pastVersion) bool { return a.id == b.id })
}

// findTarget returns the index of the version to make current, or len(versions) if the key had none.
func (p planner) findTarget(versions []pastVersion) int {
	for index, version := range versions {
		// The removal of a marker has undeleted the object below it, and an undo of deletes keeps that.
		hasUndeleted := version.isDeleteMarker && version.isRemoved && index+1 < len(versions) &&
			!versions[index+1].isRemoved
		if p.undoesOnlyDeletes && hasUndeleted {
			continue
		}
		if version.isInPrefix || (p.undoesOnlyDeletes && !version.isDeleteMarker) {
			return index
		}
	}
	return len(versions)
}

// planKey takes the remaining versions of key, and those that were destroyed after p.prefix. The action is empty if
// the key needs none. Unless isComplete is set, destroyed may lack some.
func (p planner) planKey(
	key string, listed indexread.KeyHistory, destroyed []change.Version, isComplete bool,
) *keyPlan {
	plan, versions := &keyPlan{key: key}, p.listPastVersions(listed, destroyed)
	if len(listed) > 0 {
		plan.newest = listed[0]
	}
	position := p.findTarget(versions)
	var target pastVersion
	if position < len(versions) {
		target = versions[position]
	}
	if !target.isDeleteMarker {
		plan.source = target.id
	}
	isAfterPrefix := func(version pastVersion) bool { return !version.isInPrefix }
	// Before model.Format5, the dates of a key's versions could decrease.
	hasInvertedDates := target.isInPrefix && slices.ContainsFunc(versions[position:], isAfterPrefix)
	switch exists := len(listed) > 0 && !plan.newest.IsDeleteMarker; {
	case plan.source != 0 && target.isRemoved:
		plan.action = ActionLost
	case hasInvertedDates, !isComplete && hasGapAbove(listed, target.id, plan.source):
		plan.action = ActionUnknown
	case plan.source == 0 && (!exists || p.undoesOnlyDeletes), plan.source == plan.newest.Version:
	case plan.source == 0:
		plan.action = ActionHide
	case exists:
		plan.action = ActionRevert
	default:
		plan.action = ActionUndelete
	}
	return plan
}

// hasGapAbove reports whether the first version in listed after target has replaced another state than source, which is
// zero for no object. A version between the two has then been destroyed.
func hasGapAbove(listed indexread.KeyHistory, target, source model.VersionID) bool {
	for _, successor := range slices.Backward(listed) {
		switch origin := successor.Origin; {
		case successor.Version <= target:
		case source == 0:
			return origin.Predecessor != 0
		default:
			return origin.IsKnown && !origin.IsDirectSuccessor(source)
		}
	}
	return false
}

// findAttributes returns the tags and the ACL that source had at the end of p.prefix, and whether they have changed
// since. now is the cluster time.
func (p planner) findAttributes(
	source *model.Object, now int64,
) (attributes model.Attributes, hasChanged, isKnown bool) {
	if p.undoesOnlyDeletes {
		return source.Attributes, false, true
	}
	attributes, replacedAt, isKnown := source.FindAttributesAt(p.prefix.Time)
	reset := p.prefix.Reset
	mayPrecedeReset := uint64(source.Version) <= reset.LastID && p.prefix.Time < reset.FormerTime
	if hasChanged = replacedAt != 0 || !isKnown; hasChanged && mayPrecedeReset {
		// The change may be from before the reset, with a date that the cluster time has repeated or not reached yet.
		return source.Attributes, false, source.History.ChangedAt > now
	}
	return attributes, hasChanged, isKnown
}
