package ring

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// The first bytes of CBOR arrays of five, six, two and three elements.
const (
	shortPartitionHead     = 0x85
	longPartitionHead      = 0x86
	slotPartitionHead      = 0x82
	verifyingPartitionHead = 0x83
)

// slotPartition is the encoding of a slot, which format 5 introduced. Record has no Code.
type slotPartition struct {
	_      struct{} `cbor:",toarray"`
	Code   model.StripeCode
	Record *Partition
}

// verifyingPartition is the encoding of a Partition with a Verification, which format 6 introduced. Record has none.
type verifyingPartition struct {
	_      struct{} `cbor:",toarray"`
	Since  model.Epoch
	Nodes  []model.NodeID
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
	if pending := p.Verification; pending != nil {
		record := *p
		record.Verification = nil
		return codec.Marshal(&verifyingPartition{Since: pending.Since, Nodes: pending.Nodes, Record: &record}), nil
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
	case len(data) > 0 && data[0] == verifyingPartitionHead:
		verifying := verifyingPartition{Record: p}
		err = codec.Unmarshal(data, &verifying)
		p.Verification = &Verification{Since: verifying.Since, Nodes: verifying.Nodes}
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
