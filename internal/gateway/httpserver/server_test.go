package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testHeaderLimit = 32 << 10

func newServer(handler http.HandlerFunc) *Server {
	return &Server{
		Handler: handler, NewContext: func(net.Conn) context.Context { return context.Background() },
		HeaderTimeout: time.Minute, BodyTimeout: time.Minute, IdleTimeout: time.Minute,
		MaxHeaderSize: testHeaderLimit, Logger: slog.New(slog.DiscardHandler),
	}
}

type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func connectClient(t *testing.T, server *Server) *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(listener)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close(); socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
	return &testClient{t, socket, bufio.NewReader(socket)}
}

type testResponse struct {
	status    int
	header    http.Header
	body      string
	isClosing bool
	bodyError error
}

// sendRequest writes text and reads one response.
func (c *testClient) sendRequest(text string) testResponse {
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
	method, _, _ := strings.Cut(text, " ")
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.Header, string(body), response.Close, err}
}

func (c *testClient) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func formatRequest(method, path, fields, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n%s\r\n%s",
		method, path, len(body), fields, body)
}

// serveEcho returns the request's body in two writes. /ignore reads nothing, and /declared sets the length.
func serveEcho(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/ignore" {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	if request.URL.Path == "/declared" {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	_, _ = writer.Write(body[:len(body)/4])
	_, _ = writer.Write(body[len(body)/4:])
}

func TestBodiesAroundTheBufferSizeArriveIntactOnOneConnection(t *testing.T) {
	client := connectClient(t, newServer(serveEcho))
	for _, path := range []string{"/declared", "/undeclared"} {
		for _, size := range []int{
			0, 1, maxBufferedSize, maxBufferedSize + 1, 2 * maxBufferedSize, 9 * maxBufferedSize,
		} {
			expected := strings.Repeat("0123456", size)[:size]
			response := client.sendRequest(formatRequest("PUT", path, "", expected))
			require.NoError(t, response.bodyError)
			require.Equal(t, expected, response.body)
			require.NotEmpty(t, response.header.Get("Date"))
		}
	}
}

func TestPipelinedChunkedAndHeadRequestsKeepTheirBoundaries(t *testing.T) {
	client := connectClient(t, newServer(serveEcho))
	chunked := "PUT / HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n0\r\n\r\n"
	assert.Equal(t, "one", client.sendRequest(chunked+"\r\n"+formatRequest("PUT", "/", "", "two")).body)
	assert.Equal(t, "two", client.sendRequest("").body)
	assert.Equal(t,
		"5", client.sendRequest(formatRequest("HEAD", "/declared", "", "three")).header.Get("Content-Length"))
	assert.Equal(t, "four", client.sendRequest(formatRequest("PUT", "/", "", "four")).body)
}

func TestUnreadBodyIsNeverTakenForARequest(t *testing.T) {
	client := connectClient(t, newServer(serveEcho))
	assert.False(t,
		client.sendRequest(formatRequest("PUT", "/ignore", "", formatRequest("PUT", "/", "", "inner"))).isClosing)
	assert.Equal(t, "next", client.sendRequest(formatRequest("PUT", "/", "", "next")).body)

	response := client.sendRequest(formatRequest("PUT", "/ignore", "", strings.Repeat("x", maxDiscardSize+1)))
	assert.Equal(t, http.StatusForbidden, response.status)
	assert.True(t, response.isClosing)
	client.requireClosed()
}

func TestContinueIsSentOnlyWhenTheBodyIsRead(t *testing.T) {
	const header = " HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
	client := connectClient(t, newServer(serveEcho))
	assert.Equal(t, http.StatusContinue, client.sendRequest("PUT /"+header).status)
	assert.Equal(t, "ok", client.sendRequest("ok").body)
	assert.Equal(t, http.StatusForbidden, client.sendRequest("PUT /ignore"+header).status)
	client.requireClosed()
}

func TestMalformedRequestIsRefusedAndEndsTheConnection(t *testing.T) {
	for text, expectedStatus := range map[string]int{
		"nonsense\r\n\r\n":                                               http.StatusBadRequest,
		"GET / HTTP/1.1\r\n\r\n":                                         http.StatusBadRequest,
		"GET / HTTP/2.0\r\nHost: test\r\n\r\n":                           http.StatusHTTPVersionNotSupported,
		formatRequest("PUT", "/", "Content-Length: 7\r\n", ""):           http.StatusBadRequest,
		formatRequest("PUT", "/", "Transfer-Encoding : chunked\r\n", ""): http.StatusBadRequest,
		formatRequest("GET", "/", "A: "+strings.Repeat("a", testHeaderLimit)+"\r\n",
			""): http.StatusRequestHeaderFieldsTooLarge,
	} {
		client := connectClient(t, newServer(serveEcho))
		assert.Equal(t, expectedStatus, client.sendRequest(text).status, "%.80q", text)
		client.requireClosed()
	}
}

func TestAmbiguousFramingEndsTheConnection(t *testing.T) {
	const chunked, body = "Transfer-Encoding: chunked\r\n", "\r\n5\r\nphoto\r\n0\r\n\r\n"
	// The padding makes the header exceed the read buffer.
	for _, padding := range []string{"", "Padding: " + strings.Repeat("a", readBufferSize) + "\r\n"} {
		for head, expectedStatus := range map[string]int{
			"PUT / HTTP/1.1\r\nContent-Length: 0\r\n" + chunked:                  http.StatusOK,
			"PUT / HTTP/1.1\r\n" + chunked + "content-LENGTH: 3\r\n":             http.StatusOK,
			"PUT / HTTP/1.1\nContent-Length: 3\nTransfer-Encoding:\n chunked\n":  http.StatusOK,
			"PUT / HTTP/1.0\r\n" + chunked:                                       http.StatusBadRequest,
			"PUT / HTTP/1.0\r\nContent-Length: 0\r\ntransfer-encoding: gzip\r\n": http.StatusBadRequest,
			"PUT / HTTP/1.1\r\nTransfer-Encoding: identity\r\n":                  http.StatusBadRequest,
			"PUT / HTTP/1.1\r\n" + chunked + chunked:                             http.StatusBadRequest,
			"PUT / HTTP/1.1\r\nContent-Length: +3\r\n":                           http.StatusBadRequest,
		} {
			client := connectClient(t, newServer(serveEcho))
			fields := "Host: test\r\nConnection: keep-alive\r\n" + padding
			response := client.sendRequest(head + fields + body + formatRequest("GET", "/", "", ""))
			assert.Equal(t, expectedStatus, response.status, "%q", head)
			assert.True(t, response.isClosing, "%q", head)
			if expectedStatus == http.StatusOK {
				assert.Equal(t, "photo", response.body)
			}
			client.requireClosed()
		}
	}
}

func TestHTTP10ConnectionStaysOpenOnlyOnRequest(t *testing.T) {
	client := connectClient(t, newServer(serveEcho))
	assert.Equal(t,
		"keep-alive", client.sendRequest("GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n").header.Get("Connection"))
	assert.Equal(t, http.StatusOK, client.sendRequest("GET / HTTP/1.0\r\n\r\n").status)
	client.requireClosed()
}

func TestShortOrAbortedResponseIsAnErrorForTheClient(t *testing.T) {
	for _, path := range []string{"/short", "/abort"} {
		client := connectClient(t, newServer(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", "10")
			_, _ = io.WriteString(writer, "part")
			if request.URL.Path == "/abort" {
				panic(http.ErrAbortHandler)
			}
		}))
		assert.ErrorIs(t, client.sendRequest(formatRequest("GET", path, "", "")).bodyError, io.ErrUnexpectedEOF)
	}
}

func TestLineBreakInValueAddsNoField(t *testing.T) {
	client := connectClient(t, newServer(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Caption", "a\r\nInjected: b")
	}))
	header := client.sendRequest(formatRequest("GET", "/", "", "")).header
	assert.Equal(t, "a  Injected: b", header.Get("Caption"))
	assert.NotContains(t, header, "Injected")
}

func TestUnfinishedHeaderTimesOut(t *testing.T) {
	for _, partialField := range []string{"Ho", "Host: te"} {
		server := newServer(serveEcho)
		server.HeaderTimeout = time.Second
		client := connectClient(t, server)
		client.sendRequest(formatRequest("GET", "/", "", ""))
		_, err := io.WriteString(client.socket, "GET / HTTP/1.1\r\n"+partialField)
		require.NoError(t, err)
		client.requireClosed()
	}
}

func TestStalledBodyTimesOut(t *testing.T) {
	server := newServer(serveEcho)
	server.BodyTimeout = 100 * time.Millisecond
	client := connectClient(t, server)
	assert.Equal(t, http.StatusBadRequest,
		client.sendRequest("PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\no").status)
	client.requireClosed()
}

func TestChunkThatKeepsArrivingDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newServer(serveEcho)
		socket, accepted := net.Pipe()
		defer socket.Close()
		go newConnection(server, accepted).serveRequests()
		go func() {
			_, _ = io.WriteString(socket, "PUT / HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n")
			for _, piece := range []string{"p", "h", "o", "t", "o\r\n0\r\n\r\n"} {
				time.Sleep(server.BodyTimeout / 2)
				_, _ = io.WriteString(socket, piece) // The response shows a failure.
			}
		}()
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		assert.Equal(t, http.StatusOK, response.StatusCode)
	})
}

func TestShutdownWaitsForTheRequestInProgress(t *testing.T) {
	server := newServer(serveEcho)
	idle, busy := connectClient(t, server), connectClient(t, server)
	idle.sendRequest(formatRequest("GET", "/", "", ""))
	busy.sendRequest("PUT / HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")
	abortedCounts := make(chan int)
	go func() { abortedCounts <- server.Shutdown(t.Context()) }()
	idle.requireClosed()
	assert.Equal(t, "ok", busy.sendRequest("ok").body)
	assert.Zero(t, <-abortedCounts)
}

// replaySocket delivers fixed bytes and records what is written.
type replaySocket struct {
	net.TCPConn
	input  io.Reader
	output bytes.Buffer
}

func (s *replaySocket) Read(data []byte) (int, error)  { return s.input.Read(data) }
func (s *replaySocket) Write(data []byte) (int, error) { return s.output.Write(data) }
func (s *replaySocket) RemoteAddr() net.Addr           { return &net.TCPAddr{} }

// FuzzConnection checks that any input gives one well-formed response for each request.
func FuzzConnection(f *testing.F) {
	f.Add(formatRequest("PUT", "/", "Expect: 100-continue\r\n", "one") + formatRequest("HEAD", "/declared", "", "two"))
	f.Add("PUT /ignore HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\nGET / " +
		"HTTP/1.0\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		var methods []string
		socket := &replaySocket{input: strings.NewReader(input)}
		newConnection(newServer(func(writer http.ResponseWriter, request *http.Request) {
			methods = append(methods, request.Method)
			serveEcho(writer, request)
		}), socket).serveRequests()

		reader := bufio.NewReader(&socket.output)
		for len(methods) > 0 {
			response, err := http.ReadResponse(reader, &http.Request{Method: methods[0]})
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != http.StatusContinue {
				methods = methods[1:]
			}
		}
	})
}

func TestIdleConnectionTimesOut(t *testing.T) {
	server := newServer(serveEcho)
	server.IdleTimeout = 10 * time.Millisecond
	client := connectClient(t, server)
	client.sendRequest(formatRequest("GET", "/", "", ""))
	client.requireClosed()
}

func TestResponseDoesNotWaitForAnUnreadBody(t *testing.T) {
	client := connectClient(t, newServer(serveEcho))
	const head = "GET /ignore HTTP/1.1\r\nHost: test\r\n"
	assert.False(t, client.sendRequest(head+"Content-Length: 4\r\n\r\n").isClosing)
	assert.Equal(t, "next", client.sendRequest("body"+formatRequest("PUT", "/", "", "next")).body)
	assert.True(t, client.sendRequest(head+"Transfer-Encoding: chunked\r\n\r\n").isClosing)
	client.requireClosed()
}

// meteredSocket is a MemoryAccount with a limit.
type meteredSocket struct {
	replaySocket
	limit, size, peakSize int
}

func (*meteredSocket) GetTotalMemory() int { return 1 << 30 }

func (s *meteredSocket) SetRequestMemory(size int) bool {
	if size <= s.limit {
		s.size, s.peakSize = size, max(s.peakSize, size)
	}
	return size <= s.limit
}

func TestSkippedBodyIsNotReceivedAndItsResponseArrives(t *testing.T) {
	client := connectClient(t, newServer(func(writer http.ResponseWriter, _ *http.Request) {
		SkipBody(writer)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	const bodySize = 64 << 20
	response := client.sendRequest(fmt.Sprintf("PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n", bodySize))
	assert.Equal(t, http.StatusServiceUnavailable, response.status)
	assert.True(t, response.isClosing)
	sentSize, err := client.socket.Write(make([]byte, bodySize))
	assert.Error(t, err)
	assert.Less(t, sentSize, bodySize/4)
}

func TestOnlyALargeHeaderIsChargedAndRefused(t *testing.T) {
	for text, isLarge := range map[string]bool{
		formatRequest("PUT", "/", strings.Repeat("Name: value\r\n", 30), strings.Repeat("&", 8000)): false,
		formatRequest("GET", "/?"+strings.Repeat("a&", 500), "", ""):                                true,
		formatRequest("GET", "/", strings.Repeat("a:\r\n", 7000), ""):                               true,
	} {
		for _, wrapReader := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.HalfReader} {
			for _, limit := range []int{0, 1 << 30} {
				socket := &meteredSocket{limit: limit}
				socket.input = wrapReader(strings.NewReader(text))
				newConnection(newServer(serveEcho), socket).serveRequests()
				isRefused := strings.HasPrefix(socket.output.String(), "HTTP/1.1 503")
				assert.Equal(t, isLarge && limit == 0, isRefused, "%.40q", text)
				assert.Equal(t, isLarge && limit > 0, socket.peakSize > 0, "%.40q", text)
				assert.Zero(t, socket.size)
			}
		}
	}
}
