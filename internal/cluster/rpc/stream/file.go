package stream

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"photostore/internal/base/buffer"
)

// progressBytes is the size of the writes of a buffer, after each of which the watchdog sees progress.
const progressBytes = 1 << 20

// FileRange is a range of an open file. It must be in the page cache, or else the connection
// waits for the disk.
type FileRange struct {
	Descriptor uintptr
	Offset     int64
	Length     int
	// Release is called once, when Descriptor is no longer used. It must not block.
	Release func()
}

func (p *FileRange) getLength() int {
	if p == nil {
		return 0
	}
	return p.Length
}

// sendFileRange always sends file.Length bytes. If the file fails, zeros fill the rest, which the
// receiver's check refuses, and the other calls of the connection continue.
func (s *socket) sendFileRange(file *FileRange) error {
	sentBytes := s.sendFile(file)
	if sentBytes == file.Length {
		return nil
	}
	rest := buffer.Get(file.Length - sentBytes)
	defer rest.Release()
	clear(rest.Bytes)
	// A failure of the file leaves zeros, and one of the socket recurs in send.
	_, _ = unix.Pread(int(file.Descriptor), rest.Bytes, file.Offset+int64(sentBytes))
	return s.sendInChunks(rest.Bytes)
}

func (s *socket) sendInChunks(data []byte) error {
	for chunk := range slices.Chunk(data, progressBytes) {
		if _, err := s.send(chunk); err != nil {
			return err
		}
	}
	return nil
}

// sendFile returns the number of bytes that it sent before the file or the socket failed.
func (s *socket) sendFile(payload *FileRange) (sentBytes int) {
	rawConnection := s.getRawConnection()
	if rawConnection == nil {
		return 0
	}
	_ = rawConnection.Write(func(descriptor uintptr) (isDone bool) {
		for sentBytes < payload.Length {
			offset := payload.Offset + int64(sentBytes)
			count, err := unix.Sendfile(int(descriptor), int(payload.Descriptor), &offset, payload.Length-sentBytes)
			// Some systems report partial progress together with an error.
			sentBytes += max(count, 0)
			s.sentBytes.Add(uint64(max(count, 0)))
			if errors.Is(err, unix.EINTR) {
				continue
			}
			if err != nil || count == 0 {
				return !errors.Is(err, unix.EAGAIN)
			}
		}
		return true
	})
	return sentBytes
}
