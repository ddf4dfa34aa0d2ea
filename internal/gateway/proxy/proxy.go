// Package proxy is the gateway's side of the shipped configurations for nginx and HAProxy (invariant I6).
//
// The gateway drops a write whose connection has closed, but a proxy can forward a write before the close that
// follows it, or miss that close. Each configuration therefore marks such writes with a header, and a marked
// write does not reach the end of its body until the proxy has had the chance to close its connection.
package proxy

import (
	"bytes"
	"io"
	"net/http"
	"sync"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// maxIgnoredBodySize bounds the body of a DELETE or a copy, for which S3 has no use.
const maxIgnoredBodySize = 4 << 10

var errIgnoredBodyTooLarge = model.Errorf(apierror.MaxMessageLengthExceeded,
	"the body of a DELETE or a copy must have less than %d bytes", maxIgnoredBodySize)

// Socket is a TCP connection from a proxy.
type Socket interface {
	// CheckConnected fails if the proxy has closed the connection. It does not block.
	CheckConnected() error
	// CorkOutput makes the end of the last response leave in one segment with the FIN.
	CorkOutput()
}

// Client is the sender of one write.
type Client interface {
	// BeginProxyWait follows the end of the body, and gives up the request's slot until EndProxyWait.
	// The time between them counts as delay.
	BeginProxyWait()
	// EndProxyWait names the connection whose close now shows that the client has left.
	EndProxyWait(watched Socket)
}

// Write is an admitted mutation. Writer and Request come from package httpserver.
type Write struct {
	Writer  http.ResponseWriter
	Request *http.Request
	Socket  Socket
	Client  Client
}

// GuardWrite precedes the S3 handler. If a proxy has marked the write, it either waits for that proxy, or replaces
// the request's body by one that does so at its end. After an error the caller refuses the write.
func GuardWrite(write Write, confirmations *Confirmations) error {
	switch header := write.Request.Header; {
	case header[ConfirmUploadHeader] != nil:
		if write.Request.Close {
			write.Socket.CorkOutput()
		}
		return callAtRequestEnd(write.Request, func() error { return confirmations.awaitConfirmation(write) })
	case header[PausedHeader] != nil:
		return callAtRequestEnd(write.Request, func() error { return waitForLateClose(write) })
	}
	return nil
}

// callAtRequestEnd calls await at the end of the body. If it reaches that itself, it returns the error of await.
func callAtRequestEnd(request *http.Request, await func() error) error {
	if request.Body == http.NoBody {
		return await()
	}
	body := guardedBody{request.Body, sync.OnceValue(await)}
	if request.Method != http.MethodDelete && request.Header["X-Amz-Copy-Source"] == nil {
		request.Body = body
		return nil
	}
	// The S3 handler reads the body of a DELETE or a copy only if the signature depends on it.
	prefix, err := io.ReadAll(io.LimitReader(body, maxIgnoredBodySize))
	isCopy := request.Method == http.MethodPut && request.Header.Get("X-Amz-Copy-Source") != ""
	if len(prefix) == maxIgnoredBodySize && (isCopy || request.Method == http.MethodDelete) {
		return errIgnoredBodyTooLarge
	}
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), body))
	if err != nil {
		return errUnconfirmed
	}
	return nil
}

// guardedBody returns io.EOF only after await has succeeded.
type guardedBody struct {
	io.ReadCloser
	await func() error
}

func (b guardedBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if err == io.EOF {
		if err := b.await(); err != nil {
			return 0, err
		}
	}
	return count, err
}
