package simulation

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
)

// stripeRecord describes a stripe that has entered the index. Each of its fragments also has a blobRecord.
type stripeRecord struct {
	model.Stripe
	// liveCount is the number of members that have not left it.
	liveCount int
}

// addStripe checks a stripe that the index has just accepted.
func (o *oracle) addStripe(command *indexcmd.AddStripe) {
	added := &stripeRecord{Stripe: command.Stripe, liveCount: len(command.Stripe.Members)}
	var contents [][]byte
	for _, member := range added.Members {
		record := o.blobs[member.ID]
		if record == nil || record.state == blobPurged {
			reportViolation("I2: stripe %s has the member %s, which is not in the index", added.ID, member.ID)
		}
		if contents = append(contents, o.contents[member.ID]); record.stripe != nil {
			o.countPath(pathStripeRewritten)
			o.leaveStripe(record)
		} else {
			record.codedAt, o.coded = o.lastIndex, append(o.coded, record)
			o.indexed = slices.DeleteFunc(o.indexed, func(other *blobRecord) bool { return other == record })
		}
		record.stripe = added
	}
	expected, _, err := stripecode.Encode(added.ID, added.Code, added.Members, contents)
	if err != nil || !slices.Equal(expected.ParityCRCs, added.ParityCRCs) {
		reportViolation("P3: stripe %s does not encode the bytes of its members: %v", added.ID, err)
	}
	acks := command.Placement.Acks
	for fragment := range added.Fragments() {
		o.stageBlob(fragment.ID, 0, &indexcmd.PlacementProof{Acks: acks[:min(1, len(acks))]})
		o.blobs[fragment.ID].state, acks = blobLive, acks[min(1, len(acks)):]
	}
	o.stripes = append(o.stripes, added)
	o.checkStripeCopies(added)
	if added.Code != o.stripes[0].Code {
		o.countPath(pathCodeChanged)
	}
}

func (o *oracle) leaveStripe(member *blobRecord) {
	if member.stripe.liveCount--; member.stripe.liveCount == 0 {
		o.doomBlobs(slices.Collect(member.stripe.Fragments()))
	}
}

// listCodedBlobs returns those of the coded blobs that the reference still has.
func (o *oracle) listCodedBlobs() blobSet {
	listed := blobSet{}
	for _, record := range o.coded {
		results, _, err := o.reference.Read([]indexquery.Query{{Stripes: []model.BlobID{record.id}}})
		requireSuccess(err, "find a stripe in the reference")
		listed[record.id] = results[0].Stripes[0] != nil
	}
	return listed
}

func (o *oracle) countStripeRejection(failure *model.Error) {
	switch {
	case failure.Code == model.CodePreconditionFailed:
		o.countPath(pathStripeOvertaken)
	case strings.Contains(failure.Message, "acknowledgement"):
		o.countPath(pathStripeWithoutAck)
	}
}

// survivesFailures reports whether enough fragments remain without any failureCount of the disks. Each mask has a bit
// for each shard on one disk.
func survivesFailures(stripe *model.Stripe, masks []uint16, failureCount int) bool {
	if failureCount == 0 || len(masks) == 0 {
		var union uint16
		for _, mask := range masks {
			union |= mask
		}
		return bits.OnesCount16(union) >= len(stripe.Members)
	}
	for index := range masks {
		if !survivesFailures(stripe, slices.Delete(slices.Clone(masks), index, index+1), failureCount-1) {
			return false
		}
	}
	return true
}

func computeShardMask(stripe *model.Stripe, isHeld func(model.BlobID) bool) (mask uint16) {
	for shard := range stripe.Code.GetSlotCount() {
		if fragment := stripe.GetFragment(shard); fragment.Size > 0 && isHeld(fragment.ID) {
			mask |= 1 << shard
		}
	}
	return mask
}

// checkStripeCopies requires that a stripe with a member survives as many node failures as N replicas (P5), counting
// the fragments that a fault has destroyed.
func (o *oracle) checkStripeCopies(record *stripeRecord) {
	if record.liveCount == 0 || o.hasLostReplicas {
		return
	}
	var masks []uint16
	for _, disk := range o.disks {
		masks = append(masks, computeShardMask(&record.Stripe,
			func(id model.BlobID) bool { return disk.blobs[id] || disk.flipped[id] || disk.lost[id] }))
	}
	if !survivesFailures(&record.Stripe, masks, o.getReplicaCount()-1) {
		slices.Sort(masks)
		reportViolation("P5: stripe %s of the code %s has the shards %b on the disks, too few for %d failures",
			record.ID, record.Code, masks, o.getReplicaCount()-1)
	}
}

func (o *oracle) checkAllStripeCopies() {
	for _, record := range o.stripes {
		o.checkStripeCopies(record)
	}
}

// checkSafeStripe is checkStatus for a blob that the leader's index may have in a stripe. It reports whether it has.
func (o *oracle) checkSafeStripe(leader *metaProcess, id model.BlobID) (isCoded bool) {
	results, _, err := leader.index.Read([]indexquery.Query{{Stripes: []model.BlobID{id}}})
	requireSuccess(err, "find a stripe on "+leader.host.name)
	stripe := results[0].Stripes[0]
	if stripe == nil {
		return false
	}
	o.countPath(pathSafeStripe)
	var masks []uint16
	var union uint16
	for node := range leader.index.GetMap().Nodes() {
		mask := computeShardMask(stripe,
			func(id model.BlobID) bool { return !node.Health.IsDown && o.mayHoldBlob(node, id) })
		masks, union = append(masks, mask), union|mask
	}
	if union != computeShardMask(stripe, func(model.BlobID) bool { return true }) ||
		!survivesFailures(stripe, masks, o.getReplicaCount()-1) {
		reportViolation("the status says SAFE, but the live nodes have the shards %b of stripe %s of the code %s",
			masks, stripe.ID, stripe.Code)
	}
	return true
}

// checkStripesRewritten returns nil if no stripe can reconstruct a deleted blob.
func (s *simulation) checkStripesRewritten() error {
	for _, record := range s.oracle.coded {
		if record.state != blobLive || record.stripe.liveCount < len(record.stripe.Members) {
			return fmt.Errorf("stripe %s of blob %s is not rewritten", record.stripe.ID, record.id)
		}
	}
	return nil
}

func (o *oracle) countSlotPaths(previous *ring.Map, slot *ring.Partition) {
	if before := previous.GetPartition(slot.ID); len(before.Owners) > 0 &&
		before.Owners[0].Node != slot.Owners[0].Node {
		o.countPath(pathSlotMoved)
	}
}
