package stripecode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

var labeledStripe = &model.Stripe{
	ID: model.NewStripeID(3, 7, [8]byte{1}), Code: model.StripeCode{DataCount: 4, ParityCount: 2},
	Members: []model.BlobRef{{ID: model.BlobID{0, 1}, Size: 10, CRC: 11}}, ParityCRCs: []uint32{5, 6},
}

func TestLabelKeepsTheStripeAndTheMembersLabel(t *testing.T) {
	named := Label{Bucket: "photos", Key: "a.jpg", Descriptor: []byte{1, 2, 3}}
	oversized := Label{Bucket: "photos", Key: "a.jpg", Descriptor: make([]byte, model.MaxDescriptorSize)}
	for _, test := range []struct{ member, expected Label }{{named, named}, {}, {member: oversized}} {
		encoded := EncodeLabel(labeledStripe, test.member)
		require.NotEmpty(t, encoded.Bucket)
		require.LessOrEqual(t, len(encoded.Descriptor), model.MaxDescriptorSize)
		stripe, member, err := DecodeLabel(encoded)
		require.NoError(t, err)
		require.Equal(t, labeledStripe, stripe)
		require.Equal(t, test.expected, member)
	}
}

func FuzzDecodeLabel(f *testing.F) {
	f.Add(EncodeLabel(labeledStripe, Label{Bucket: "photos", Descriptor: []byte{1}}).Descriptor)
	f.Fuzz(func(t *testing.T, descriptor []byte) {
		if stripe, _, err := DecodeLabel(Label{Bucket: "photos", Descriptor: descriptor}); err == nil {
			for fragment := range stripe.Fragments() {
				require.Equal(t, stripe.ID, fragment.ID.GetStripeID())
			}
		}
	})
}
