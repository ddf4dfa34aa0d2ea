package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// transferChunks returns the last latency on a link that sends a chunk in sendTime, behind clientDelay.
func transferChunks(window *chunkWindow, roundTrip, sendTime, clientDelay time.Duration) (latency time.Duration) {
	for range 5000 {
		window.beginChunk()
		latency = max(roundTrip+sendTime, time.Duration(window.size)*sendTime) + clientDelay
		window.endChunk(latency, true)
	}
	return latency
}

func TestWindowFillsAnIdleLinkAndYieldsToClients(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	for _, sendTime := range []time.Duration{100 * time.Microsecond, time.Millisecond, 4 * time.Millisecond} {
		window := newChunkWindow()
		for range 2 {
			latency := transferChunks(window, roundTrip, sendTime, 0)
			require.GreaterOrEqual(t, time.Duration(window.size)*sendTime, roundTrip+sendTime)
			require.LessOrEqual(t, latency, roundTrip+2*sendTime+targetQueueDelay)

			transferChunks(window, roundTrip, sendTime, 2*targetQueueDelay)
			require.EqualValues(t, minWindowSize, window.size)
		}
	}
}

func TestShortChunkDoesNotShrinkTheWindow(t *testing.T) {
	window := newChunkWindow()
	window.beginChunk()
	window.endChunk(time.Microsecond, false)
	transferChunks(window, 4*targetQueueDelay, time.Microsecond, 0)
	require.EqualValues(t, maxWindowSize, window.size)
}
