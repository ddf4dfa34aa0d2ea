package gateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/spool"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

type testServer struct {
	*server
	address string
	// drain stops the server and returns when it has finished.
	drain func()
}

// testHandler takes the name of a request's queue from the header Key.
type testHandler http.HandlerFunc

func (h testHandler) ServeRequest(writer http.ResponseWriter, request *http.Request, _ metaclient.Requester) {
	h(writer, request)
}

func (testHandler) IdentifyRequest(request *http.Request) string {
	return "key" + request.Header.Get("Key")
}

// startServer calls adjustments before the server accepts a connection.
func startServer(t *testing.T, config Config, handler http.HandlerFunc, adjustments ...func(*server)) *testServer {
	if config.TLSListenAddress == "" {
		config.ListenAddress = "127.0.0.1:0"
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Memory.TransferBytes = objects.MinMemoryBytes
	config.Memory.MaxConnections = cmp.Or(config.Memory.MaxConnections, 100)
	require.NoError(t, config.applyDefaults())
	spoolFile, err := spool.Open(t.TempDir(), config.SpoolBytes)
	require.NoError(t, err)
	t.Cleanup(func() { spoolFile.Close() })
	started := &testServer{server: newServer(config, spoolFile)}
	started.handler = testHandler(handler)
	for _, adjustServer := range adjustments {
		adjustServer(started.server)
	}
	require.NoError(t, started.openListeners())
	started.address = started.listeners[0].Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan struct{})
	go func() {
		started.serveUntilDrained(ctx)
		close(result)
	}()
	started.drain = sync.OnceFunc(func() {
		cancel()
		<-result
	})
	t.Cleanup(started.drain)
	return started
}

// sendText opens a connection, which stays open until the end of the test, and writes text to it.
func (s *testServer) sendText(t *testing.T, text string) net.Conn {
	client, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(client, text)
	require.NoError(t, err)
	return client
}

func formatRequest(method, path string, contentLength int) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n", method, path, contentLength)
}

func readResponse(t *testing.T, client net.Conn) (status int, body string) {
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

// serveTransfer reads the request's body, and answers /endless with a body that never ends.
func serveTransfer(writer http.ResponseWriter, request *http.Request) {
	_, err := io.Copy(io.Discard, request.Body)
	for err == nil && request.URL.Path == "/endless" {
		_, err = writer.Write(make([]byte, 1<<20))
	}
}

func TestRefusesRequestsBeyondTheLimitWithSlowDown(t *testing.T) {
	entered, release := make(chan struct{}, 2), make(chan struct{})
	gateway := startServer(t, Config{MaxRequests: 1}, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			entered <- struct{}{}
			<-release
		}
	})
	admitted := gateway.sendText(t, formatRequest("GET", "/", 0))
	<-entered
	status, body := readResponse(t, gateway.sendText(t, formatRequest("GET", "/", 0)))
	assert.Equal(t, http.StatusServiceUnavailable, status)
	assert.Contains(t, body, "<Code>SlowDown</Code>")
	status, _ = readResponse(t, gateway.sendText(t, formatRequest("DELETE", "/", 0)))
	assert.Equal(t, http.StatusOK, status, "writes have their own limit")
	close(release)
	status, _ = readResponse(t, admitted)
	assert.Equal(t, http.StatusOK, status)
}

func TestStalledTransfersHoldNoSlotAndAreEvictedOnlyWhenMemoryIsExhausted(t *testing.T) {
	var activeCount atomic.Int32
	gateway := startServer(t, Config{MaxRequests: 1}, func(writer http.ResponseWriter, request *http.Request) {
		activeCount.Add(1)
		defer activeCount.Add(-1)
		serveTransfer(writer, request)
	})
	idle := gateway.sendText(t, "")
	for range 3 {
		gateway.sendText(t, formatRequest("PUT", "/", 100)+"partial")
		gateway.sendText(t, formatRequest("GET", "/endless", 0))
	}
	require.Eventually(t, func() bool { return activeCount.Load() == 6 }, waitTimeout, pollInterval)
	assert.Never(t, func() bool { return activeCount.Load() < 6 }, 2*minEvictableWait, pollInterval)

	require.Eventually(t, func() bool {
		gateway.sockets.scanSockets(scarcity{isMemoryExhausted: true})
		return activeCount.Load() == 0
	}, waitTimeout, pollInterval)
	_, err := io.WriteString(idle, formatRequest("PUT", "/", 2)+"ok")
	require.NoError(t, err)
	status, _ := readResponse(t, idle)
	assert.Equal(t, http.StatusOK, status, "an idle connection holds no transfer memory")
}

func TestSpooledResponseFreesItsHandlerAndArrivesIntact(t *testing.T) {
	content := make([]byte, 24<<20+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, isEncrypted := range []bool{false, true} {
		config, roots := Config{SpoolBytes: 1 << 30}, x509.NewCertPool()
		if isEncrypted {
			config = addCertificate(t, config, roots)
		}
		var finishedCount atomic.Int32
		gateway := startServer(t, config, func(writer http.ResponseWriter, _ *http.Request) {
			_, err := writer.Write(content)
			assert.NoError(t, err)
			finishedCount.Add(1)
		})
		client := gateway.sendText(t, "")
		if isEncrypted {
			client = tls.Client(client, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		}
		// The second request shows that the connection is still in step.
		for requestCount := range int32(2) {
			_, err := io.WriteString(client, formatRequest("GET", "/", 0))
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				gateway.sockets.scanSockets(scarcity{shouldSpool: true})
				return finishedCount.Load() > requestCount
			}, waitTimeout, pollInterval)
			_, body := readResponse(t, client)
			require.True(t, body == string(content))
			assert.Zero(t, gateway.sockets.spool.GetUsedSize())
		}
	}
}

func TestSlowReadersOfDocumentsAreSpooledWithoutMemoryPressure(t *testing.T) {
	const clientCount = maxUnspooledCount + 8
	var finishedCount atomic.Int32
	document := make([]byte, 1<<20)
	gateway := startServer(t, Config{SpoolBytes: 1 << 30}, func(writer http.ResponseWriter, request *http.Request) {
		assert.NoError(t, request.Context().Value(socketKey{}).(*clientSocket).SetWriteBuffer(32<<10))
		_, _ = writer.Write(document) // It fails when the test closes the connection.
		finishedCount.Add(1)
	})
	for range clientCount {
		gateway.sendText(t, formatRequest("GET", "/", 0))
	}
	require.Eventually(t, func() bool { return finishedCount.Load() >= clientCount-maxUnspooledCount },
		waitTimeout, pollInterval)
	assert.Positive(t, gateway.sockets.spool.GetUsedSize())
}

func TestResponseThatOverflowsTheSpoolArrivesIntact(t *testing.T) {
	const spoolSize = 1 << 20
	content := make([]byte, 24<<20+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, isEncrypted := range []bool{false, true} {
		config, roots := Config{SpoolBytes: spoolSize}, x509.NewCertPool()
		if isEncrypted {
			config = addCertificate(t, config, roots)
		}
		var hasFailed atomic.Bool
		gateway := startServer(t, config, func(writer http.ResponseWriter, _ *http.Request) {
			_, err := writer.Write(content)
			hasFailed.Store(err != nil)
		})
		client := gateway.sendText(t, "")
		if isEncrypted {
			client = tls.Client(client, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		}
		_, err := io.WriteString(client, formatRequest("GET", "/", 0))
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			gateway.sockets.scanSockets(scarcity{shouldSpool: true})
			return gateway.sockets.spool.GetUsedSize() >= spoolSize/4 || hasFailed.Load()
		}, waitTimeout, pollInterval)
		_, body := readResponse(t, client)
		require.True(t, body == string(content))
		assert.Zero(t, gateway.sockets.spool.GetUsedSize())
	}
}

func TestSteadyReaderOutlastsTheStallTimeoutAndAStalledOneDoesNot(t *testing.T) {
	const timeout = 2 * time.Second
	finishedKeys := make(chan string, 2)
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		// A write then blocks until a third of this buffer has drained, which takes longer than the timeout.
		assert.NoError(t, request.Context().Value(socketKey{}).(*clientSocket).SetWriteBuffer(4<<20))
		serveTransfer(writer, request)
		finishedKeys <- request.Header.Get("Key")
	}, func(s *server) { s.sockets.stallTimeout = timeout })
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10))
		})
	}}
	steady, err := dialer.Dial("tcp", gateway.address)
	require.NoError(t, err)
	defer steady.Close()
	const request = "GET /endless HTTP/1.1\r\nHost: gateway\r\nKey: %s\r\n\r\n"
	_, err = fmt.Fprintf(steady, request, "steady")
	require.NoError(t, err)
	gateway.sendText(t, fmt.Sprintf(request, "stalled"))
	for start := time.Now(); len(finishedKeys) == 0 ||
		time.Since(start) < 3*timeout; time.Sleep(50 * time.Millisecond) {
		_, err := io.CopyN(io.Discard, steady, 1<<10)
		require.NoError(t, err)
		require.Less(t, time.Since(start), waitTimeout)
	}
	assert.Equal(t, "stalled", <-finishedKeys)
	assert.Empty(t, finishedKeys)
}

func TestIdleConnectionsCannotLockOutANewClient(t *testing.T) {
	const maxConnections = 20
	gateway := startServer(t, Config{Memory: MemoryBudget{MaxConnections: maxConnections}}, serveTransfer)
	for range maxConnections {
		client := gateway.sendText(t, formatRequest("GET", "/", 0))
		readResponse(t, client)
	}
	status, _ := readResponse(t, gateway.sendText(t, formatRequest("GET", "/", 0)))
	assert.Equal(t, http.StatusOK, status)
	assert.LessOrEqual(t, gateway.sockets.countSockets(), maxConnections)
}

func TestSlowTransfersAtTheConnectionLimitAreNotEvicted(t *testing.T) {
	const maxConnections, chunkCount, chunkSize = 20, 20, 8 << 10
	gateway := startServer(t, Config{Memory: MemoryBudget{MaxConnections: maxConnections}}, serveTransfer)
	var clients []net.Conn
	for range maxConnections {
		clients = append(clients, gateway.sendText(t, formatRequest("PUT", "/", chunkCount*chunkSize)))
	}
	require.Eventually(t, gateway.sockets.isFullOfTransfers.Load, waitTimeout, pollInterval)
	for range chunkCount {
		time.Sleep(2 * minEvictableWait / chunkCount)
		for _, client := range clients {
			_, err := client.Write(make([]byte, chunkSize))
			require.NoError(t, err)
		}
	}
	for _, client := range clients {
		status, _ := readResponse(t, client)
		assert.Equal(t, http.StatusOK, status)
	}
}

func TestRecordBuffersCountAgainstTheConnectionLimit(t *testing.T) {
	table := newServer(Config{Memory: MemoryBudget{MaxConnections: 20}}, nil).sockets
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	var sockets []*clientSocket
	for !table.areConnectionsScarce() {
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		added := table.addSocket(connection)
		table.chargeRecordBuffer(added)
		table.chargeRecordBuffer(added)
		sockets = append(sockets, added)
	}
	assert.Len(t, sockets, 10)
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
		table.removeSocket(socket)
		table.chargeRecordBuffer(socket)
	}
	assert.Zero(t, table.usedBytes)
}

func TestClientCheckSeesAClosedSocketThatHasUnreadBytes(t *testing.T) {
	connections, release := make(chan *clientSocket), make(chan struct{})
	defer close(release)
	gateway := startServer(t, Config{}, func(_ http.ResponseWriter, request *http.Request) {
		connections <- request.Context().Value(socketKey{}).(*clientSocket)
		<-release
	})
	client := gateway.sendText(t, formatRequest("PUT", "/", 8192)+strings.Repeat("a", 8192))
	accepted := <-connections
	require.NoError(t, accepted.CheckConnected())
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return accepted.CheckConnected() != nil }, waitTimeout, pollInterval)
}

func TestSuspensionDropsOnlyTheRequestsThatWaited(t *testing.T) {
	var suspendedTime time.Duration
	detector := suspensionDetector{measureSuspendedTime: func() time.Duration { return suspendedTime }}
	const now = time.Minute
	assert.NoError(t, detector.checkRequest(-time.Hour, now))
	suspendedTime = time.Second
	assert.ErrorIs(t, detector.checkRequest(now, now+1), errSuspended)
	assert.NoError(t, detector.checkRequest(now+2, now+3))
}

func TestDrainFinishesRequestsAndAsksClientsToClose(t *testing.T) {
	entered := make(chan struct{}, 3)
	gateway := startServer(t, Config{DrainDelay: 3 * time.Second},
		func(writer http.ResponseWriter, request *http.Request) {
			entered <- struct{}{}
			serveTransfer(writer, request)
		})
	uploading := gateway.sendText(t, formatRequest("PUT", "/", 2)+"o")
	<-entered
	idle := gateway.sendText(t, formatRequest("GET", "/", 0))
	readResponse(t, idle)
	go gateway.drain()
	require.Eventually(t, gateway.isDraining.Load, waitTimeout, pollInterval)

	answer, err := io.ReadAll(gateway.sendText(t, formatRequest("GET", "/", 0)))
	require.NoError(t, err)
	assert.Contains(t, string(answer), "200 OK\r\n")
	assert.Contains(t, string(answer), "\r\nConnection: close\r\n")

	// The idle connection is closed only after the listeners, when the wait for requests has begun.
	_, err = idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = io.WriteString(uploading, "k")
	require.NoError(t, err)
	status, _ := readResponse(t, uploading)
	assert.Equal(t, http.StatusOK, status)
}

// writeCertificate writes a self-signed certificate for the loopback address and adds it to roots.
func writeCertificate(t *testing.T, config Config, serialNumber int64, roots *x509.CertPool) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serialNumber), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotAfter: time.Now().Add(time.Hour),
	}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.True(t, roots.AppendCertsFromPEM(certificatePEM))
	require.NoError(t, os.WriteFile(config.TLSCertificateFile, certificatePEM, 0o600))
	require.NoError(t,
		os.WriteFile(config.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

// addCertificate returns config with an HTTPS listener, whose certificate has the serial number 1.
func addCertificate(t *testing.T, config Config, roots *x509.CertPool) Config {
	directory := t.TempDir()
	config.TLSListenAddress = "127.0.0.1:0"
	config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(directory, "certificate"), filepath.Join(directory,
		"key")
	writeCertificate(t, config, 1, roots)
	return config
}

// messageChannel receives the lines of a log.
type messageChannel chan string

func (c messageChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestReloadsTheCertificateAndKeepsItWhenTheFileIsInvalid(t *testing.T) {
	roots, messages := x509.NewCertPool(), make(messageChannel, 100)
	config := addCertificate(t, Config{Logger: slog.New(slog.NewTextHandler(messages, nil))}, roots)
	gateway := startServer(t, config, serveTransfer)
	client := &http.Client{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true},
	}
	servesSerialNumber := func(expected int64) bool {
		response, err := client.Get("https://" + gateway.address)
		if !assert.NoError(t, err) {
			return false
		}
		defer response.Body.Close()
		return response.TLS.PeerCertificates[0].SerialNumber.Int64() == expected
	}
	require.NoError(t, os.WriteFile(config.TLSKeyFile, []byte("truncated"), 0o600))
	require.Contains(t, <-messages, "keeping the previous TLS certificate")
	require.True(t, servesSerialNumber(1))
	writeCertificate(t, config, 2, roots)
	require.Eventually(t, func() bool { return servesSerialNumber(2) }, waitTimeout, scanInterval)
}

func TestRequestThatOutlastsTheDrainIsAnswered(t *testing.T) {
	entered := make(chan struct{})
	gateway := startServer(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
		close(entered)
		select {
		case <-request.Context().Done():
			_, status := apierror.Classify(request.Context().Err())
			writer.WriteHeader(status)
		case <-t.Context().Done():
		}
	}, func(s *server) { s.drainTimeout = time.Millisecond })
	client := gateway.sendText(t, formatRequest("PUT", "/", 0))
	<-entered
	go gateway.drain()
	status, _ := readResponse(t, client)
	assert.Equal(t, http.StatusServiceUnavailable, status)
}
