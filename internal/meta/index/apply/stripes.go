package apply

import (
	"fmt"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A blob of the index has either replicas and a row in rows.TableBlob, or a stripe and a row in rows.TableLocation.
// It moves only from replicas to a stripe, and from one stripe to another. Its ID and its manifests never change.
//
// A stripe is immutable, and all its fragments stay until it is purged, because each member needs the others. A member
// leaves when it is purged or enters another stripe. Either way the stripe's parity may then outlive that blob's
// deletion, so the stripe is damaged: its remaining members enter the coding queue. When the last one has left, the
// stripe waits for the grace period like a deleted blob, and so can never return (invariant I2).

// A stripe with more than maxPaddingFraction leaves its members in the queue, so that better ones can replace it.
const maxPaddingFraction = 0.1

// queueBlobs asks for a stripe for each blob that has replicas, and for another stripe for each that is in one.
// A fragment stands for the remaining members of its stripe. It skips the blobs that are too small, or are not in the
// index.
func (t *Transaction) queueBlobs(blobs []model.BlobRef) error {
	if len(blobs) > indexcmd.MaxQueuedBlobCount {
		return model.Errorf(model.CodeInvalidArgument, "the command queues %d blobs, expected at most %d",
			len(blobs), indexcmd.MaxQueuedBlobCount)
	}
	if err := t.checkIndexSpace(); err != nil {
		return err
	}
	t.batch.work += len(blobs)
	for _, blob := range blobs {
		if blob.Size < model.MinCodedSize {
			continue
		}
		if row := t.FindStripe(blob.ID); row != nil {
			t.storeDamagedStripe(row)
		} else if !blob.ID.IsFragment() {
			key := rows.EncodeBlobKey(t.LocateBlob(blob.ID), blob.ID)
			if value := t.Get(key); value != nil && t.DecodeBlob(key, value) == blob && t.ReadQueuedBlob(blob) == nil {
				t.enqueueBlob(blob, indexquery.ReasonTransition)
			}
		}
	}
	return nil
}

func (t *Transaction) enqueueBlob(blob model.BlobRef, reason indexquery.QueueReason) {
	if t.ReadQueuedBlob(blob) == nil {
		t.Coding.QueuedBlobs++
	}
	t.setRow(rows.EncodeQueuedBlob(indexquery.QueuedBlob{Blob: blob, Reason: reason, Since: t.Generation}))
}

func (t *Transaction) dequeueBlob(blob model.BlobRef) {
	if t.Coding.QueuedBlobs > 0 && t.ReadQueuedBlob(blob) != nil {
		t.Coding.QueuedBlobs--
		t.deleteRow(rows.EncodeQueueKey(blob))
	}
}

func (t *Transaction) addStripe(command *indexcmd.AddStripe) error {
	stripe := &command.Stripe
	if err := t.checkNewStripe(stripe, command.Placement); err != nil {
		return err
	}
	t.batch.work += stripe.Code.GetSlotCount()
	for _, member := range stripe.Members {
		t.releaseStorage(member)
		t.setRow(rows.EncodeLocationKey(member.ID), stripe.ID[:])
		t.CodedBelow = max(t.CodedBelow, member.ID.GetGeneration()+1)
		if stripe.GetPaddingFraction() > maxPaddingFraction {
			t.enqueueBlob(member, indexquery.ReasonPadding)
		}
	}
	t.Coding.Stripes++
	t.setRecord(rows.EncodeStripeKey(stripe.ID), &rows.Stripe{Stripe: *stripe, LiveMask: 1<<len(stripe.Members) - 1})
	for fragment := range stripe.Fragments() {
		t.updateDigest(fragment, (*model.Digest).Add)
	}
	return nil
}

// checkNewStripe enforces invariants I1, I2 and I4. A full index still takes the stripes that erase deleted blobs.
func (t *Transaction) checkNewStripe(stripe *model.Stripe, placement indexcmd.PlacementProof) error {
	if err := stripe.Validate(); err != nil {
		return err
	}
	if err := t.checkNewGeneration(stripe.ID); err != nil {
		return err
	}
	if t.FindStripe(stripe.ID) != nil {
		return model.Errorf(model.CodeInvalidRequest, "stripe %s is already in the index", stripe.ID)
	}
	isRewrite := false
	for _, member := range stripe.Members {
		queued := t.ReadQueuedBlob(member)
		if queued == nil || queued.Blob != member {
			return model.Errorf(model.CodePreconditionFailed, "member %s of stripe %s is not in the coding queue",
				member.ID, stripe.ID)
		}
		isRewrite = isRewrite || queued.Reason == indexquery.ReasonRewrite
	}
	if err := t.checkIndexSpace(); err != nil && !isRewrite {
		return err
	}
	return t.PlacementMap.CheckStripeAcks(stripe, placement.Acks, placement.Epoch)
}

// isBlobCoded reads no row for a blob that is newer than all coded ones, as nearly every new blob is.
func (t *Transaction) isBlobCoded(id model.BlobID) bool {
	return id.GetGeneration() < t.CodedBelow && t.Get(rows.EncodeLocationKey(id)) != nil
}

// releaseStorage takes a blob of the index out of the coding queue, and out of its stripe or its replicas.
func (t *Transaction) releaseStorage(blob model.BlobRef) {
	var row *rows.Stripe
	if blob.Size >= model.MinCodedSize {
		t.dequeueBlob(blob)
		if t.Coding.Stripes > 0 {
			row = t.FindStripe(blob.ID)
		}
	}
	if row == nil {
		t.deleteRow(rows.EncodeBlobKey(t.LocateBlob(blob.ID), blob.ID))
		t.logDeletion(blob)
		return
	}
	t.deleteRow(rows.EncodeLocationKey(blob.ID))
	row.LiveMask &^= 1 << row.Stripe.FindMember(blob.ID)
	t.storeDamagedStripe(row)
	if row.LiveMask == 0 {
		t.scheduleBlobDeletion(model.BlobRef{ID: row.Stripe.ID})
	}
}

func (t *Transaction) storeDamagedStripe(row *rows.Stripe) {
	if row.DamagedIn == nil {
		row.DamagedIn = new(t.Generation)
		t.Coding.DamagedStripes++
		t.setRecord(rows.TableDamagedStripe.EncodeOwnedBlobKey(uint64(t.Generation), row.Stripe.ID),
			rows.StripeDamage{Uptime: t.Uptime})
		for member := range row.LiveMembers() {
			t.enqueueBlob(member, indexquery.ReasonRewrite)
		}
	}
	t.setRecord(rows.EncodeStripeKey(row.Stripe.ID), row)
}

// purgeStripe requires a stripe that has no live member.
func (t *Transaction) purgeStripe(id model.BlobID) {
	row := t.FindStripe(id)
	if row == nil || row.DamagedIn == nil {
		t.RecordError(fmt.Errorf("stripe %s is pending deletion, but is absent or undamaged", id))
		return
	}
	t.Coding.Stripes--
	t.Coding.DamagedStripes--
	t.deleteRow(rows.EncodeStripeKey(id))
	t.deleteRow(rows.TableDamagedStripe.EncodeOwnedBlobKey(uint64(*row.DamagedIn), id))
	for fragment := range row.Stripe.Fragments() {
		t.logDeletion(fragment)
	}
}
