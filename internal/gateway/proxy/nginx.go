package proxy

import (
	"crypto/rand"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/httpserver"
)

// nginx ignores a client's close that it learns of while it streams a body, and can send a buffered body before
// it handles one. It does check its client whenever it starts another upstream request. So a write with
// ConfirmUploadHeader ends only when nginx has confirmed it:
//
//  1. At the end of the body, the gateway answers with an internal redirect and a random token.
//  2. nginx returns the token in another request. On a reused connection it sends that first, and checks its
//     client just afterwards. So the gateway redirects once more, which a request without a client never follows.
//  3. The last confirmation gets the response to the write, and nginx closes its connection if the client leaves.
//
// nginx normally confirms on the connection of the write, so a confirmation needs no room under the
// connection limit. It uses another one while it reloads, or if the write has "Connection: close".
// One confirmation suffices on a new connection, since nginx checks its client while it connects.
//
// deploy/nginx/photostore.conf has the other side.
const (
	ConfirmUploadHeader = "X-Photostore-Confirm-Upload"
	TokenHeader         = "X-Photostore-Upload-Token" //nolint:gosec // This is a header's name.
	ConfirmationPath    = "/-/confirm"
	// StreamedBody is the value of ConfirmUploadHeader if nginx has not read the whole body yet.
	StreamedBody = "streamed"
	// SelectionHeader accompanies the health check with which nginx selects the gateway of one write.
	SelectionHeader = "X-Photostore-Select-Gateway"
	// ReadinessHeader marks a selection or a read that nginx can send elsewhere. A gateway that cannot reach the
	// metadata group closes its connection without a response.
	ReadinessHeader = "X-Photostore-Require-Ready"
	// ConfirmationTimeout is also how long an abandoned upload keeps its memory.
	ConfirmationTimeout = 10 * time.Second

	confirmationsPerReusedConnection = 2
	confirmationLocation             = "@confirm_upload"
	closingLocation                  = "@close_client"
)

var (
	errUnconfirmed  = model.Errorf(model.CodeUnavailable, "the proxy did not confirm that its client is connected")
	errUnknownToken = model.Errorf(model.CodeUnavailable,
		"the proxy confirmed the upload too late, or at another gateway")
)

// Confirmations has the writes that wait for nginx. Its exported fields are required.
type Confirmations struct {
	Timeout time.Duration
	// CountDropped is called for each write that nginx has not confirmed.
	CountDropped func()

	// pendingWrites maps a token to its *pendingWrite.
	pendingWrites sync.Map
}

type pendingWrite struct {
	writer http.ResponseWriter
	// isNextFinal means that one more confirmation suffices, even on a reused connection.
	isNextFinal atomic.Bool
	// confirmed receives that connection once writer uses it.
	confirmed chan Socket
}

// formatRedirect has status 503 in case the peer is not nginx.
func formatRedirect(location, token string, isClosing bool) string {
	var connectionField string
	if isClosing {
		connectionField = "Connection: close\r\n"
	}
	return "HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nX-Accel-Redirect: " + location + "\r\n" +
		connectionField + TokenHeader + ": " + token + "\r\n\r\n"
}

func (c *Confirmations) awaitConfirmation(write Write) error {
	isConfirmed := c.redirectResponse(write, false, func(token string, deadline time.Time) bool {
		if !write.Request.Close {
			return confirmOnSameConnection(write.Writer, token, deadline)
		}
		httpserver.SendFinalBytes(write.Writer, formatRedirect(confirmationLocation, token, true))
		return false
	})
	if !isConfirmed {
		c.CountDropped()
		return errUnconfirmed
	}
	return nil
}

// PrepareRefusal precedes the admission of write. nginx closes its client's connection if a response precedes
// the end of a streamed body, but announces that only in closingLocation. So such a response takes that way.
func (c *Confirmations) PrepareRefusal(write Write) {
	if write.Request.Header.Get(ConfirmUploadHeader) != StreamedBody {
		return
	}
	httpserver.CallBeforeEarlyResponse(write.Writer, func() {
		c.redirectResponse(write, true, func(token string, _ time.Time) bool {
			httpserver.SendFinalBytes(write.Writer, formatRedirect(closingLocation, token, true))
			return false
		})
	})
}

// redirectResponse reports whether nginx has asked for the response to write. sendRedirect reports whether it has
// done so on the connection of write. isRefusal means that no commit depends on the client.
func (c *Confirmations) redirectResponse(
	write Write, isRefusal bool, sendRedirect func(token string, deadline time.Time) bool,
) bool {
	// nginx reads no redirect from a connection that it has closed.
	if write.Socket.CheckConnected() != nil {
		return false
	}
	watched := write.Socket
	write.Client.BeginProxyWait()
	defer func() { write.Client.EndProxyWait(watched) }()

	token, pending := rand.Text(), &pendingWrite{writer: write.Writer, confirmed: make(chan Socket, 1)}
	pending.isNextFinal.Store(isRefusal)
	c.pendingWrites.Store(token, pending)
	deadline := time.Now().Add(c.Timeout)
	isConfirmed := sendRedirect(token, deadline)
	if !isConfirmed {
		select {
		case watched = <-pending.confirmed:
			return true
		case <-write.Request.Context().Done():
		case <-time.After(time.Until(deadline)):
		}
	}
	if c.pendingWrites.CompareAndDelete(token, pending) {
		return isConfirmed
	}
	watched = <-pending.confirmed
	httpserver.SendFinalBytes(write.Writer, "") // No further request may use the diverted output.
	return true
}

// confirmOnSameConnection half-closes the connection unless it reports true.
func confirmOnSameConnection(writer http.ResponseWriter, token string, deadline time.Time) bool {
	redirect := formatRedirect(confirmationLocation, token, false)
	for range confirmationsPerReusedConnection {
		next, err := httpserver.ReadFollowUp(writer, redirect, deadline)
		if err != nil || !IsConfirmation(next) || next.Header.Get(TokenHeader) != token {
			httpserver.SendFinalBytes(writer, "")
			return false
		}
	}
	return true
}

// IsConfirmation reports whether request is for ServeConfirmation.
func IsConfirmation(request *http.Request) bool {
	return request.URL.Path == ConfirmationPath && request.Header[TokenHeader] != nil
}

// ServeConfirmation takes a confirmation on another connection than that of its write. isReused means that
// socket has had an earlier request. Unless it fails, it has sent the connection's last response, and the caller
// panics with http.ErrAbortHandler.
func (c *Confirmations) ServeConfirmation(
	writer http.ResponseWriter, request *http.Request, socket Socket, isReused bool,
) error {
	token := request.Header.Get(TokenHeader)
	value, isPending := c.pendingWrites.Load(token)
	if isPending && isReused && !value.(*pendingWrite).isNextFinal.Swap(true) {
		httpserver.SendFinalBytes(writer, formatRedirect(confirmationLocation, token, true))
		return nil
	}
	if !isPending || !c.pendingWrites.CompareAndDelete(token, value) {
		return errUnknownToken
	}
	pending := value.(*pendingWrite)
	socket.CorkOutput()
	finished := httpserver.DivertResponse(pending.writer, writer)
	pending.confirmed <- socket
	<-finished
	return nil
}
