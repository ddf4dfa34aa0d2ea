package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadingALargeBodyIsNoDelayWhileTheClientStillSends(t *testing.T) {
	const readBytes, readInterval = 1 << 20, time.Millisecond
	var client requester
	for readCount := 1; readCount <= 500; readCount++ {
		now := time.Duration(readCount) * readInterval
		client.recordRead(readBytes, now)
		// From this read on, the buffers can have held all bytes up to the newest read.
		firstBuffered := max(0, now-maxBufferedBytes/readBytes*readInterval)
		lag := firstBuffered - uptime(client.sendingAt.Load())
		require.GreaterOrEqual(t, lag, time.Duration(0))
		require.LessOrEqual(t, lag, readMarkBytes/readBytes*readInterval)
	}
}
