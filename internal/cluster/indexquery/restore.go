package indexquery

import "photostore/internal/cluster/model"

// RestorePoint is the last state of an earlier lineage that the index continues.
type RestorePoint struct {
	Lineage model.Lineage `cbor:"1,keyasint,omitempty"`
	// No blob of Lineage below Floor can have been committed after this point (invariant I4).
	Floor model.Generation `cbor:"2,keyasint,omitempty"`
	// Generation is the newest one of Lineage in the index. The next lineage's floor starts above it.
	Generation model.Generation `cbor:"3,keyasint,omitempty"`
	// LastID is the last ID that was assigned before the restore.
	LastID uint64 `cbor:"4,keyasint,omitempty"`
	// Time is the cluster's clock in milliseconds since the Unix epoch.
	Time int64 `cbor:"5,keyasint,omitempty"`
	// MutationTime is the timestamp of the last write or delete, but at most a minute after Time.
	MutationTime int64 `cbor:"6,keyasint,omitempty"`
	// ForkTime, unless zero, precedes the changes that a resolution has discarded. It needs model.Format4.
	ForkTime int64 `cbor:"151,keyasint,omitempty"`
	// Kind is stored, from model.Format4 on, when another restore follows this one.
	// indexread.ReadRestores sets that of the last point from model.Settings.RestoreKind.
	Kind model.RestoreKind `cbor:"171,keyasint,omitempty"`
	// PreviousFinishedAt is when the restore that began Lineage was finished. It follows this point if that restore
	// was interrupted. MaxNodeID is that of the placement map. Both are stored from model.Format4.
	PreviousFinishedAt int64        `cbor:"271,keyasint,omitempty"`
	MaxNodeID          model.NodeID `cbor:"272,keyasint,omitempty"`
}

// RestoreHistory lists the restores that have lost changes. An exact restore leaves no record.
type RestoreHistory struct {
	// Points are the most recent restores, oldest first.
	Points []RestorePoint `cbor:"1,keyasint,omitempty"`
}

// GetLastPoint returns the zero value if the index has no record of a restore.
func (h *RestoreHistory) GetLastPoint() RestorePoint {
	if len(h.Points) == 0 {
		return RestorePoint{}
	}
	return h.Points[len(h.Points)-1]
}
