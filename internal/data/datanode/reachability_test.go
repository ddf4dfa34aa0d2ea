package datanode

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedFailuresRevokeAVerifiedAddress(t *testing.T) {
	var r reachability
	recordCheck := func(failure string) bool {
		r.recordCheck("192.0.2.1:7100", failure, slog.New(slog.DiscardHandler))
		require.Equal(t, r.isVerified.Load(), r.failure.Load() == nil)
		return r.isVerified.Load()
	}
	require.False(t, recordCheck("connection refused"))
	for range 2 {
		require.True(t, recordCheck(""))
		for range maxAddressFailureCount - 1 {
			require.True(t, recordCheck("connection refused"))
		}
		require.False(t, recordCheck("connection refused"))
	}
}
