package ring

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// shortPartitionHead is the first byte of a CBOR array of five elements.
const shortPartitionHead = 0x85

// longPartition is the encoding of a Partition with RetainedRanges, which format 2 introduced.
type longPartition Partition

// shortPartition is the encoding of every other Partition, in all formats.
type shortPartition struct {
	_            struct{} `cbor:",toarray"`
	ID           model.PartitionID
	Owners       []Owner
	FormerOwners []model.NodeID
	ChangedEpoch model.Epoch
	Version      model.Epoch
}

// MarshalCBOR implements cbor.Marshaler.
func (p *Partition) MarshalCBOR() ([]byte, error) {
	if len(p.RetainedRanges) > 0 {
		return codec.Marshal((*longPartition)(p)), nil
	}
	return codec.Marshal(&shortPartition{
		ID: p.ID, Owners: p.Owners, FormerOwners: p.FormerOwners, ChangedEpoch: p.ChangedEpoch, Version: p.Version,
	}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Partition) UnmarshalCBOR(data []byte) error {
	if len(data) == 0 || data[0] != shortPartitionHead {
		return codec.Unmarshal(data, (*longPartition)(p))
	}
	var short shortPartition
	err := codec.Unmarshal(data, &short)
	*p = Partition{
		ID: short.ID, Owners: short.Owners, FormerOwners: short.FormerOwners,
		ChangedEpoch: short.ChangedEpoch, Version: short.Version,
	}
	return err
}
