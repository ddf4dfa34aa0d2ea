package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/test/knownbug"
)

// On a full link, the kernel keeps the host's own queue at 50 to 100 ms.
func TestKnownBugQueueToDistantClientsIsNoCongestion(t *testing.T) {
	checkQueue := func(shortestRoundTrip time.Duration) error {
		const queueDelay = 75 * time.Millisecond
		sender := socketSample{TCPInfo: &unix.TCPInfo{
			Unacked: 3, Min_rtt: uint32(shortestRoundTrip.Microseconds()),
			Rtt: uint32((shortestRoundTrip + queueDelay).Microseconds()),
		}}
		if !new(clientCongestion).checkSamples(slices.Repeat([]socketSample{sender}, maxInspectedCount), false) {
			return errors.New("a queue of 75 ms on every connection does not count as a congestion")
		}
		return nil
	}
	require.NoError(t, checkQueue(time.Millisecond))
	knownbug.ExpectFailure(t, checkQueue(40*time.Millisecond))
}
