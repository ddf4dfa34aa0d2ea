package policy

import (
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/cluster/model"
)

const (
	// A class admits blobs at their first miss while its utility is growthFactor times that of the least useful one.
	growthFactor = 2
	// Two misses in a row are too often chance, or a read and a scan.
	minMissCount = 3
)

// miss is an element of a direct-mapped table of the blobs that were refused.
type miss struct {
	fingerprint, count uint16
	// region would have received the blob at its first miss.
	region RegionID
}

// AdmitOldBlob decides on a blob that was read from the disk or copied from another node. A full cache admits it
// if its class should grow, or if an admission at an earlier miss would have earned two hits by now. A scan of the
// library therefore adds only blobs that are worth more than those that they displace.
func (x *Index) AdmitOldBlob(id model.BlobID, length uint32) bool {
	record, isAbsent := x.AllocateRecord(id, length)
	c := &x.classes[getClassIndex(length)]
	if !isAbsent || len(c.regions) == 0 {
		return isAbsent
	}
	// The gap that an eviction leaves is not spare room.
	const fullShare = 0.9
	if float64(x.usedBytes+int64(length)) < fullShare*float64(x.config.CapacityBytes) &&
		float64(x.slotCount) < fullShare*float64(x.config.MaxBlobCount) {
		return true
	}
	if _, leastUtility := x.findLeastUsefulClass(true); x.computeUtility(c) > growthFactor*leastUtility {
		return true
	}
	key := getKey(id)
	element := &x.misses[key%uint64(len(x.misses))]
	if fingerprint := uint16(key >> 48); element.fingerprint != fingerprint || element.region < c.regions[0].id {
		*element = miss{fingerprint: fingerprint, region: record.Region}
	}
	element.count++
	return element.count >= minMissCount
}

// WriteBudget bounds the bytes written to flash. It is safe for concurrent use.
type WriteBudget struct{ tokens *rate.Limiter }

// NewWriteBudget returns a budget that accumulates for at most an hour, and starts full.
func NewWriteBudget(bytesPerDay int64) WriteBudget {
	const hoursPerDay = 24
	bytesPerHour := bytesPerDay / hoursPerDay
	return WriteBudget{rate.NewLimiter(rate.Limit(float64(bytesPerHour)/time.Hour.Seconds()), int(bytesPerHour))}
}

// ReserveBytes reports whether a record may be written. As the budget drains, it refuses the larger classes first.
func (b WriteBudget) ReserveBytes(now time.Time, length uint32) bool {
	reserve := float64(b.tokens.Burst()) * float64(getClassIndex(length)) / classCount
	return b.tokens.TokensAt(now) >= reserve && b.tokens.AllowN(now, int(length))
}
