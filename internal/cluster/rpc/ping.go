package rpc

import (
	"context"

	"photostore/internal/base/buffer"
)

// StartPing calls onAnswer, which must not block, if the peer answers before ctx ends. The ping takes the route and the
// connection of small calls, so it needs no handshake with a peer that is in use.
func (c *Client) StartPing(ctx context.Context, address string, onAnswer func()) {
	methodPing.WithLane(LaneSmall).Start(ctx, c, address, &Empty{}, nil, func(_ *Empty, _ *buffer.Buffer, err error) {
		if err == nil {
			onAnswer()
		}
	})
}
