package rpc

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

const (
	// MaxMessageSize is the largest encoded request or response in bytes.
	MaxMessageSize = stream.MaxMessageSize
	// MaxPayloadSize is the largest raw payload in bytes.
	MaxPayloadSize = stream.MaxPayloadSize
)

// PayloadTag authenticates a request's payload outside TLS.
type PayloadTag = stream.PayloadTag

// GeneratePayloadTag returns a tag for Method.WithTLSBypass. It serves any number of calls with payload.
func GeneratePayloadTag(payload []byte) *PayloadTag { return stream.GeneratePayloadTag(payload) }

// Method is a remote procedure. Its messages are CBOR, unless the pointer to a message type
// implements encoding.BinaryAppender and encoding.BinaryUnmarshaler.
type Method[Request, Response any] struct {
	// Name has at most 255 bytes.
	Name string
	Lane Lane
	// RestrictReadOnly reports whether a client with a read-only credential may send the request, and removes from it
	// whatever the server would believe. Without this function, such a client may not call the method.
	RestrictReadOnly func(*Request) bool

	payloadTag *PayloadTag
	operator   string
	isPaced    bool
	deadline   time.Time
	queueTime  *time.Duration
}

// WithLane returns the same method in another lane.
func (m Method[Request, Response]) WithLane(lane Lane) Method[Request, Response] {
	m.Lane = lane
	return m
}

// WithTLSBypass returns the same method, sending its request's payload outside TLS unless tag is
// nil or the call is relayed. The payload must be encrypted already, and tag must be generated for it.
func (m Method[Request, Response]) WithTLSBypass(tag *PayloadTag) Method[Request, Response] {
	m.payloadTag = tag
	return m
}

// WithPacing returns the same method, whose requests wait for the client's send interval.
func (m Method[Request, Response]) WithPacing() Method[Request, Response] {
	m.isPaced = true
	return m
}

// WithDeadline returns the same method, which tells the server that an answer is useless after deadline.
// The default is the deadline of the call's context. Unlike that one, deadline does not end the call.
func (m Method[Request, Response]) WithDeadline(deadline time.Time) Method[Request, Response] {
	m.deadline = deadline
	return m
}

// WithQueueTimeResult returns the same method, which stores the server's queue time (see
// Server.SetQueueTimeSource) in result before a call completes. It stores zero if none was reported.
func (m Method[Request, Response]) WithQueueTimeResult(result *time.Duration) Method[Request, Response] {
	m.queueTime = result
	return m
}

// Call sends request to address, and waits for the response or the end of ctx.
func (m Method[Request, Response]) Call(
	ctx context.Context, client *Client, address string, request *Request,
) (*Response, error) {
	response, payload, err := m.CallWithPayload(ctx, client, address, request, m.encodeOperator())
	payload.Release()
	return response, err
}

// CallWithPayload is Call with an optional raw payload in each direction.
func (m Method[Request, Response]) CallWithPayload(
	ctx context.Context, client *Client, address string, request *Request, payload *buffer.Buffer,
) (response *Response, responsePayload *buffer.Buffer, err error) {
	completed := make(chan struct{})
	m.Start(ctx, client, address, request, payload,
		func(result *Response, resultPayload *buffer.Buffer, resultErr error) {
			response, responsePayload, err = result, resultPayload, resultErr
			close(completed)
		})
	<-completed
	return response, responsePayload, err
}

// Start encodes and queues request without blocking. complete runs exactly once: on the
// connection's goroutine, when ctx ends, or before Start returns. It must not block. Even if ctx
// never ends, a dead or frozen peer fails the call after about 6 s.
func (m Method[Request, Response]) Start(
	ctx context.Context, client *Client, address string, request *Request, payload *buffer.Buffer,
	complete func(*Response, *buffer.Buffer, error),
) Call {
	to, name, queueTime := m.getTarget(address), m.Name, m.queueTime
	if to.deadline.IsZero() {
		to.deadline, _ = ctx.Deadline()
	}
	started, err := client.send(ctx, to, request, payload, func(result outcome) {
		if queueTime != nil {
			*queueTime = result.queueTime
		}
		if result.err != nil {
			complete(nil, nil, result.err)
			return
		}
		response := new(Response)
		if err := stream.DecodeMessage(result.message, response); err != nil {
			result.payload.Release()
			complete(nil, nil,
				model.Errorf(model.CodeOutcomeUnknown, "malformed %s response from %s: %v", name, address, err))
			return
		}
		complete(response, result.payload, nil)
	})
	if err != nil {
		complete(nil, nil, err)
	}
	return started
}

// Send queues a request that gets no response, without blocking. A nil error does not promise delivery.
func (m Method[Request, Response]) Send(
	client *Client, address string, request *Request, payload *buffer.Buffer,
) error {
	_, err := client.send(context.Background(), m.getTarget(address), request, payload, nil)
	return err
}

func (m Method[Request, Response]) getTarget(address string) target {
	return target{
		address: address, method: m.Name, lane: m.Lane, payloadTag: m.payloadTag, isPaced: m.isPaced,
		deadline: m.deadline,
	}
}

// Handle serves each call of the method on its own goroutine. ctx ends when the connection closes,
// and not when the caller stops waiting, so serve must bound its own time.
func (m Method[Request, Response]) Handle(
	server *Server, serve func(ctx context.Context, request *Request) (*Response, error),
) {
	m.HandleWithOperator(server, func(ctx context.Context, _ string, request *Request) (*Response, error) {
		return serve(ctx, request)
	})
}

// HandleInline serves the method on the connection's reading goroutine, in order of arrival.
// serve must not block. It calls Respond exactly once, at once or later from any goroutine.
func (m Method[Request, Response]) HandleInline(
	server *Server, serve func(request *Request, payload *buffer.Buffer, responder Responder[Response]),
) {
	if server.handlers[m.Name] != nil {
		panic(fmt.Sprintf("rpc: method %q is registered twice", m.Name))
	}
	server.allowsReadOnly[m.Name] = m.RestrictReadOnly != nil
	server.handlers[m.Name] = func(frame stream.IncomingFrame, connection *serverConnection) {
		call := &struct {
			serverCall
			request Request
		}{serverCall: serverCall{connection: connection, id: frame.CallID}}
		if frame.Duration > 0 {
			call.deadline = time.Now().Add(frame.Duration)
		}
		responder := Responder[Response]{&call.serverCall}
		if err := stream.DecodeMessage(frame.Message, &call.request); err != nil {
			frame.Payload.Release()
			responder.Respond(nil, nil, model.Errorf(model.CodeInvalidRequest, "malformed %s request: %v", m.Name, err))
			return
		}
		if connection.peer.isReadOnly && !m.RestrictReadOnly(&call.request) {
			frame.Payload.Release()
			responder.Respond(nil, nil, newReadOnlyError(m.Name))
			return
		}
		serve(&call.request, frame.Payload, responder)
		connection.calls.add(&call.serverCall)
	}
}

// Empty is a message without content.
type Empty struct{}

// AppendBinary appends nothing.
func (*Empty) AppendBinary(data []byte) ([]byte, error) { return data, nil }

// UnmarshalBinary ignores data, so that a later version can put content in the message.
func (*Empty) UnmarshalBinary([]byte) error { return nil }
