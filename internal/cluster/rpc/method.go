// Package rpc is the transport between nodes: typed calls, multiplexed as frames over mutual TLS.
//
// A failed call has one of three kinds of error: the one that the handler returned, with its
// class; model.CodeUnavailable or model.CodeOverloaded, if no handler ran or will run; and
// model.CodeOutcomeUnknown otherwise. The package never sends a request twice.
//
// A function that takes a payload adds its own reference, so the caller may release it at once.
// A function that is given a payload, which may be nil, owns that reference.
package rpc

import (
	"context"
	"fmt"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

// Method is a remote procedure. Its messages are CBOR, unless the pointer to a message type
// implements encoding.BinaryAppender and encoding.BinaryUnmarshaler.
type Method[Request, Response any] struct {
	// Name has at most 255 bytes.
	Name string
	Lane Lane

	payloadTag *PayloadTag
	operator   string
	isPaced    bool
}

// WithLane returns the same method in another lane.
func (m Method[Request, Response]) WithLane(lane Lane) Method[Request, Response] {
	m.Lane = lane
	return m
}

// WithClearPayload returns the same method, sending its request's payload outside TLS unless tag is
// nil or the call is relayed. The payload must be encrypted already, and tag must be generated for it.
func (m Method[Request, Response]) WithClearPayload(tag *PayloadTag) Method[Request, Response] {
	m.payloadTag = tag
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
	started, err := client.send(ctx, m.getTarget(address), request, payload,
		func(message []byte, responsePayload *buffer.Buffer, err error) {
			if err != nil {
				complete(nil, nil, err)
				return
			}
			response := new(Response)
			if err := decodeMessage(message, response); err != nil {
				responsePayload.Release()
				complete(nil, nil,
					model.Errorf(model.CodeOutcomeUnknown, "malformed %s response from %s: %v", m.Name, address, err))
				return
			}
			complete(response, responsePayload, nil)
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
	return target{address: address, method: m.Name, lane: m.Lane, payloadTag: m.payloadTag, isPaced: m.isPaced}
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
	server.handlers[m.Name] = func(frame incomingFrame, connection *serverConnection) {
		responder := Responder[Response]{connection: connection, callID: frame.callID}
		request := new(Request)
		if err := decodeMessage(frame.message, request); err != nil {
			frame.payload.Release()
			responder.Respond(nil, nil, model.Errorf(model.CodeInvalidRequest, "malformed %s request: %v", m.Name, err))
			return
		}
		serve(request, frame.payload, responder)
	}
}

// Responder answers one request.
type Responder[Response any] struct {
	connection *serverConnection
	callID     uint64
}

// Context ends when the request's connection closes.
func (r Responder[Response]) Context() context.Context { return r.connection.ctx }

// Respond sends err if it is not nil, and otherwise response and payload. A nil response stands
// for the zero value. It encodes response before it returns, and never blocks.
func (r Responder[Response]) Respond(response *Response, payload *buffer.Buffer, err error) {
	if response == nil {
		response = new(Response)
	}
	r.connection.respond(r.callID, response, payload, err)
}

// Empty is a message without content.
type Empty struct{}

// AppendBinary appends nothing.
func (*Empty) AppendBinary(data []byte) ([]byte, error) { return data, nil }

// UnmarshalBinary ignores data, so that a later version can put content in the message.
func (*Empty) UnmarshalBinary([]byte) error { return nil }
