package stripecode

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"photostore/internal/cluster/model"
)

// encoders has a reedsolomon.Encoder for each model.StripeCode. They keep the inverted matrices.
var encoders sync.Map

func getEncoder(code model.StripeCode) (reedsolomon.Encoder, error) {
	if encoder, exists := encoders.Load(code); exists {
		return encoder.(reedsolomon.Encoder), nil
	}
	encoder, err := reedsolomon.New(int(code.DataCount), int(code.ParityCount), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("create the encoder for the code %s: %w", code, err)
	}
	encoders.Store(code, encoder)
	return encoder, nil
}

// Encode is EncodeInPlace on copies of contents, which has the members' bytes. It also returns the fragments.
func Encode(
	id model.BlobID, code model.StripeCode, members []model.BlobRef, contents [][]byte,
) (*model.Stripe, [][]byte, error) {
	draft := &model.Stripe{ID: id, Code: code, Members: members, ParityCRCs: make([]uint32, code.ParityCount)}
	if err := draft.Validate(); err != nil {
		return nil, nil, err
	}
	if len(contents) != len(members) {
		return nil, nil, fmt.Errorf("stripe %s has %d members, but %d contents", id, len(members), len(contents))
	}
	shards := reedsolomon.AllocAligned(code.GetSlotCount(), int(draft.GetShardSize()))
	for shard, content := range contents {
		copy(shards[shard], content)
	}
	stripe, err := EncodeInPlace(id, code, members, shards)
	if err != nil {
		return nil, nil, err
	}
	return stripe, shards, nil
}

// EncodeInPlace returns the stripe of members. shards has a buffer of the largest member's size for each shard, and
// those of the members begin with their bytes. On return, each is cut to the content of its fragment.
//
// The members' other copies are deleted on the word of this result. So it checks the parity, and then the members, in
// the very buffers that it has encoded.
func EncodeInPlace(
	id model.BlobID, code model.StripeCode, members []model.BlobRef, shards [][]byte,
) (*model.Stripe, error) {
	stripe := &model.Stripe{ID: id, Code: code, Members: members, ParityCRCs: make([]uint32, code.ParityCount)}
	if err := stripe.Validate(); err != nil {
		return nil, err
	}
	encoder, err := getEncoder(code)
	if err != nil {
		return nil, err
	}
	for shard, content := range shards[:code.DataCount] {
		clear(content[stripe.GetFragment(shard).Size:])
	}
	if err := encoder.Encode(shards); err != nil {
		return nil, fmt.Errorf("encode stripe %s: %w", id, err)
	}
	for parity, content := range shards[code.DataCount:] {
		stripe.ParityCRCs[parity] = model.ComputeCRC(content)
	}
	if isConsistent, err := encoder.Verify(shards); err != nil || !isConsistent {
		return nil, model.Errorf(model.CodeBlobCorrupt, "the parity of stripe %s does not verify: %v", id, err)
	}
	for shard := range shards {
		shards[shard] = shards[shard][:stripe.GetFragment(shard).Size]
		if err := checkFragment(stripe, shard, shards[shard]); err != nil {
			return nil, err
		}
	}
	return stripe, nil
}

func checkFragment(stripe *model.Stripe, shard int, content []byte) error {
	if crc, expected := model.ComputeCRC(content), stripe.GetFragment(shard).CRC; crc != expected {
		return model.Errorf(model.CodeBlobCorrupt, "shard %d of stripe %s has the CRC %08x, expected %08x",
			shard, stripe.ID, crc, expected)
	}
	return nil
}

// Range is a range of bytes in every shard of a stripe.
type Range struct{ Offset, Length int }

// GetStoredLength returns the number of the range's bytes that a shard's fragment has. The others are zeros, so a shard
// with a length of zero is known without a read.
func (r Range) GetStoredLength(stripe *model.Stripe, shard int) int {
	return min(r.Length, max(0, int(stripe.GetFragment(shard).Size)-r.Offset))
}

// Decode returns a range of one fragment of a valid stripe. pieces is indexed by shard, and has the stored bytes of
// that range, or nil where they are unknown.
//
// It fails with model.CodeBlobMissing if too few shards are known. The result is checked only if it is the whole
// fragment, and a mismatch is model.CodeBlobCorrupt. The caller verifies any other range by the blob's own tags.
func Decode(stripe *model.Stripe, shard int, span Range, pieces [][]byte) ([]byte, error) {
	slotCount := stripe.Code.GetSlotCount()
	if shard < 0 || shard >= slotCount || len(pieces) != slotCount || span.Offset < 0 || span.Length < 1 ||
		span.GetStoredLength(stripe, shard) != span.Length {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"stripe %s has no range %+v in shard %d, or not %d shards", stripe.ID, span, shard, len(pieces))
	}
	shards, isRequired, knownCount := make([][]byte, slotCount), make([]bool, slotCount), 0
	for source, piece := range pieces {
		storedLength := span.GetStoredLength(stripe, source)
		if source == shard || (piece == nil && storedLength > 0) {
			continue
		}
		if len(piece) != storedLength {
			return nil, model.Errorf(model.CodeInvalidArgument, "shard %d of stripe %s has %d bytes, expected %d",
				source, stripe.ID, len(piece), storedLength)
		}
		if shards[source], knownCount = piece, knownCount+1; storedLength < span.Length {
			shards[source] = make([]byte, span.Length)
			copy(shards[source], piece)
		}
	}
	if knownCount < int(stripe.Code.DataCount) {
		return nil, model.Errorf(model.CodeBlobMissing, "%d shards of stripe %s are known, and the code %s needs %d",
			knownCount, stripe.ID, stripe.Code, stripe.Code.DataCount)
	}
	encoder, err := getEncoder(stripe.Code)
	if err != nil {
		return nil, err
	}
	isRequired[shard] = true
	if err := encoder.ReconstructSome(shards, isRequired); err != nil {
		return nil, fmt.Errorf("decode shard %d of stripe %s: %w", shard, stripe.ID, err)
	}
	if span.Length == int(stripe.GetFragment(shard).Size) {
		if err := checkFragment(stripe, shard, shards[shard]); err != nil {
			return nil, err
		}
	}
	return shards[shard], nil
}
