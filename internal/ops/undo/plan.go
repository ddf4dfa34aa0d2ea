package undo

import (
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
	// ActionSkip leaves a key alone, because a client has changed it since the undo began.
	ActionSkip Action = "skip"
	// ActionUnknown leaves a key alone, because the index does not show its state at the time.
	ActionUnknown Action = "unknown"
)

// change is the plan for one key.
type change struct {
	action Action
	newest *indexquery.ListedObject
	// source is the version to make current. It is nil for ActionHide.
	source *indexquery.ListedObject
	// losesPublicACL means that source is public, and that the bucket refuses that ACL for a new version.
	losesPublicACL bool
	// attributes are those that source had at the target time, or nil if they have not changed since.
	attributes *model.Attributes
	// isSourceUncertain means that the manifest of source, unlike a listing, leaves the key's former state open.
	isSourceUncertain bool
	// hasUnknownAttributes means that only the tags and the ACL at the target time are uncertain. The content of
	// source then returns as private, with its last tags.
	hasUnknownAttributes bool
}

// planChange returns the change that gives a key its state at targetTime, in milliseconds since the Unix
// epoch. With undoesOnlyDeletes, an object that was written after that time counts as that state.
// The action is empty if the key already has it.
func planChange(history indexread.KeyHistory, targetTime int64, undoesOnlyDeletes bool) change {
	planned := change{newest: &history[0]}
	// successor is the oldest of the versions that the change undoes.
	var successor *indexquery.ListedObject
	for index := range history {
		version := &history[index]
		if version.ModifiedAt <= targetTime || (undoesOnlyDeletes && !version.IsDeleteMarker) {
			if !version.IsDeleteMarker {
				planned.source = version
			}
			break
		}
		successor = version
	}
	switch isDeleted := planned.newest.IsDeleteMarker; {
	case successor != nil && followsRemovedVersion(successor, planned.source):
		planned.action = ActionUnknown
	case planned.source == planned.newest, planned.source == nil && isDeleted:
	case planned.source == nil:
		planned.action = ActionHide
	case isDeleted:
		planned.action = ActionUndelete
	default:
		planned.action = ActionRevert
	}
	return planned
}

// hasInvertedTimesAt is model.AttributeHistory.HasInvertedTimesAt for versions, before indexread.ApplyWriteTimes.
// With undoesOnlyDeletes, the times matter only if a delete marker is dated at or before targetTime.
func hasInvertedTimesAt(history indexread.KeyHistory, targetTime, now int64, undoesOnlyDeletes bool) bool {
	hasEarlierSuccessor := false
	for _, version := range history {
		switch writeTime := version.ModifiedAt - version.Origin.TimeOffset; {
		case undoesOnlyDeletes && !version.IsDeleteMarker && !hasEarlierSuccessor:
			return false
		case writeTime <= targetTime:
			hasEarlierSuccessor = true
		case hasEarlierSuccessor && writeTime <= now:
			return true
		}
	}
	return false
}

// followsRemovedVersion reports whether successor replaced another state than source, which is nil for no object.
func followsRemovedVersion(successor, source *indexquery.ListedObject) bool {
	if source == nil {
		return successor.Origin.Predecessor != 0
	}
	return successor.Origin.IsKnown && !successor.Origin.IsDirectSuccessor(source.Version)
}

// isCommitted reports whether the change adds a version.
func (c *change) isCommitted() bool {
	return c.action == ActionUndelete || c.action == ActionRevert || c.action == ActionHide
}
