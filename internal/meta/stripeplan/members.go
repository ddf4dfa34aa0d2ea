package stripeplan

import (
	"cmp"
	"math"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// maxTightPadding is the padding fraction up to which a full stripe is written without waiting for better members.
const maxTightPadding = 0.03

// queuedBlob is a blob that may enter a stripe now.
type queuedBlob struct {
	indexquery.QueuedBlob
	// isDue means that the blob has waited long enough, and accepts any padding.
	isDue bool
}

func (b *queuedBlob) isDueRewrite() bool { return b.isDue && b.Reason == indexquery.ReasonRewrite }

// isFiller reports whether the blob enters only a stripe that another blob needs. A damaged stripe waits for further
// deletes, so that one rewrite erases them all.
func (b *queuedBlob) isFiller() bool { return !b.isDue && b.Reason == indexquery.ReasonRewrite }

// stripeFormer chooses the members of stripes among neighbours in size, because parity is as long as the largest.
type stripeFormer struct {
	code         model.StripeCode
	replicaCount int
}

// formStripes returns the stripes for the blobs of pool, those with a due rewrite first. It reorders pool.
//
// A blob that is queued only for padding enters no stripe with more than maxTightPadding. Its move damages the stripe
// that it leaves, whose rewrite could otherwise damage the next one, without end.
func (f stripeFormer) formStripes(pool []queuedBlob) [][]queuedBlob {
	var padded []queuedBlob
	pool = slices.DeleteFunc(pool, func(blob queuedBlob) bool {
		isPadded := blob.Reason == indexquery.ReasonPadding
		if blob.isDue = false; isPadded {
			padded = append(padded, blob)
		}
		return isPadded
	})
	stripes, unused := f.splitIntoStripes(pool)
	for index := range unused {
		unused[index].isDue = false
	}
	tightStripes, _ := f.splitIntoStripes(append(unused, padded...))
	// In the order of size, all nodes would write their largest stripes at the same moment.
	stripes = append(stripes, tightStripes...)
	slices.SortFunc(stripes, func(a, b []queuedBlob) int { return a[0].Blob.ID.Compare(b[0].Blob.ID) })
	var urgent, others [][]queuedBlob
	for _, members := range stripes {
		if slices.ContainsFunc(members, func(blob queuedBlob) bool { return blob.isDueRewrite() }) {
			urgent = append(urgent, members)
		} else {
			others = append(others, members)
		}
	}
	return append(urgent, others...)
}

// splitIntoStripes sorts blobs by size, and finds the runs of neighbours that take the fewest raw bytes as stripes.
func (f stripeFormer) splitIntoStripes(blobs []queuedBlob) (stripes [][]queuedBlob, unused []queuedBlob) {
	slices.SortFunc(blobs, func(a, b queuedBlob) int {
		return cmp.Or(cmp.Compare(a.Blob.Size, b.Blob.Size), a.Blob.ID.Compare(b.Blob.ID))
	})
	// costs[end] is the least cost of blobs[:end], whose last stripe then has memberCounts[end] blobs, or none.
	costs, memberCounts := make([]float64, len(blobs)+1), make([]int, len(blobs)+1)
	for end := 1; end <= len(blobs); end++ {
		costs[end] = costs[end-1] + f.computeWaitingCost(&blobs[end-1])
		for count := 1; count <= min(end, int(f.code.DataCount)); count++ {
			if cost := costs[end-count] + f.computeStripeCost(blobs[end-count:end]); cost < costs[end] {
				costs[end], memberCounts[end] = cost, count
			}
		}
	}
	for end := len(blobs); end > 0; end -= max(1, memberCounts[end]) {
		if count := memberCounts[end]; count > 0 {
			stripes = append(stripes, blobs[end-count:end:end])
		} else {
			unused = append(unused, blobs[end-1])
		}
	}
	return stripes, unused
}

// computeWaitingCost returns the raw bytes of a blob that stays in the queue.
func (f stripeFormer) computeWaitingCost(blob *queuedBlob) float64 {
	switch {
	case blob.isDueRewrite():
		return math.Inf(1)
	case blob.isFiller():
		return f.code.GetOverhead() * float64(blob.Blob.Size)
	}
	return float64(f.replicaCount) * float64(blob.Blob.Size)
}

// computeStripeCost returns the raw bytes of a stripe whose members ascend in size, or infinity if it has to wait.
func (f stripeFormer) computeStripeCost(members []queuedBlob) float64 {
	memberBytes, isDue, isNeeded := 0.0, false, false
	for index := range members {
		member := &members[index]
		memberBytes += float64(member.Blob.Size)
		isDue, isNeeded = isDue || member.isDue, isNeeded || !member.isFiller()
	}
	shardBytes := float64(members[len(members)-1].Blob.Size)
	isTight := memberBytes >= (1-maxTightPadding)*shardBytes*float64(f.code.DataCount)
	if isDue || (isTight && isNeeded) {
		return memberBytes + shardBytes*float64(f.code.ParityCount)
	}
	return math.Inf(1)
}
