package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

var echoMethod = rpc.Method[string, string]{Name: "Echo"}

func registerEcho(server *rpc.Server) {
	echoMethod.HandleInline(server, func(request *string, payload *buffer.Buffer, responder rpc.Responder[string]) {
		responder.Respond(request, &rpc.Payload{Buffer: payload}, nil)
		payload.Release()
	})
}

func startPair(t testing.TB, register func(*rpc.Server)) (*rpc.Client, *rpc.Server, string) {
	credentials := rpctest.NewCredentials(t)
	server, address := rpctest.StartServer(t, credentials, register)
	return rpctest.NewClient(t, credentials), server, address
}

func TestConcurrentCallsGetTheirOwnPayloads(t *testing.T) {
	client, _, address := startPair(t, registerEcho)
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(caller)})
			random := rand.New(source)
			for index := range 100 {
				request := fmt.Sprint(caller, "/", index)
				payload := buffer.Get(1 + random.IntN(1<<random.IntN(21)))
				_, _ = source.Read(payload.Bytes)
				response, echoed, err := echoMethod.WithLane(rpc.Lane(caller%4)).
					CallWithPayload(t.Context(), client, address, &request, payload)
				if assert.NoError(t, err) {
					assert.Equal(t, request, *response)
					assert.True(t, bytes.Equal(payload.Bytes, echoed.Bytes), "payload of call %s", request)
				}
				payload.Release()
				echoed.Release()
			}
		})
	}
	callers.Wait()
}

func TestErrorKeepsItsClassAndMessage(t *testing.T) {
	client, _, address := startPair(t, func(server *rpc.Server) {
		echoMethod.Handle(server, func(context.Context, *string) (*string, error) {
			return nil, fmt.Errorf("context: %w", model.Errorf(model.CodeDiskFull, "no space"))
		})
	})
	_, err := echoMethod.Call(t.Context(), client, address, new(""))
	require.Equal(t, &model.Error{Code: model.CodeDiskFull, Message: "context: no space"}, err)
}

func TestOneWayRequestsArriveInOrder(t *testing.T) {
	const count = 5000
	method := rpc.Method[int, rpc.Empty]{Name: "Notify"}
	received := make(chan int, count)
	client, _, address := startPair(t, func(server *rpc.Server) {
		method.HandleInline(server, func(request *int, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
			received <- *request
			responder.Respond(nil, nil, nil)
		})
	})
	for index := range count {
		require.NoError(t, method.Send(client, address, &index, nil))
	}
	for index := range count {
		require.Equal(t, index, <-received)
	}
}

func TestBadRequestsLeaveTheConnectionUsable(t *testing.T) {
	client, _, address := startPair(t, registerEcho)
	_, err := rpc.Method[string, string]{Name: "Unknown"}.Call(t.Context(), client, address, new(""))
	require.ErrorContains(t, err, `does not serve the method "Unknown"`)
	_, err = rpc.Method[int, string]{Name: echoMethod.Name}.Call(t.Context(), client, address, new(1))
	require.Equal(t, model.CodeInvalidRequest, model.CodeOf(err))
	_, _, err = echoMethod.CallWithPayload(t.Context(), client, address, new(""), buffer.Get(rpc.MaxPayloadSize+1))
	require.ErrorContains(t, err, "exceeds the limits")
	_, err = echoMethod.Call(t.Context(), client, address, new(""))
	require.NoError(t, err)
}
