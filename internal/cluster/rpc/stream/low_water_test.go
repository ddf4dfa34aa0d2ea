package stream

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/rawsocket"
)

func TestSlowPayloadShowsProgressAndLeavesNoLowWaterMark(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	const payloadSize = 2*lowWaterBytes + 1000
	receiver, result := &New(Config{}).socket, make(chan error, 1)
	receiver.Conn = rawsocket.WrapIfTCP(accepted)
	go func() {
		_, err := io.ReadFull(payloadReader{receiver}, make([]byte, payloadSize))
		if err == nil {
			_, err = payloadReader{receiver}.Read(make([]byte, 1))
		}
		result <- err
	}()
	var sentBytes uint64
	for _, size := range []int{1000, 1000, payloadSize - 2000, 1} {
		time.Sleep(2 * maxLowWaterWait)
		_, err := sender.Write(make([]byte, size))
		require.NoError(t, err)
		sentBytes += uint64(size)
		require.Eventually(t, func() bool { return receiver.receivedBytes.Load() == sentBytes },
			time.Minute, time.Millisecond)
	}
	require.NoError(t, <-result)
}
