package wire

import (
	"encoding"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

type binaryMessage interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

func TestBlobMessagesSurviveEncoding(t *testing.T) {
	for original, decoded := range map[binaryMessage]binaryMessage{
		&PutBlobRequest{
			DiskID: 1, ID: model.BlobID{2, 15: 3}, CRC: 4, Bucket: "photos", Key: "a/\xff",
		}: &PutBlobRequest{},
		&PutBlobRequest{
			DiskID: 1, Bucket: "photos", Key: "a", Descriptor: []byte{0, 1}, MayUseUploadLog: true,
			CommitDelay: 108 * time.Millisecond,
		}: &PutBlobRequest{},
		&PutBlobResponse{
			Ack: model.Ack{Node: 1, Incarnation: 2},
		}: &PutBlobResponse{},
		&PutBlobResponse{NeedsWriteSlots: true}: &PutBlobResponse{},
		&PutBlobResponse{HasFullLog: true}:      &PutBlobResponse{},
		&GetBlobRequest{
			DiskID: 1, ID: model.BlobID{2, 15: 3}, CRC: 4, Offset: 5, Length: 6,
		}: &GetBlobRequest{},
	} {
		data, err := original.AppendBinary(nil)
		require.NoError(t, err)
		require.NoError(t, decoded.UnmarshalBinary(data))
		require.Equal(t, original, decoded)
	}
}

func FuzzBlobMessages(f *testing.F) {
	for _, size := range []int{0, 8, blobHeaderSize + 2, blobHeaderSize + 8} {
		f.Add(make([]byte, size))
	}
	f.Add(append(make([]byte, blobHeaderSize), 0xff, 2, 0, 0, 0, 1, 7, 0, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []binaryMessage{&PutBlobRequest{}, &PutBlobResponse{}, &GetBlobRequest{}} {
			if message.UnmarshalBinary(data) == nil {
				encoded, err := message.AppendBinary(nil)
				require.NoError(t, err)
				require.Equal(t, data, encoded)
			}
		}
	})
}

func TestPutRequestNamesThePreferredReader(t *testing.T) {
	for _, descriptor := range [][]byte{nil, []byte("descriptor")} {
		expected := PutBlobRequest{Bucket: "photos", Key: "a.jpg", Descriptor: descriptor, IsPreferredReader: true}
		encoded, err := expected.AppendBinary(nil)
		require.NoError(t, err)
		var decoded PutBlobRequest
		require.NoError(t, decoded.UnmarshalBinary(encoded))
		require.Equal(t, expected, decoded)
		require.Error(t, decoded.UnmarshalBinary(encoded[:blobHeaderSize+len(preferredReaderMarker)]))
	}
}
