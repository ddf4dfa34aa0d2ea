package relay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRelayRequest(f *testing.F) {
	f.Add([]byte("\x01\x04\x00\x03Echoa:1message"))
	f.Add([]byte("\x01\x04\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request Request
		if request.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := request.AppendBinary(nil)
		require.NoError(t, err)
		require.Equal(t, data, encoded)
	})
}
