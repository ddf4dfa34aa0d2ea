package model

// DeletedDates covers the dates that objects had which were deleted before `photostore clock set` stepped back beyond
// them. A client may still know such a date, and no row of the key records it. All values are in seconds since the
// Unix epoch.
type DeletedDates struct {
	// ResetAt is the cluster time after the step.
	ResetAt int64 `cbor:"1,keyasint,omitempty"`
	First   int64 `cbor:"2,keyasint,omitempty"`
	Last    int64 `cbor:"3,keyasint,omitempty"`
}

// MayPrecede reports whether date may be that of an object that was deleted before the current object was written.
func (d DeletedDates) MayPrecede(date int64, current *Object) bool {
	return d.Last != 0 && d.First <= date && date <= d.Last &&
		max(current.ModifiedAt, current.PromotedAt)/1000 >= d.ResetAt
}
