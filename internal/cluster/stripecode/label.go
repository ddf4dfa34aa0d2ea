package stripecode

import (
	"encoding/binary"
	"fmt"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// FragmentBucket is the bucket name in the label of a fragment that has no member's label. No such bucket exists.
const FragmentBucket = model.InternalBucketPrefix + "stripe"

// A fragment's descriptor is its version, the length of the encoded stripe in two bytes, that stripe, and the member's
// descriptor. The version differs from that of a sealed blob's descriptor.
const (
	descriptorVersion    = 2
	descriptorHeaderSize = 3
)

// Label is what a data node stores beside the bytes of a blob. An empty Bucket means that it is unknown.
type Label struct {
	Bucket, Key string
	Descriptor  []byte
}

// EncodeLabel returns the label of one of the stripe's fragments. member is the label of the blob that the fragment
// holds, and is zero for parity. It is left out if the result would exceed model.MaxDescriptorSize.
func EncodeLabel(stripe *model.Stripe, member Label) Label {
	encoded := codec.Marshal(stripe)
	descriptor := append(binary.LittleEndian.AppendUint16([]byte{descriptorVersion}, uint16(len(encoded))), encoded...)
	if member.Bucket == "" || len(descriptor)+len(member.Descriptor) > model.MaxDescriptorSize {
		return Label{Bucket: FragmentBucket, Descriptor: descriptor}
	}
	return Label{Bucket: member.Bucket, Key: member.Key, Descriptor: append(descriptor, member.Descriptor...)}
}

// DecodeLabel reverses EncodeLabel. The stripe is valid, and member refers to the memory of fragment.
func DecodeLabel(fragment Label) (stripe *model.Stripe, member Label, _ error) {
	descriptor := fragment.Descriptor
	if len(descriptor) < descriptorHeaderSize || descriptor[0] != descriptorVersion {
		return nil, Label{}, fmt.Errorf("the descriptor of %d bytes is not that of a fragment", len(descriptor))
	}
	stripeEnd := descriptorHeaderSize + int(binary.LittleEndian.Uint16(descriptor[1:]))
	if stripeEnd > len(descriptor) {
		return nil, Label{}, fmt.Errorf("the fragment's descriptor has %d bytes, expected at least %d",
			len(descriptor), stripeEnd)
	}
	stripe = &model.Stripe{}
	if err := codec.Unmarshal(descriptor[descriptorHeaderSize:stripeEnd], stripe); err != nil {
		return nil, Label{}, fmt.Errorf("decode the stripe in a fragment's descriptor: %w", err)
	}
	if err := stripe.Validate(); err != nil {
		return nil, Label{}, err
	}
	if fragment.Bucket != FragmentBucket {
		member = Label{Bucket: fragment.Bucket, Key: fragment.Key, Descriptor: descriptor[stripeEnd:]}
	}
	return stripe, member, nil
}

// GetMemberDescriptor returns the member's part of a fragment's descriptor, and any other descriptor unchanged.
func GetMemberDescriptor(descriptor []byte) []byte {
	if len(descriptor) < descriptorHeaderSize || descriptor[0] != descriptorVersion {
		return descriptor
	}
	return descriptor[min(len(descriptor), descriptorHeaderSize+int(binary.LittleEndian.Uint16(descriptor[1:]))):]
}
