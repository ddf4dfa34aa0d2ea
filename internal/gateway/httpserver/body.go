package httpserver

import (
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// maxDiscardSize is the most of an unread request body that is read to keep the connection open.
	maxDiscardSize = 256 << 10
	// deadlineSlackDivisor keeps a fast upload from resetting its timer on every read.
	deadlineSlackDivisor = 64
)

// requestBody asks the client for the body at the first read, and tracks its end.
type requestBody struct {
	source   io.Reader
	response *response
	// declaredSize is negative if the length is unknown.
	declaredSize, readSize int64
	// deadlineSetAt is when the read deadline was last set to the body timeout.
	deadlineSetAt time.Time
	needsContinue bool
	// err is io.EOF once the whole body has been read.
	err error
}

func newRequestBody(request *http.Request, response *response) requestBody {
	if request.Body == http.NoBody {
		return requestBody{err: io.EOF}
	}
	return requestBody{
		source: request.Body, response: response, declaredSize: request.ContentLength,
		needsContinue: expectsContinue(request),
	}
}

func expectsContinue(request *http.Request) bool {
	values := request.Header["Expect"]
	return request.ProtoMinor > 0 && values != nil && strings.EqualFold(values[0], "100-continue")
}

func (b *requestBody) Read(data []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.needsContinue {
		b.response.WriteHeader(http.StatusContinue)
	}
	input := &b.response.connection.input
	input.body = b
	count, b.err = b.source.Read(data)
	input.body = nil
	b.readSize += int64(count)
	return count, b.err
}

// socketReader renews the body timeout at each read of the socket. One read of a chunked body can take many.
type socketReader struct {
	connection *connection
	// body is nil outside requestBody.Read.
	body *requestBody
}

func (r *socketReader) Read(data []byte) (int, error) {
	if r.body != nil {
		now, timeout := time.Now(), r.connection.server.BodyTimeout
		if now.Sub(r.body.deadlineSetAt) >= timeout/deadlineSlackDivisor {
			r.body.deadlineSetAt = now
			r.connection.setReadTimeout(timeout)
		}
	}
	return r.connection.socket.Read(data)
}

// Close leaves the rest of the body to connection.discardBody.
func (*requestBody) Close() error { return nil }

// getUnreadSize is negative if the rest of the body has an unknown length, or may never arrive.
func (b *requestBody) getUnreadSize() int64 {
	switch {
	case b.err == io.EOF: //nolint:errorlint // A reader returns io.EOF itself.
		return 0
	case b.err != nil || b.needsContinue || b.declaredSize < 0:
		return -1
	}
	return b.declaredSize - b.readSize
}
