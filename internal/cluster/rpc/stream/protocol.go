package stream

import (
	"encoding/binary"
	"io"
	"strconv"
	"strings"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

const protocolPrefix = "photostore/"

// ListProtocolNames returns the ALPN names of the formats from newest down to oldest.
func ListProtocolNames(newest, oldest model.Format) (names []string) {
	for format := newest; format >= oldest; format-- {
		names = append(names, protocolPrefix+strconv.Itoa(int(format)))
	}
	return names
}

// parseProtocolName returns zero if the peer named no protocol.
func parseProtocolName(name string) model.Format {
	format, _ := strconv.Atoi(strings.TrimPrefix(name, protocolPrefix))
	return model.Format(format)
}

// RefuseCalls answers each request of a peer below model.OldestServedFormat with refusal, until the connection fails.
// It replaces ReadFrame and WriteFrames.
func (s *Stream) RefuseCalls(format model.Format, refusal *model.Error) error {
	header, message := make([]byte, headerSize), codec.Marshal(refusal)
	if format < model.Format3 {
		header = header[:durationOffset]
	}
	for {
		if _, err := io.ReadFull(s.tls, header); err != nil {
			return err
		}
		kind, size := Kind(header[0]), int64(header[1])+int64(binary.BigEndian.Uint32(header[10:]))
		payloadSize := int64(binary.BigEndian.Uint32(header[14:]))
		header[0], header[1] = byte(KindError), 0
		binary.BigEndian.PutUint32(header[10:], uint32(len(message)))
		clear(header[14:])
		if kind&^taggedPayloadFlag == KindRequest {
			if _, err := s.tls.Write(append(header, message...)); err != nil {
				return err
			}
		}
		// A payload that bypasses TLS fails this read, which ends the connection.
		if _, err := io.CopyN(io.Discard, s.tls, size+payloadSize); err != nil {
			return err
		}
	}
}
