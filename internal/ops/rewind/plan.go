package rewind

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// history has the versions and delete markers of a key, newest first. It may be empty.
type history []indexquery.ListedObject

// getCurrent returns nil if the key has no object.
func (h history) getCurrent() *indexquery.ListedObject {
	if len(h) == 0 || h[0].IsDeleteMarker {
		return nil
	}
	return &h[0]
}

// findObject returns the newest version that is no delete marker and matches, or nil.
func (h history) findObject(matches func(*indexquery.ListedObject) bool) *indexquery.ListedObject {
	for index := range h {
		if version := &h[index]; !version.IsDeleteMarker && matches(version) {
			return version
		}
	}
	return nil
}

// findContent returns the newest version that has the bytes of the same upload as other, or nil.
func (h history) findContent(other *indexquery.ListedObject) *indexquery.ListedObject {
	return h.findObject(func(version *indexquery.ListedObject) bool {
		return getContentID(version) == getContentID(other)
	})
}

// contentID identifies the bytes of one upload. The digest alone may collide, and the ID alone may have been assigned
// again in a history that lost its end.
type contentID struct {
	firstVersion model.VersionID
	digest       [16]byte
}

func getContentID(version *indexquery.ListedObject) contentID {
	return contentID{version.Details.FirstVersion, version.MD5}
}

// attributeUpdate gives a live version its former tags and ACL.
type attributeUpdate struct {
	version    model.VersionID
	attributes model.Attributes
}

// keyPlan returns one key to its former state.
type keyPlan struct {
	key string
	// formerHistory and liveHistory are what the plan was made from.
	formerHistory, liveHistory history
	// action is empty if the key's current object is right already.
	action Action
	// newest is the newest live version or delete marker, and current the live object. Each is zero if there is none.
	newest, current model.VersionID
	// former is the object to make current, and attributes are those that it gets. holder is a live version with its
	// bytes, or nil.
	former, holder *indexquery.ListedObject
	attributes     model.Attributes
	// displaced is the live version that the change of the current object destroys, or nil.
	displaced *indexquery.ListedObject
	// removed has the other former versions whose bytes no live version has, oldest first.
	removed     []*indexquery.ListedObject
	updates     []attributeUpdate
	lockUpdates []indexcmd.UpdateObject
	// copyLocks has the lock that a copy gets, for the contents that no live version has.
	copyLocks map[contentID]model.ObjectLock
	// isMadePrivate means that the bucket now refuses a former public ACL.
	isMadePrivate bool
}

// planner performs no I/O.
type planner struct {
	// bucket is the live one.
	bucket *model.Bucket
	// clock is that of the run's start.
	clock model.RetentionClock
}

// planKey returns nil if the key needs nothing. At least one history is not empty. isChanged means that a client has
// changed the key during a run, so that its former versions can only be exported.
func (p *planner) planKey(former, live history, isChanged bool) *keyPlan {
	plan := &keyPlan{key: getKey(former, live), formerHistory: former, liveHistory: live, former: former.getCurrent()}
	current := live.getCurrent()
	if len(live) > 0 {
		plan.newest = live[0].Version
	}
	if current != nil {
		plan.current = current.Version
	}
	if plan.former != nil {
		plan.attributes, plan.holder = plan.former.Details.Attributes, live.findContent(plan.former)
	}
	if isChanged {
		plan.action = ActionSkip
		plan.planRemovedVersions()
		p.planLocks(plan, former, live)
		plan.lockUpdates = nil
		return plan
	}
	p.planCurrentObject(plan, current)
	if plan.isWritten() && p.bucket.Versioning != model.VersioningEnabled {
		plan.displaced = live.findObject(func(version *indexquery.ListedObject) bool { return version.IsNullVersion })
	}
	plan.planRemovedVersions()
	p.planOtherVersions(plan, former, live)
	p.planLocks(plan, former, live)
	if plan.action == "" && len(plan.updates)+len(plan.lockUpdates)+len(plan.removed) == 0 {
		return nil
	}
	return plan
}

func getKey(former, live history) string {
	if len(former) > 0 {
		return former[0].Key
	}
	return live[0].Key
}

func (p *planner) planCurrentObject(plan *keyPlan, current *indexquery.ListedObject) {
	hasContent := current != nil && current == plan.holder &&
		slices.Equal(current.Details.Attributes.Headers, plan.attributes.Headers)
	isMadePrivate := p.restrictACL(&plan.attributes, current, hasContent)
	switch {
	case current == nil && plan.former == nil, hasContent && hasTagsAndACL(current, plan.attributes):
		return
	case hasContent:
		plan.action, plan.updates = ActionRetag, []attributeUpdate{{current.Version, plan.attributes}}
	case plan.former == nil:
		plan.action = ActionDelete
	case current == nil:
		plan.action = ActionUndelete
	default:
		plan.action = ActionRevert
	}
	plan.isMadePrivate = isMadePrivate
}

// restrictACL removes a public ACL that the bucket refuses, unless version keeps its own, and reports whether it has.
func (p *planner) restrictACL(attributes *model.Attributes, version *indexquery.ListedObject, isKept bool) bool {
	isRefused := p.bucket.CheckNewACL(attributes.IsPublic) != nil && (!isKept || !version.Details.Attributes.IsPublic)
	attributes.IsPublic = attributes.IsPublic && !isRefused
	return isRefused
}

func hasTagsAndACL(version *indexquery.ListedObject, attributes model.Attributes) bool {
	own := version.Details.Attributes
	return own.IsPublic == attributes.IsPublic && slices.Equal(own.Tags, attributes.Tags)
}

// planRemovedVersions finds the former versions that do not become current. None can return to its old position.
func (p *keyPlan) planRemovedVersions() {
	hasContent := map[contentID]bool{}
	for index := range p.liveHistory {
		if version := &p.liveHistory[index]; !version.IsDeleteMarker {
			hasContent[getContentID(version)] = true
		}
	}
	if p.former != nil && p.action != ActionSkip {
		hasContent[getContentID(p.former)] = true
	}
	for index := len(p.formerHistory) - 1; index >= 0; index-- {
		if version := &p.formerHistory[index]; !version.IsDeleteMarker && !hasContent[getContentID(version)] {
			p.removed, hasContent[getContentID(version)] = append(p.removed, version), true
		}
	}
}

// planOtherVersions gives the live versions that do not stay current their former tags and ACL.
func (p *planner) planOtherVersions(plan *keyPlan, former, live history) {
	liveVersions := map[model.VersionID]*indexquery.ListedObject{}
	for index := range live {
		if version := &live[index]; !version.IsDeleteMarker {
			liveVersions[version.Version] = version
		}
	}
	for _, version := range slices.Backward(former) {
		same, attributes := liveVersions[version.Version], version.Details.Attributes
		if version.IsDeleteMarker || same == nil || same.MD5 != version.MD5 || same == plan.displaced ||
			(same.Version == plan.current && !plan.isWritten()) {
			continue
		}
		if p.restrictACL(&attributes, same, true); !hasTagsAndACL(same, attributes) {
			plan.updates = append(plan.updates, attributeUpdate{same.Version, attributes})
		}
	}
}

// isWritten reports whether the plan adds or removes the current object.
func (p *keyPlan) isWritten() bool {
	return p.action == ActionUndelete || p.action == ActionRevert || p.action == ActionDelete
}
