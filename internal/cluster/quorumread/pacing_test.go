package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyGatewaysShareOneRateOfRounds(t *testing.T) {
	var counter ClientCounter
	now, clientCount := time.Unix(1, 0), 0
	for call := range uint64(1000) {
		clientCount = counter.RecordClient(now, call%40)
	}
	require.Equal(t, Pacing{RoundInterval: 5 * time.Millisecond, CommitInterval: 10 * time.Millisecond},
		ComputePacing(clientCount))
	require.Equal(t, 40, counter.RecordClient(now.Add(clientCountInterval), 1))
	require.Zero(t, ComputePacing(counter.RecordClient(now.Add(2*clientCountInterval), 1)))
	require.Equal(t, ComputePacing(maxPacedClients), ComputePacing(10_000))
}
