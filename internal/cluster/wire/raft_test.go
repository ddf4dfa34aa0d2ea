package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func FuzzRaftMessage(f *testing.F) {
	seed, err := (&RaftMessage{
		SenderAddress: "host:1", Message: &raftpb.Message{Term: new(uint64(7))},
	}).AppendBinary(nil)
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:3])
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, repeated RaftMessage
		if decoded.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := decoded.AppendBinary(nil)
		require.NoError(t, err)
		require.NoError(t, repeated.UnmarshalBinary(encoded))
		require.Equal(t, decoded.SenderAddress, repeated.SenderAddress)
		require.True(t, proto.Equal(decoded.Message, repeated.Message))
	})
}
