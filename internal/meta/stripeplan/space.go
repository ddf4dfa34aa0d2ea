package stripeplan

import (
	"math"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// spaceReportDelay exceeds the time after which the leader knows the space that a stripe has taken. It is 12
// heartbeats of up to 250 data nodes, and 3 of 1,000.
const spaceReportDelay = 3 * time.Second

const spaceObstacle = "the rewrite into this code waits for free space beyond the reserve for uploads; " +
	"rewritten stripes return theirs after the grace period"

// SpareSpace is what a change of the code may take of one disk, in bytes. Both values may be negative.
type SpareSpace struct {
	// BatchBytes is available to any part of the rewrite, and TotalBytes only if all the rest fits into it.
	BatchBytes, TotalBytes int64
}

// rewriteBudget paces a change of the code. A former stripe stays for the grace period after its rewrite, so an
// unlimited one would need the space of both codes.
type rewriteBudget struct {
	// roomyGroups are the destinations whose owners all have spare space.
	roomyGroups map[model.GroupID]bool
	// availableBytes is the size of the blobs that may still be queued.
	availableBytes float64
	// isExhausted means that the next stripe did not fit.
	isExhausted bool

	// A report may lack the blobs that were in the queue at any time of the current or the previous period of
	// spaceReportDelay. previousBytes has those of the previous one. initialBytes were queued when the current one
	// began, and addedBytes since.
	periodEnd                               time.Time
	previousBytes, initialBytes, addedBytes float64
}

// updateBudget requires p.destinations.
func (p *Planner) updateBudget(now time.Time, view *View) {
	b, d, queuedBytes := &p.budget, p.destinations, p.rewriteBytes
	if !now.Before(b.periodEnd) {
		b.previousBytes, b.initialBytes, b.addedBytes = b.initialBytes+b.addedBytes, queuedBytes, 0
		b.periodEnd = now.Add(spaceReportDelay)
	}
	spare, outdatedBytes := view.ReadSpareSpace(), 0.0
	for id, slot := range p.usage {
		if code := d.placementMap.GetGroup(model.GroupID(id)).Code; !slices.Contains(d.choice.AdequateCodes, code) {
			outdatedBytes += float64(slot.Bytes) * float64(code.DataCount)
		}
	}
	unreportedBytes := max(b.previousBytes+b.addedBytes, queuedBytes)
	groups, roomBytes := d.measureRoom(func(node model.NodeID) int64 { return spare[node].TotalBytes })
	if roomBytes < outdatedBytes {
		groups, roomBytes = d.measureRoom(func(node model.NodeID) int64 { return spare[node].BatchBytes })
	}
	b.roomyGroups, b.availableBytes = groups, roomBytes-unreportedBytes
}

// measureRoom returns the groups whose owners all have spare bytes, and the size of the blobs that fit into them in
// equal shares.
func (d *destinations) measureRoom(getSpareBytes func(model.NodeID) int64) (map[model.GroupID]bool, float64) {
	groups, slotCounts := map[model.GroupID]bool{}, map[model.NodeID]int{}
	for _, id := range d.groups {
		var owners []model.NodeID
		for _, slot := range d.placementMap.GetGroup(id).Slots {
			owners = append(owners, slot.Owners[0].Node)
		}
		if !slices.ContainsFunc(owners, func(node model.NodeID) bool { return getSpareBytes(node) <= 0 }) {
			groups[id] = true
			for _, node := range owners {
				slotCounts[node]++
			}
		}
	}
	if len(groups) == 0 {
		return nil, 0
	}
	slotBytes := math.Inf(1)
	for node, count := range slotCounts {
		slotBytes = min(slotBytes, float64(getSpareBytes(node))/float64(count))
	}
	return groups, slotBytes * float64(len(groups)) * float64(d.code.DataCount)
}

// tryCharge reports whether the members of a stripe fit, and if so counts them.
func (b *rewriteBudget) tryCharge(members []model.BlobRef) bool {
	memberBytes := 0.0
	for _, member := range members {
		memberBytes += float64(member.Size)
	}
	if b.isExhausted = memberBytes > b.availableBytes; !b.isExhausted {
		b.availableBytes, b.addedBytes = b.availableBytes-memberBytes, b.addedBytes+memberBytes
	}
	return !b.isExhausted
}

func sumRewriteBytes(blobs []indexquery.QueuedBlob) (totalBytes float64) {
	for _, queued := range blobs {
		if isRewrite(queued) {
			totalBytes += float64(queued.Blob.Size)
		}
	}
	return totalBytes
}
