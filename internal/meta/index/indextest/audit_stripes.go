package indextest

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// auditStripes removes the coded blobs and the stripes that are pending deletion from a.references.
func (a *auditor) auditStripes() {
	var counts indexquery.CodingCounts
	for key, value := range a.ScanPrefix(rows.TableCodingQueue.EncodePrefix()) {
		counts.QueuedBlobs++
		queued := a.DecodeQueuedBlob(key, value)
		blob := queued.Blob
		a.check(a.references[blob.ID] == blob, "blob %s is queued for coding, but nothing names it", blob.ID)
		row := a.FindStripe(blob.ID)
		a.check((row == nil) == (queued.Reason == indexquery.ReasonTransition) &&
			(row != nil && row.DamagedIn != nil) == (queued.Reason == indexquery.ReasonRewrite),
			"blob %s is queued with the reason %d, which does not match its stripe", blob.ID, queued.Reason)
	}
	liveCount := 0
	for _, row := range rows.LoadRecords[rows.Stripe](&a.Reader, rows.TableStripe) {
		id := row.Stripe.ID
		counts.Stripes++
		isIntact := row.LiveMask == 1<<len(row.Stripe.Members)-1
		a.check(isIntact || row.DamagedIn != nil, "stripe %s has lost a member, but is not damaged", id)
		if row.DamagedIn != nil {
			counts.DamagedStripes++
			a.check(a.HasPrefix(rows.TableDamagedStripe.EncodeOwnedBlobKey(uint64(*row.DamagedIn), id)),
				"stripe %s is damaged, but has no row that says so", id)
		}
		_, isPending := a.references[id]
		a.check(isPending == (row.LiveMask == 0), "stripe %s has the live members %b, and is pending deletion: %t",
			id, row.LiveMask, isPending)
		delete(a.references, id)
		for member := range row.LiveMembers() {
			liveCount++
			found := a.FindStripe(member.ID)
			a.check(a.references[member.ID] == member && found != nil && found.Stripe.ID == id,
				"blob %s lives in stripe %s, but nothing names it or its location differs", member.ID, id)
			a.check(row.DamagedIn == nil || a.ReadQueuedBlob(member) != nil,
				"blob %s lives in the damaged stripe %s, but is not queued", member.ID, id)
			delete(a.references, member.ID)
		}
	}
	a.check(counts == a.Coding && int(counts.DamagedStripes) == a.countRows(rows.TableDamagedStripe) &&
		liveCount == a.countRows(rows.TableLocation), "the index has %+v and %d coded blobs, but counts others",
		counts, liveCount)
	for group := range a.PlacementMap.Groups() {
		for _, slot := range group.Slots {
			var digest model.Digest
			for fragment := range a.ScanBlobs(slot.ID, model.BlobID{}) {
				digest.Add(fragment.ID, fragment.Size)
			}
			stored := a.ReadDigestBefore(slot.ID, model.FirstBlobID(a.Generation+1))
			a.check(digest == stored, "slot %d has digest %v, but stores %v", slot.ID, digest, stored)
		}
	}
}
