package rpc_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

// readFunction replaces the Read of a server's connections.
type readFunction func(connection net.Conn, destination []byte) (int, error)

type interceptingListener struct {
	net.Listener
	read readFunction
}

func (l interceptingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return interceptedConnection{connection, l.read}, err
}

type interceptedConnection struct {
	net.Conn
	read readFunction
}

func (c interceptedConnection) Read(destination []byte) (int, error) {
	return c.read(c.Conn, destination)
}

func startInterceptedPair(t *testing.T, register func(*rpc.Server), read readFunction) (*rpc.Client, string) {
	credentials := rpctest.NewCredentials(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	rpctest.ServeListener(t, credentials, interceptingListener{listener, read}, register)
	return rpctest.NewClient(t, credentials), listener.Addr().String()
}

func TestClearAndEncryptedPayloadsShareAConnection(t *testing.T) {
	readSizes := rand.New(rand.NewPCG(1, 1))
	client, address := startInterceptedPair(t, registerEcho,
		func(connection net.Conn, destination []byte) (int, error) {
			return connection.Read(destination[:min(len(destination), 1<<readSizes.IntN(18))])
		})
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(caller)})
			random := rand.New(source)
			for index := range 100 {
				request, method := fmt.Sprint(caller, "/", index), echoMethod
				payload := buffer.Wrap(make([]byte, 1+random.IntN(1<<random.IntN(20))))
				if random.IntN(4) > 0 { // The other payloads consist of markers.
					_, _ = source.Read(payload.Bytes)
				}
				if random.IntN(2) > 0 {
					method = method.WithTLSBypass(rpc.GeneratePayloadTag(payload.Bytes))
				}
				response, echoed, err := method.CallWithPayload(t.Context(), client, address, &request, payload)
				if assert.NoError(t, err) {
					assert.Equal(t, request, *response)
					assert.True(t, bytes.Equal(payload.Bytes, echoed.Bytes), "payload of call %s", request)
				}
			}
		})
	}
	callers.Wait()
}

func TestOnlyThePayloadBypassesTLS(t *testing.T) {
	var mutex sync.Mutex
	var received []byte
	client, address := startInterceptedPair(t, registerEcho,
		func(connection net.Conn, destination []byte) (int, error) {
			count, err := connection.Read(destination)
			mutex.Lock()
			defer mutex.Unlock()
			received = append(received, destination[:count]...)
			return count, err
		})
	payload := buffer.Wrap([]byte("the sealed payload"))
	tag := rpc.GeneratePayloadTag(payload.Bytes)
	_, _, err := echoMethod.WithTLSBypass(tag).
		CallWithPayload(t.Context(), client, address, new("holiday.jpg"), payload)
	require.NoError(t, err)

	mutex.Lock()
	defer mutex.Unlock()
	require.True(t, bytes.Contains(received, payload.Bytes))
	for _, secret := range [][]byte{[]byte("holiday.jpg"), tag[:16], tag[32:]} {
		require.False(t, bytes.Contains(received, secret))
	}
}

func TestChangedBypassPayloadReachesNoHandler(t *testing.T) {
	content := bytes.Repeat([]byte("sealed! "), 8)
	// Adding the generator polynomial to a message leaves its CRC-32C unchanged.
	sameCRC := bytes.Clone(content)
	for index, difference := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
		sameCRC[index] ^= difference
	}
	require.Equal(t, model.ComputeCRC(content), model.ComputeCRC(sameCRC))

	var handledCount atomic.Int32
	client, _, address := startPair(t, func(server *rpc.Server) {
		echoMethod.HandleInline(server, func(_ *string, payload *buffer.Buffer, responder rpc.Responder[string]) {
			handledCount.Add(1)
			responder.Respond(nil, &rpc.Payload{Buffer: payload}, nil)
		})
	})
	method := echoMethod.WithTLSBypass(rpc.GeneratePayloadTag(content))
	for _, changed := range [][]byte{sameCRC, content[1:], append(bytes.Clone(content), 0)} {
		_, _, err := method.CallWithPayload(t.Context(), client, address, new(""), buffer.Wrap(changed))
		require.Equal(t, model.CodeOutcomeUnknown, model.CodeOf(err))
		require.Zero(t, handledCount.Load())
	}
	_, echoed, err := method.CallWithPayload(t.Context(), client, address, new(""), buffer.Wrap(content))
	require.NoError(t, err)
	require.Equal(t, content, echoed.Bytes)
}
