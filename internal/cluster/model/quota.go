package model

import "fmt"

// Footprint is what counts against a quota: the versions other than delete markers, and the unfinished multipart
// uploads. As a difference, its fields may be negative.
type Footprint struct {
	Bytes   int64 `cbor:"1,keyasint,omitempty" json:"bytes"`
	Objects int64 `cbor:"2,keyasint,omitempty" json:"objects"`
}

// Add returns the sum of f and other.
func (f Footprint) Add(other Footprint) Footprint {
	return Footprint{Bytes: f.Bytes + other.Bytes, Objects: f.Objects + other.Objects}
}

// Subtract returns f minus other.
func (f Footprint) Subtract(other Footprint) Footprint {
	return Footprint{Bytes: f.Bytes - other.Bytes, Objects: f.Objects - other.Objects}
}

// GetFootprint returns zero for a delete marker.
func (o *Object) GetFootprint() Footprint {
	if o.IsDeleteMarker {
		return Footprint{}
	}
	return Footprint{Bytes: o.Size, Objects: 1}
}

// GetFootprint returns what the bucket's usage includes for u.
func (u *Upload) GetFootprint() Footprint {
	if !u.IsCounted {
		return Footprint{}
	}
	return Footprint{Bytes: u.CountedBytes, Objects: 1}
}

// quotaRefusal is parsed by the mirrors of other clusters.
const quotaRefusal = "the bucket %q has %d %s including old versions and unfinished uploads, " +
	"and %d more would exceed its quota of %d"

// IsUsageWithinQuota reports whether message is a refusal by CheckQuota for a bucket that is not above its quota.
func IsUsageWithinQuota(message string) bool {
	var bucket, unit string
	var used, growth, quota int64
	_, err := fmt.Sscanf(message, quotaRefusal, &bucket, &used, &unit, &growth, &quota)
	return err == nil && used <= quota
}

// CheckQuota refuses a change by growth to a bucket that has used. What does not grow is never refused, even above the
// quota.
func (b *Bucket) CheckQuota(used, growth Footprint) error {
	switch quota := b.Quota; {
	case quota.Bytes > 0 && growth.Bytes > max(0, quota.Bytes-used.Bytes):
		return Errorf(CodeQuotaExceeded, quotaRefusal, b.Name, used.Bytes, "bytes", growth.Bytes, quota.Bytes)
	case quota.Objects > 0 && growth.Objects > max(0, quota.Objects-used.Objects):
		return Errorf(CodeQuotaExceeded, quotaRefusal, b.Name, used.Objects, "objects", growth.Objects, quota.Objects)
	}
	return nil
}
