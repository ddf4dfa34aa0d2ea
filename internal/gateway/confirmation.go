package gateway

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/httpserver"
)

// nginx ignores a client's close that it learns of while it streams a body, and can send a buffered body before
// it handles one. It does check its client when it starts another upstream request. So an upload with
// confirmUploadHeader ends only when nginx has confirmed it (invariant I6):
//
//  1. At the end of the body, the gateway answers with an internal redirect and a random token.
//  2. nginx checks its client, and sends the token to the same gateway on a second connection.
//  3. That connection replaces the first: it gets the response, and nginx closes it if the client leaves.
//
// A write without a body is confirmed after its admission. deploy/nginx/photostore.conf has the other side.
const (
	confirmUploadHeader = "X-Photostore-Confirm-Upload"
	tokenHeader         = "X-Photostore-Upload-Token" //nolint:gosec // This is a header's name.
	confirmationPath    = "/-/confirm"
	// confirmationTimeout is also how long an abandoned upload keeps its memory.
	confirmationTimeout = 10 * time.Second
	maxIgnoredBodySize  = 4 << 10

	redirectPrefix = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n" +
		"X-Accel-Redirect: @confirm_upload\r\n" + tokenHeader + ": "
	unknownTokenResponse = `<?xml version="1.0" encoding="UTF-8"?>` + "\n<Error><Code>ServiceUnavailable</Code>" +
		"<Message>The proxy confirmed the upload too late, or at another gateway.</Message></Error>"
	unconfirmedResponse = `<?xml version="1.0" encoding="UTF-8"?>` + "\n<Error><Code>ServiceUnavailable</Code>" +
		"<Message>The proxy did not confirm that its client is connected.</Message></Error>"
	ignoredBodyResponse = `<?xml version="1.0" encoding="UTF-8"?>` + "\n<Error><Code>MaxMessageLengthExceeded</Code>" +
		"<Message>The body of a DELETE or a copy must have less than 4096 bytes.</Message></Error>"
)

var errIgnoredBodyTooLarge = errors.New("the body of a DELETE or a copy reaches maxIgnoredBodySize")

var errUnconfirmed = model.Errorf(model.CodeUnavailable, "the proxy did not confirm that its client is connected")

// pendingUpload is a request that waits for its confirmation.
type pendingUpload struct {
	writer    http.ResponseWriter
	requester *requester
	// confirmed is closed when writer and requester use the second connection.
	confirmed chan struct{}
}

// confirmedBody returns io.EOF only after awaitConfirmation has succeeded.
type confirmedBody struct {
	io.ReadCloser
	awaitConfirmation func() error
}

func (b confirmedBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if err == io.EOF {
		if err := b.awaitConfirmation(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// requireConfirmation reports whether request needs a confirmation.
func requireConfirmation(request *http.Request, socket *clientSocket) bool {
	if request.Header[confirmUploadHeader] == nil {
		return false
	}
	if request.Close {
		socket.corkOutput()
	}
	return true
}

// callAtRequestEnd calls await at the end of the body. If it reaches that itself, it returns the error of await.
func callAtRequestEnd(request *http.Request, await func() error) error {
	if request.Body == http.NoBody {
		return await()
	}
	body := confirmedBody{request.Body, sync.OnceValue(await)}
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
	return err
}

func (s *server) awaitConfirmation(writer http.ResponseWriter, socket *clientSocket) error {
	// nginx reads no redirect from a connection that it has closed.
	if socket.checkConnected() != nil {
		s.metrics.droppedMutations.Inc()
		return errUnconfirmed
	}
	socket.admission.Slot.BeginWait()
	defer socket.admission.Slot.EndWait()
	if !s.beginConfirmation() {
		return errConfirmationsStopped
	}
	defer s.sockets.pendingUploadCount.Add(-1)
	socket.readWait.beginWait(s.clock.getUptime())
	defer func() { socket.readWait.endWait(s.clock.getUptime(), 0) }()

	token, pending := rand.Text(), &pendingUpload{writer, socket.requester, make(chan struct{})}
	socket.requester.watchedSocket.Store(nil)
	s.pendingUploads.Store(token, pending)
	if httpserver.SendFinalBytes(writer, redirectPrefix+token+"\r\n\r\n") == nil {
		select {
		case <-pending.confirmed:
		case <-socket.closed:
		case <-time.After(s.confirmationTimeout):
		}
	}
	if s.pendingUploads.CompareAndDelete(token, pending) {
		s.metrics.droppedMutations.Inc()
		return errUnconfirmed
	}
	<-pending.confirmed
	return nil
}

func isConfirmation(request *http.Request) bool {
	return request.URL.Path == confirmationPath && request.Header[tokenHeader] != nil
}

// serveConfirmation keeps socket open until the upload has sent its response there.
func (s *server) serveConfirmation(writer http.ResponseWriter, request *http.Request, socket *clientSocket) {
	socket.corkOutput()
	value, isPending := s.pendingUploads.LoadAndDelete(request.Header.Get(tokenHeader))
	if !isPending {
		writer.Header().Set("Connection", "close")
		writeUnavailable(writer, unknownTokenResponse)
		return
	}
	socket.beginRequest(request)
	defer func() { socket.endRequest(s.clock.getUptime()) }()
	pending := value.(*pendingUpload)
	pending.requester.watchedSocket.Store(socket)
	finished := httpserver.DivertResponse(pending.writer, writer)
	close(pending.confirmed)
	<-finished
	_ = socket.FlushSpool() // A failed write means that the client has left.
	panic(http.ErrAbortHandler)
}
