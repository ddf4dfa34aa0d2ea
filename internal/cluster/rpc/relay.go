package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

var (
	methodPing  = Method[Empty, Empty]{Name: "rpc.ping", Lane: laneRouteCheck}
	methodRelay = Method[relayRequest, rawMessage]{Name: "rpc.relay"}

	errTruncatedRelayRequest = errors.New("the header of the relayed request is truncated")
)

// rawMessage is a message that is already encoded.
type rawMessage []byte

func (m *rawMessage) AppendBinary(data []byte) ([]byte, error) { return append(data, *m...), nil }

func (m *rawMessage) UnmarshalBinary(data []byte) error {
	*m = bytes.Clone(data)
	return nil
}

// relayRequest asks a server to call address. Its encoding is the lane (1 byte), the lengths of
// the method name (1) and of the address (2), those two, and the message.
type relayRequest struct {
	target
	// message is a *rawMessage after decoding.
	message any
}

func (r *relayRequest) AppendBinary(data []byte) ([]byte, error) {
	data = append(data, byte(r.lane), byte(len(r.method)))
	data = binary.BigEndian.AppendUint16(data, uint16(len(r.address)))
	return appendMessage(append(append(data, r.method...), r.address...), r.message)
}

func (r *relayRequest) UnmarshalBinary(data []byte) error {
	const relayHeaderSize = 4
	if len(data) < relayHeaderSize {
		return errTruncatedRelayRequest
	}
	methodEnd := relayHeaderSize + int(data[1])
	addressEnd := methodEnd + int(binary.BigEndian.Uint16(data[2:]))
	if addressEnd > len(data) {
		return errTruncatedRelayRequest
	}
	r.lane = min(Lane(data[0]), laneRouteCheck)
	r.method, r.address = string(data[relayHeaderSize:methodEnd]), string(data[methodEnd:addressEnd])
	r.message = new(rawMessage(bytes.Clone(data[addressEnd:])))
	return nil
}

// ServeRelay lets the server's peers call other nodes through client. See Client.CheckRoute. The
// server forwards a call only over a direct connection, so calls cannot circulate. limitBytes bounds
// the forwarded requests that are unanswered (I9).
func (s *Server) ServeRelay(client *Client, limitBytes int64) {
	budget := semaphore.NewWeighted(limitBytes)
	methodRelay.HandleInline(s, func(request *relayRequest, payload *buffer.Buffer, responder Responder[rawMessage]) {
		defer payload.Release()
		size := int64(len(*request.message.(*rawMessage)) + payload.Len())
		if !budget.TryAcquire(size) {
			responder.Respond(nil, nil,
				model.Errorf(model.CodeOverloaded, "the relay holds %d bytes of requests", limitBytes))
			return
		}
		complete := func(message []byte, responsePayload *buffer.Buffer, err error) {
			budget.Release(size)
			responder.Respond((*rawMessage)(&message), responsePayload, err)
			responsePayload.Release()
		}
		_, err := client.sendDirectly(responder.Context(), request.target, request.message, payload, complete)
		if err != nil {
			complete(nil, nil, err)
		}
	})
}
