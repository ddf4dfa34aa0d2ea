package ring

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// The first bytes of CBOR arrays of five, six and two elements.
const (
	shortPartitionHead = 0x85
	longPartitionHead  = 0x86
	slotPartitionHead  = 0x82
)

// slotPartition is the encoding of a slot, which format 5 introduced. Record has no Code.
type slotPartition struct {
	_      struct{} `cbor:",toarray"`
	Code   model.StripeCode
	Record *Partition
}

// partitionWithLostBlobs is the encoding of a Partition with LostBlobs, which format 4 introduced.
type partitionWithLostBlobs Partition

// longPartition is the encoding of any other Partition with RetainedRanges, which format 2 introduced.
type longPartition struct {
	_ struct{} `cbor:",toarray"`
	shortPartition
	RetainedRanges []CopyRange
}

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
	if p.Code != (model.StripeCode{}) {
		record := *p
		record.Code = model.StripeCode{}
		return codec.Marshal(&slotPartition{Code: p.Code, Record: &record}), nil
	}
	if p.LostBlobs != nil {
		return codec.Marshal((*partitionWithLostBlobs)(p)), nil
	}
	short := shortPartition{
		ID: p.ID, Owners: p.Owners, FormerOwners: p.FormerOwners, ChangedEpoch: p.ChangedEpoch, Version: p.Version,
	}
	if len(p.RetainedRanges) > 0 {
		return codec.Marshal(&longPartition{shortPartition: short, RetainedRanges: p.RetainedRanges}), nil
	}
	return codec.Marshal(&short), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Partition) UnmarshalCBOR(data []byte) error {
	var long longPartition
	var err error
	switch {
	case len(data) > 0 && data[0] == shortPartitionHead:
		err = codec.Unmarshal(data, &long.shortPartition)
	case len(data) > 0 && data[0] == longPartitionHead:
		err = codec.Unmarshal(data, &long)
	case len(data) > 0 && data[0] == slotPartitionHead:
		slot := slotPartition{Record: p}
		err = codec.Unmarshal(data, &slot)
		p.Code = slot.Code
		return err
	default:
		return codec.Unmarshal(data, (*partitionWithLostBlobs)(p))
	}
	*p = Partition{
		ID: long.ID, Owners: long.Owners, FormerOwners: long.FormerOwners,
		ChangedEpoch: long.ChangedEpoch, Version: long.Version, RetainedRanges: long.RetainedRanges,
	}
	return err
}
