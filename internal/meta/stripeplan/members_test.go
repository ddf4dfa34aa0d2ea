package stripeplan

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
)

var zoneFormer = stripeFormer{code: ringtest.ZoneCode, replicaCount: 3}

func newBlob(number, size int) model.BlobRef {
	blob := model.BlobRef{Size: uint32(size)}
	binary.BigEndian.PutUint64(blob.ID[8:], uint64(number))
	return blob
}

// drawPhotos returns due transitions with the lognormal sizes of the two largest renditions.
func drawPhotos(random *rand.Rand, count int) (pool []queuedBlob) {
	for len(pool) < count {
		size := int([]float64{310e3, 1800e3}[len(pool)%2] * math.Exp(random.NormFloat64()/2))
		if size >= model.MinCodedSize && size <= model.MaxBlobSize {
			pool = append(pool, queuedBlob{indexquery.QueuedBlob{Blob: newBlob(len(pool), size)}, true})
		}
	}
	return pool
}

func buildStripe(members []queuedBlob) (stripe *model.Stripe, memberBytes, rawBytes int) {
	stripe = &model.Stripe{Code: zoneFormer.code}
	for _, member := range members {
		stripe.Members, memberBytes = append(stripe.Members, member.Blob), memberBytes+int(member.Blob.Size)
	}
	return stripe, memberBytes, memberBytes + int(stripe.Code.ParityCount)*int(stripe.GetShardSize())
}

func TestStripesOfPhotosHaveLittlePadding(t *testing.T) {
	for count, maxOverhead := range map[int]float64{70: 1.87, 280: 1.77, 1120: 1.735} {
		pool := drawPhotos(rand.New(rand.NewPCG(1, 2)), count)
		var liveBytes, totalRawBytes int
		for _, blob := range pool {
			liveBytes, totalRawBytes = liveBytes+int(blob.Blob.Size), totalRawBytes+3*int(blob.Blob.Size)
		}
		for _, members := range zoneFormer.formStripes(pool) {
			_, memberBytes, rawBytes := buildStripe(members)
			totalRawBytes += rawBytes - 3*memberBytes
		}
		t.Logf("%d blobs: %.3f", count, float64(totalRawBytes)/float64(liveBytes))
		require.Less(t, float64(totalRawBytes)/float64(liveBytes), maxOverhead)
	}
}

func TestStripesRespectTheReasonsOfTheirMembers(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		pool, dueRate := drawPhotos(random, 1+random.IntN(1<<random.IntN(11))), random.Float64()
		unplacedRewrites := map[model.BlobID]bool{}
		for index := range pool {
			blob := &pool[index]
			blob.Reason, blob.isDue = indexquery.QueueReason(random.IntN(3)), random.Float64() < dueRate
			if blob.isDueRewrite() {
				unplacedRewrites[blob.Blob.ID] = true
			}
		}
		isUsed := map[model.BlobID]bool{}
		for _, members := range zoneFormer.formStripes(pool) {
			stripe, memberBytes, rawBytes := buildStripe(members)
			isUrgent := slices.ContainsFunc(members, func(blob queuedBlob) bool { return blob.isDueRewrite() })
			require.Equal(t, len(unplacedRewrites) > 0, isUrgent, "seed %d: due rewrites go first", seed)
			require.True(t, isUrgent || rawBytes < 3*memberBytes, "seed %d: %+v exceeds its replicas", seed, members)
			isTight, isDue := stripe.GetPaddingFraction() <= maxTightPadding+1e-9, false
			for _, member := range members {
				require.False(t, isUsed[member.Blob.ID])
				require.True(t, isTight || member.Reason != indexquery.ReasonPadding, "seed %d: %+v", seed, members)
				isUsed[member.Blob.ID], isDue = true, isDue || member.isDue
				delete(unplacedRewrites, member.Blob.ID)
			}
			require.True(t, isTight || isDue, "seed %d: %+v should wait", seed, members)
		}
		require.Empty(t, unplacedRewrites, "seed %d", seed)
	}
}
