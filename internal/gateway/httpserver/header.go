package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"strings"
)

// maxRecordedReadSize bounds the bytes of a body that are charged with the end of its header.
const maxRecordedReadSize = 1 << 10

// headerRecorder is the source of a connection's buffered reader. While a header that did not
// arrive in one piece is parsed, it limits the header's size and keeps a copy of its bytes.
type headerRecorder struct {
	source io.Reader
	// maxSize is zero unless a header is being recorded.
	maxSize  int
	recorded []byte
	memory   *requestMemory
	// memoryErr and sourceErr are kept, because a line reader drops an error that follows a part of a line.
	// sourceErr is never io.EOF.
	memoryErr, sourceErr error
}

func (r *headerRecorder) Read(data []byte) (int, error) {
	if r.maxSize == 0 {
		return r.source.Read(data)
	}
	if r.isAtLimit() || r.memoryErr != nil {
		return 0, io.EOF
	}
	count, err := r.source.Read(data[:min(len(data), r.maxSize-len(r.recorded), maxRecordedReadSize)])
	if err != nil && !errors.Is(err, io.EOF) {
		r.sourceErr = err
	}
	if r.memoryErr = r.memory.chargeText(data[:count]); r.memoryErr != nil {
		return 0, io.EOF
	}
	r.recorded = append(r.recorded, data[:count]...)
	return count, err
}

func (r *headerRecorder) isAtLimit() bool { return r.maxSize > 0 && len(r.recorded) >= r.maxSize }

// readRequest returns a request, or an error and the status that reports it. The status is zero after a
// timeout or another failed read: clients retry after a closed connection, but not after status 400.
func (c *connection) readRequest() (*http.Request, int, error) {
	// A complete header is parsed without a refill of the buffer, so received stays valid.
	received, _ := c.reader.Peek(c.reader.Buffered())
	lastLineEnd := bytes.Index(received, []byte("\r\n\r\n"))
	isComplete := lastLineEnd >= 0
	if isComplete {
		received = received[:lastLineEnd+len("\r\n\r\n")]
	}
	if err := c.memory.chargeText(received); err != nil {
		return nil, http.StatusServiceUnavailable, err
	}
	if isComplete {
		request := c.parser.parseRequest(string(received[:lastLineEnd+len("\r\n")]), c.reader)
		if request != nil {
			_, _ = c.reader.Discard(len(received)) // These bytes are buffered.
			return request, 0, nil
		}
	} else {
		c.setReadTimeout(c.server.HeaderTimeout)
		c.recorder.maxSize, c.recorder.recorded = c.server.MaxHeaderSize, bytes.Clone(received)
	}
	request, err := http.ReadRequest(c.reader)
	isAtLimit := c.recorder.isAtLimit()
	if !isComplete {
		received = c.recorder.recorded
		c.recorder.maxSize, c.recorder.recorded = 0, nil
	}
	switch {
	case c.recorder.memoryErr != nil:
		return nil, http.StatusServiceUnavailable, c.recorder.memoryErr
	case c.recorder.sourceErr != nil:
		return nil, 0, c.recorder.sourceErr
	case err != nil && isAtLimit:
		return nil, http.StatusRequestHeaderFieldsTooLarge, fmt.Errorf("the request header exceeds %d bytes",
			c.server.MaxHeaderSize)
	case err != nil:
		return nil, http.StatusBadRequest, err
	case request.ProtoMajor != 1:
		return nil, http.StatusHTTPVersionNotSupported, errors.New("only HTTP/1.0 and HTTP/1.1 are supported")
	case request.ProtoMinor > 0 && request.Host == "":
		return nil, http.StatusBadRequest, errors.New("the Host header is missing")
	}
	err = restoreHeader(request, received)
	if err != nil {
		return nil, http.StatusBadRequest, err
	}
	joinRepeatedFields(request.Header)
	return request, 0, nil
}

// joinRepeatedFields gives each name one value (RFC 9110, section 5.3). A signature covers the joined
// values, so a handler must not act on only one of them.
func joinRepeatedFields(header http.Header) {
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
		}
	}
}

// restoreHeader undoes what http.ReadRequest does to a header: it removes the framing headers, which
// a signature may cover, and adds Cache-Control beside Pragma. received starts with the request's bytes.
//
// For a request whose end a proxy may have placed elsewhere (RFC 9112, section 6.1), restoreHeader
// fails or sets request.Close.
func restoreHeader(request *http.Request, received []byte) error {
	for name := range request.Header {
		if strings.Contains(name, " ") {
			return fmt.Errorf("the header name %q contains a space", name)
		}
	}
	isHTTP10 := request.ProtoMinor == 0
	if !isHTTP10 && request.TransferEncoding == nil && request.Header["Pragma"] == nil {
		return nil
	}
	_, fields, _ := bytes.Cut(received, []byte("\n"))
	header, err := textproto.NewReader(bufio.NewReader(bytes.NewReader(fields))).ReadMIMEHeader()
	switch {
	case err != nil:
		return err
	case header["Transfer-Encoding"] == nil:
	case isHTTP10:
		return errors.New("an HTTP/1.0 request must not have Transfer-Encoding")
	case header["Content-Length"] != nil:
		request.Close = true
		delete(header, "Content-Length") // It does not limit the body, so it must not satisfy a signature.
	}
	delete(header, "Host")
	request.Header = http.Header(header)
	return nil
}
