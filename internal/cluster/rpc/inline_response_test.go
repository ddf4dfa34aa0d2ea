package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/rpc"
)

// repeatMethod answers with as many bytes as the request says, which all equal that number modulo 256.
var repeatMethod = rpc.Method[int, string]{Name: "test.repeat"}

func registerRepeat(server *rpc.Server) {
	repeatMethod.HandleInline(server, func(size *int, _ *buffer.Buffer, responder rpc.Responder[string]) {
		payload := buffer.Wrap(bytes.Repeat([]byte{byte(*size)}, *size))
		responder.Respond(new(fmt.Sprint(*size)), &rpc.Payload{Buffer: payload}, nil)
		payload.Release()
	})
}

func TestInlineAndQueuedResponsesShareAConnection(t *testing.T) {
	files := newFileServer(t)
	client, server, address := startPair(t, func(server *rpc.Server) {
		registerRepeat(server)
		files.registerMethods(server)
	})
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(caller), 0))
			for range 50 {
				if caller == 0 {
					files.checkRange(t, client, address, 0, 1+random.IntN(1<<20))
				}
				size := 1 + random.IntN(64<<10)
				response, payload, err := repeatMethod.CallWithPayload(t.Context(), client, address, &size, nil)
				if assert.NoError(t, err) {
					assert.Equal(t, fmt.Sprint(size), *response)
					assert.Equal(t, size, bytes.Count(payload.Bytes, []byte{byte(size)}))
				}
			}
		})
	}
	callers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	server.Shutdown(ctx)
	require.NoError(t, ctx.Err(), "every request has ended")
}
