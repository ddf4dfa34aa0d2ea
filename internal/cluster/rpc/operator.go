package rpc

import (
	"context"

	"photostore/internal/base/buffer"
)

// WithOperator returns the same method, with which Call names the user and host of an admin command.
// The name travels as the request's payload, so any method can carry it, and Handle ignores it.
func (m Method[Request, Response]) WithOperator(operator string) Method[Request, Response] {
	m.operator = operator
	return m
}

// encodeOperator returns nil if the method names no operator.
func (m Method[Request, Response]) encodeOperator() *buffer.Buffer {
	if m.operator == "" {
		return nil
	}
	return buffer.Wrap([]byte(m.operator))
}

// HandleWithOperator is Handle for a method that admin commands call. operator is empty unless the
// caller used WithOperator.
func (m Method[Request, Response]) HandleWithOperator(
	server *Server, serve func(ctx context.Context, operator string, request *Request) (*Response, error),
) {
	m.HandleInline(server, func(request *Request, payload *buffer.Buffer, responder Responder[Response]) {
		var operator string
		if payload != nil {
			operator = string(payload.Bytes)
			payload.Release()
		}
		server.Go(func() {
			response, err := serve(responder.Context(), operator, request)
			responder.Respond(response, nil, err)
		})
	})
}
