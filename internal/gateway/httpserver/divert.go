package httpserver

import (
	"io"
	"net/http"
)

// The functions of this file take the writers that a Server has passed to its handler.

// SendFinalBytes sends text and half-closes the connection, whose response has not begun. That response is then
// discarded, unless DivertResponse follows.
func SendFinalBytes(writer http.ResponseWriter, text string) error {
	r := writer.(*response)
	r.isClosing = true
	if _, err := io.WriteString(r.connection.socket, text); err != nil {
		return err
	}
	// The peer may have read text and closed already.
	_ = closeOutput(r.connection.socket)
	return nil
}

// DivertResponse sends the response of source, which has not begun, on the connection of target. The handler of
// target waits for finished, and then panics with http.ErrAbortHandler.
func DivertResponse(source, target http.ResponseWriter) (finished <-chan struct{}) {
	diverted := source.(*response).connection
	diverted.output = target.(*response).connection.socket
	return diverted.finished
}
