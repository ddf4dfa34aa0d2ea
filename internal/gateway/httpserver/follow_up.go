package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"
)

// The functions of this file let a handler give its response to a later request.
// They take the writers that a Server has passed to its handler, before the response has begun.

var errFollowUpHasBody = errors.New("the follow-up request has a body")

// CallBeforeEarlyResponse calls prepare if the response is about to be sent before the end of the request's body.
// That may be after the handler has returned.
func CallBeforeEarlyResponse(writer http.ResponseWriter, prepare func()) {
	writer.(*response).prepareEarlyResponse = prepare
}

// ReadFollowUp sends text as the response to the connection's latest request, whose body has ended. It returns the
// next request, which then gets the handler's response, and whose header must fit the read buffer. After an error,
// SendFinalBytes must follow.
func ReadFollowUp(writer http.ResponseWriter, text string, deadline time.Time) (*http.Request, error) {
	r := writer.(*response)
	c := r.connection
	if _, err := io.WriteString(c.socket, text); err != nil {
		return nil, err
	}
	c.setReadTimeout(time.Until(deadline))
	for received := []byte(nil); !bytes.Contains(received, []byte("\r\n\r\n")); {
		if _, err := c.reader.Peek(len(received) + 1); err != nil {
			return nil, err
		}
		received, _ = c.reader.Peek(c.reader.Buffered())
	}
	request, err := http.ReadRequest(c.reader)
	if err != nil {
		return nil, err
	}
	if request.Body != http.NoBody {
		return nil, errFollowUpHasBody
	}
	r.isClosing = r.isClosing || request.Close
	return request, nil
}

// SendFinalBytes sends text and half-closes the connection. The handler's response is then discarded, unless
// DivertResponse follows.
func SendFinalBytes(writer http.ResponseWriter, text string) {
	r := writer.(*response)
	r.isClosing = true
	// The peer may have closed already.
	_, _ = io.WriteString(r.connection.socket, text)
	_ = closeOutput(r.connection.socket)
}

// DivertResponse sends the response of source on the connection of target. The handler of target waits for
// finished, and then panics with http.ErrAbortHandler.
func DivertResponse(source, target http.ResponseWriter) (finished <-chan struct{}) {
	diverted := source.(*response).connection
	diverted.output = target.(*response).connection.socket
	return diverted.finished
}
