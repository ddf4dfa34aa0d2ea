package indexquery

import "photostore/internal/cluster/model"

// State describes the view of the index from which a metadata node answered. It tells the caller
// whether its cached map, buckets and access keys are out of date.
type State struct {
	Cluster model.ClusterID `cbor:"1,keyasint,omitempty"`
	Lineage model.Lineage   `cbor:"2,keyasint,omitempty"`
	// Index is the last applied log index in the view.
	Index      model.LogIndex   `cbor:"3,keyasint,omitempty"`
	Epoch      model.Epoch      `cbor:"4,keyasint,omitempty"`
	Generation model.Generation `cbor:"5,keyasint,omitempty"`
	// Floor is the lowest generation in which a blob may still enter the index (invariant I4).
	Floor model.Generation `cbor:"6,keyasint,omitempty"`
	// ConfigVersion increases with every change to a bucket or an access key. It may be UnknownConfigVersion.
	ConfigVersion uint64 `cbor:"7,keyasint,omitempty"`
	// Format is zero in the state that a data node remembers from its disk.
	Format model.Format `cbor:"11,keyasint,omitempty"`
	// SealingKey is the data key for new blobs. It is zero until a gateway has created the first.
	SealingKey model.DataKeyID `cbor:"20,keyasint,omitempty"`
	// DataKeyCount never decreases within a lineage.
	DataKeyCount int         `cbor:"21,keyasint,omitempty"`
	IDKey        model.IDKey `cbor:"40,keyasint,omitzero"`
	// IsClosed is model.Settings.IsClosed.
	IsClosed bool `cbor:"55,keyasint,omitempty"`
	// LostVersionCount is model.Settings.LostVersionCount.
	LostVersionCount int64 `cbor:"91,keyasint,omitempty"`
	// IsIndexFull is model.Settings.IndexFull.
	IsIndexFull bool `cbor:"170,keyasint,omitempty"`
	// HasStaleLabels means that StaleLabels.Count is not zero.
	HasStaleLabels bool `cbor:"879,keyasint,omitempty"`
	// DeletedDates needs model.Format6.
	DeletedDates model.DeletedDates `cbor:"1454,keyasint,omitzero"`

	// Leader and Members are addresses. They are routing hints and not part of the view.
	Leader  string   `cbor:"8,keyasint,omitempty"`
	Members []string `cbor:"9,keyasint,omitempty"`
	// Witness is a log position that is known to be committed (invariant I8).
	Witness model.Witness `cbor:"10,keyasint,omitzero"`
}

// UnknownConfigVersion validates no cache. From model.Format6 on, a read has it while the recovery log may lack the
// last change to a bucket or an access key.
const UnknownConfigVersion = ^uint64(0)
