package rpc_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

type fileRequest struct{ Offset, Length int }

var fileMethod = rpc.Method[fileRequest, rpc.Empty]{Name: "test.file"}

// fileServer answers fileMethod from one file of random bytes, or from memory if the offset is odd.
type fileServer struct {
	content                     []byte
	file                        *os.File
	respondedCount, openedCount atomic.Int32
}

func newFileServer(t *testing.T) *fileServer {
	server, path := &fileServer{content: make([]byte, 8<<20)}, filepath.Join(t.TempDir(), "segment")
	_, _ = rand.NewChaCha8([32]byte{}).Read(server.content)
	require.NoError(t, os.WriteFile(path, server.content, 0o600))
	var err error
	server.file, err = os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.file.Close() })
	return server
}

func (s *fileServer) registerMethods(server *rpc.Server) {
	registerEcho(server)
	fileMethod.HandleInline(server, func(request *fileRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
		defer s.respondedCount.Add(1)
		isFromMemory := request.Offset%2 == 1 && request.Offset+request.Length <= len(s.content)
		if isFromMemory {
			content := buffer.Wrap(s.content[request.Offset:][:request.Length])
			responder.Respond(nil, &rpc.Payload{Buffer: content, BypassesTLS: true}, nil)
			return
		}
		s.openedCount.Add(1)
		responder.Respond(nil, &rpc.Payload{File: &rpc.FileRange{
			Descriptor: s.file.Fd(), Offset: int64(request.Offset),
			Length: request.Length, Release: func() { s.openedCount.Add(-1) },
		}}, nil)
	})
}

func (s *fileServer) checkRange(t *testing.T, client *rpc.Client, address string, offset, length int) {
	_, payload, err := fileMethod.CallWithPayload(t.Context(), client, address, &fileRequest{offset, length}, nil)
	if assert.NoError(t, err) {
		assert.True(t, bytes.Equal(s.content[offset:][:length], payload.Bytes),
			"%d bytes from offset %d", length, offset)
	}
}

func (s *fileServer) waitUntilReleased(t *testing.T) {
	require.Eventually(t, func() bool { return s.openedCount.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestFileAndEncryptedResponsesShareAConnection(t *testing.T) {
	files := newFileServer(t)
	client, _, address := startPair(t, files.registerMethods)
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(caller), 0))
			for range 30 {
				files.checkRange(t, client, address, random.IntN(1<<20), 1+random.IntN(1<<random.IntN(23)))
				response, err := echoMethod.Call(t.Context(), client, address, new("between"))
				if assert.NoError(t, err) {
					assert.Equal(t, "between", *response)
				}
			}
		})
	}
	callers.Wait()
	files.waitUntilReleased(t)
}

func TestFileIsCopiedToAConnectionWithoutADescriptor(t *testing.T) {
	files := newFileServer(t)
	client, address := startInterceptedPair(t, files.registerMethods, net.Conn.Read)
	files.checkRange(t, client, address, 7, 1<<20)
}

func TestShortFileIsPaddedAndTheConnectionSurvives(t *testing.T) {
	files := newFileServer(t)
	client, _, address := startPair(t, files.registerMethods)
	offset := len(files.content) - 1000
	_, payload, err := fileMethod.CallWithPayload(t.Context(), client, address, &fileRequest{offset, 3000}, nil)
	require.NoError(t, err)
	require.Equal(t, append(bytes.Clone(files.content[offset:]), make([]byte, 2000)...), payload.Bytes)
	files.checkRange(t, client, address, 0, 1000)
}

func TestRelayForwardsAFileResponse(t *testing.T) {
	files, credentials := newFileServer(t), rpctest.NewCredentials(t)
	_, address := rpctest.StartServer(t, credentials, files.registerMethods)
	relayClient := rpctest.NewClient(t, credentials)
	_, relayAddress := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		server.ServeRelay(relayClient, 32<<20)
	})
	client := rpctest.NewClient(t, credentials)
	client.SetRelay(address, relayAddress)
	files.checkRange(t, client, address, 7, 1<<20)
}

// The responses exceed the send budget, so some are being written, some queued and some dropped.
func TestUnreadResponsesReleaseTheirFiles(t *testing.T) {
	const callCount = 64
	files := newFileServer(t)
	client, server, address := startPair(t, files.registerMethods)
	resume := make(chan struct{})
	defer close(resume)
	for range callCount {
		fileMethod.Start(t.Context(), client, address, &fileRequest{0, len(files.content)}, nil,
			func(*rpc.Empty, *buffer.Buffer, error) { <-resume })
	}
	require.Eventually(t, func() bool { return files.respondedCount.Load() == callCount },
		time.Minute, time.Millisecond)
	require.Greater(t, files.openedCount.Load(), int32(1))
	require.Less(t, files.openedCount.Load(), int32(callCount))
	server.Close()
	files.waitUntilReleased(t)
}
