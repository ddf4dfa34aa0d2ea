package stripecode_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/stripecode"
)

var stripeID = model.NewStripeID(1, 2, [8]byte{3})

func describeMembers(contents [][]byte) (members []model.BlobRef) {
	for index, content := range contents {
		id := model.BlobID{15: byte(index)}
		members = append(members, model.BlobRef{ID: id, Size: uint32(len(content)), CRC: model.ComputeCRC(content)})
	}
	return members
}

// The expected bytes come from a separate Lagrange interpolation: shard i is the value at the element i of the
// polynomial through the data shards, in the field with the modulus 0x11d.
func TestParityIsAStoredFormat(t *testing.T) {
	contents := [][]byte{{1, 200}, {2, 3}, {3}, {4, 5}, {5, 255}, {60, 7}}
	_, fragments, err := stripecode.Encode(
		stripeID, model.StripeCode{DataCount: 7, ParityCount: 5}, describeMembers(contents), contents)
	require.NoError(t, err)
	require.Equal(t, append(contents, []byte{}), fragments[:7])
	require.Equal(t, [][]byte{{61, 54}, {235, 143}, {78, 210}, {177, 101}, {16, 246}}, fragments[7:])
}

func TestAnyDataCountFragmentsGiveAnyRange(t *testing.T) {
	for seed := range uint64(500) {
		source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
		random := rand.New(source)
		code := model.StripeCode{DataCount: uint8(1 + random.IntN(7)), ParityCount: uint8(1 + random.IntN(5))}
		contents := make([][]byte, 1+random.IntN(int(code.DataCount)))
		for index := range contents {
			contents[index] = make([]byte, 1+random.IntN(3000))
			_, _ = source.Read(contents[index]) // It cannot fail.
		}
		stripe, fragments, err := stripecode.Encode(stripeID, code, describeMembers(contents), contents)
		require.NoError(t, err)
		order := random.Perm(code.GetSlotCount())
		shard, size := order[0], len(fragments[order[0]])
		if size == 0 {
			continue
		}
		offset := random.IntN(size)
		length := 1 + random.IntN(size-offset)
		for _, span := range []stripecode.Range{{Length: size}, {Offset: offset, Length: length}} {
			pieces := make([][]byte, len(fragments))
			for _, known := range order[code.ParityCount:] {
				if length := span.GetStoredLength(stripe, known); length > 0 {
					pieces[known] = fragments[known][span.Offset:][:length]
				}
			}
			decoded, err := stripecode.Decode(stripe, shard, span, pieces)
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, fragments[shard][span.Offset:][:span.Length], decoded, "seed %d", seed)
		}
	}
}

func TestWrongOrMissingBytesAreRefused(t *testing.T) {
	code, contents := model.StripeCode{DataCount: 2, ParityCount: 2}, [][]byte{{1, 2}, {3, 4}}
	members := describeMembers(contents)
	_, _, err := stripecode.Encode(stripeID, code, members, [][]byte{{1, 2}, {3, 5}})
	require.Equal(t, model.CodeBlobCorrupt, model.CodeOf(err))
	stripe, fragments, err := stripecode.Encode(stripeID, code, members, contents)
	require.NoError(t, err)
	for expected, pieces := range map[model.Code][][]byte{
		model.CodeBlobCorrupt:     {nil, {3, 5}, fragments[2], nil},
		model.CodeBlobMissing:     {nil, nil, fragments[2], nil},
		model.CodeInvalidArgument: {nil, {3}, fragments[2], nil},
	} {
		_, err := stripecode.Decode(stripe, 0, stripecode.Range{Length: 2}, pieces)
		require.Equal(t, expected, model.CodeOf(err))
	}
}
