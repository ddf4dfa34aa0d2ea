package stream

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lowWaterBytes is how much of a large payload arrives before the kernel wakes the reader.
	lowWaterBytes = 256 << 10
	// maxLowWaterWait is when the reader takes fewer bytes, so that a slow link still shows progress.
	maxLowWaterWait = 20 * time.Millisecond
)

// payloadReader reads the payloads that bypass TLS. Without SO_RCVLOWAT, every packet would wake it.
type payloadReader struct{ socket *socket }

// Read must not be asked for more than the rest of the payload, since it may wait for all of it.
func (r payloadReader) Read(destination []byte) (count int, err error) {
	if len(destination) < lowWaterBytes {
		return bypassReader(r).Read(destination)
	}
	// A failure of these calls recurs in the next read.
	defer func() { _ = r.socket.SetReadDeadline(time.Time{}) }()
	defer r.socket.setLowWaterMark(1)
	for mark := 1; count < len(destination); {
		if nextMark := min(len(destination)-count, lowWaterBytes); nextMark != mark {
			mark = nextMark
			r.socket.setLowWaterMark(mark)
		}
		_ = r.socket.SetReadDeadline(time.Now().Add(maxLowWaterWait))
		receivedCount, err := bypassReader(r).Read(destination[count:])
		count += receivedCount
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	return count, nil
}

func (s *socket) setLowWaterMark(size int) {
	if connection := s.getRawConnection(); connection != nil {
		_ = connection.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size)
		})
	}
}
