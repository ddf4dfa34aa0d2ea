package httpserver

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"time"

	"photostore/internal/base/buffer"
)

const (
	// maxBufferedSize is the most that is copied so that a header and a body leave in one system
	// call. A longer body without a Content-Length is chunked.
	maxBufferedSize = 64 << 10
	// typicalHeaderSize is the room that a buffer has for the header. A longer one reallocates.
	typicalHeaderSize = 1 << 10
	// minOutputSize puts small responses into one size class, so that a core reuses one buffer, which
	// stays in its cache.
	minOutputSize = 10 << 10
)

// response is the http.ResponseWriter of a connection, reused for each request.
type response struct {
	connection *connection
	header     http.Header
	// date is the Date header for the second dateSeconds.
	date        []byte
	dateSeconds int64
	// skipsBody outlives the exchange.
	skipsBody bool
	exchangeState
}

type exchangeState struct {
	request *http.Request
	body    requestBody
	status  int
	// output holds the status line and the handler's fields from WriteHeader until they are sent.
	output *buffer.Buffer
	// declaredSize is the Content-Length, or negative.
	declaredSize, writtenSize int64
	// prepareEarlyResponse is nil unless CallBeforeEarlyResponse has set it.
	prepareEarlyResponse func()
	// pending is the start of a body of unknown length.
	pending                            []byte
	isHeaderSent, isChunked, isClosing bool
	// isFirstByteAhead means that SendFirstByte has sent the first byte of the next output.
	isFirstByteAhead bool
	err              error
}

// Summary describes a request and its response so far.
type Summary struct {
	// Status is zero if the handler has set none.
	Status int
	// ReceivedSize and SentSize count the bytes of the bodies.
	ReceivedSize, SentSize int64
}

// Summarize takes the writer that a Server has passed to its handler.
func Summarize(writer http.ResponseWriter) Summary {
	r := writer.(*response)
	return Summary{Status: r.status, ReceivedSize: r.body.readSize, SentSize: r.writtenSize}
}

// SkipBody keeps the server from receiving and discarding a large request body after the response. A client that
// does not wait for "100 Continue" can then send only what the socket buffers hold.
func SkipBody(writer http.ResponseWriter) { writer.(*response).skipsBody = true }

// SendFirstByte sends the byte with which every status line begins, so that the peer has new data to acknowledge.
// The handler can still choose any response, which must not have begun.
func SendFirstByte(writer http.ResponseWriter) {
	if r := writer.(*response); !r.isFirstByteAhead {
		r.sendBytes([]byte("H"))
		r.isFirstByteAhead = true
	}
}

// Field is a header field whose name is sent as it is.
type Field struct{ Name, Value string }

// WriteHeader is writer.WriteHeader for a final status, with fields that writer.Header does not
// have. A Server's writer takes them without the cost of a map, and does not retain them.
func WriteHeader(writer http.ResponseWriter, status int, fields []Field) {
	r, isOwn := writer.(*response)
	if !isOwn {
		for _, field := range fields {
			writer.Header()[field.Name] = []string{field.Value}
		}
		writer.WriteHeader(status)
	} else if r.status == 0 {
		r.beginHeader(status, fields)
	}
}

func (r *response) begin(request *http.Request) {
	clear(r.header)
	r.skipsBody = false
	r.exchangeState = exchangeState{request: request, body: newRequestBody(request, r), isClosing: request.Close}
	if request.Body != http.NoBody {
		request.Body = &r.body
	}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	switch {
	case r.status != 0:
	case status == http.StatusContinue:
		r.body.needsContinue = false
		r.sendBytes([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	default:
		r.beginHeader(status, nil)
	}
}

// beginHeader encodes the status line and the handler's fields, with room for a body that is copied.
func (r *response) beginHeader(status int, fields []Field) {
	r.status, r.declaredSize = status, r.parseContentLength(fields)
	capacity := minOutputSize
	if r.hasBody() && r.declaredSize <= maxBufferedSize {
		capacity = max(capacity, typicalHeaderSize+int(r.declaredSize))
	}
	r.output = buffer.Get(capacity)
	output := strconv.AppendInt(append(r.output.Bytes[:0], "HTTP/1.1 "...), int64(status), 10)
	output = append(append(append(output, ' '), http.StatusText(status)...), "\r\n"...)
	for name, values := range r.header {
		for _, value := range values {
			output = appendField(output, name, value)
		}
	}
	for _, field := range fields {
		output = appendField(output, field.Name, field.Value)
	}
	r.output.Bytes = output
}

// parseContentLength returns -1 if the handler has set no length.
func (r *response) parseContentLength(fields []Field) int64 {
	var text string
	if values := r.header["Content-Length"]; len(values) == 1 {
		text = values[0]
	}
	for _, field := range fields {
		if field.Name == "Content-Length" {
			text = field.Value
		}
	}
	if text == "" {
		return -1
	}
	size, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return -1
	}
	return size
}

func (r *response) hasBody() bool {
	return r.request.Method != http.MethodHead && r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	if !r.hasBody() || len(data) == 0 {
		return len(data), r.err
	}
	if r.declaredSize >= 0 && r.writtenSize+int64(len(data)) > r.declaredSize {
		return 0, http.ErrContentLength
	}
	r.writtenSize += int64(len(data))
	if r.declaredSize < 0 && !r.isHeaderSent && r.writtenSize <= maxBufferedSize {
		r.pending = append(r.pending, data...)
		return len(data), nil
	}
	if !r.isHeaderSent && r.declaredSize < 0 {
		r.Flush()
	}
	r.sendBody(data)
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// Flush implements http.Flusher.
func (r *response) Flush() {
	r.WriteHeader(http.StatusOK)
	if !r.isHeaderSent {
		r.sendBody(r.pending)
	}
}

// finish completes the response and reports whether the connection can take another request.
func (r *response) finish() bool {
	r.WriteHeader(http.StatusOK)
	if !r.isHeaderSent && r.declaredSize < 0 && r.hasBody() {
		r.declaredSize = r.writtenSize
		r.output.Bytes = appendField(r.output.Bytes, "Content-Length", strconv.Itoa(len(r.pending)))
	}
	r.Flush()
	if r.isChunked {
		r.sendBytes([]byte("0\r\n\r\n"))
	}
	isReusable := r.err == nil && !r.isClosing && (!r.hasBody() || r.writtenSize >= r.declaredSize)
	r.exchangeState = exchangeState{}
	return isReusable
}

// sendBody sends data, after the header if that has not been sent.
func (r *response) sendBody(data []byte) {
	if r.prepareEarlyResponse != nil && !r.isHeaderSent && r.body.getUnreadSize() != 0 {
		r.prepareEarlyResponse()
	}
	copiedSize := len(data)
	if copiedSize > maxBufferedSize {
		copiedSize = 0
	}
	pooled := r.output
	if r.isHeaderSent {
		pooled = buffer.Get(typicalHeaderSize + copiedSize)
		pooled.Bytes = pooled.Bytes[:0]
	} else {
		r.output, pooled.Bytes = nil, r.finishHeader(pooled.Bytes)
	}
	defer pooled.Release()
	output := pooled.Bytes
	hasChunk := r.isChunked && len(data) > 0
	if hasChunk {
		output = append(strconv.AppendInt(output, int64(len(data)), 16), "\r\n"...)
	}
	if copiedSize < len(data) {
		r.sendBytes(output)
		r.sendBytes(data)
		output = output[:0]
	}
	output = append(output, data[:copiedSize]...)
	if hasChunk {
		output = append(output, "\r\n"...)
	}
	r.sendBytes(output)
}

func (r *response) sendBytes(data []byte) {
	if r.isFirstByteAhead {
		data, r.isFirstByteAhead = data[1:], false
	}
	if r.err == nil && len(data) > 0 {
		_, r.err = r.connection.output.Write(data)
	}
}

// finishHeader decides how the body is framed and whether the connection stays open.
func (r *response) finishHeader(output []byte) []byte {
	r.isHeaderSent = true
	isUnframed := r.declaredSize < 0 && r.hasBody()
	r.isChunked = isUnframed && r.request.ProtoMinor > 0
	_, asksToClose := r.header["Connection"]
	isDelimitedByClose := isUnframed && !r.isChunked
	unreadSize := r.body.getUnreadSize()
	r.isClosing = r.isClosing || asksToClose || isDelimitedByClose || unreadSize < 0 || unreadSize > maxDiscardSize

	switch {
	case r.isClosing && !asksToClose:
		output = append(output, "Connection: close\r\n"...)
	case !r.isClosing && r.request.ProtoMinor == 0:
		output = append(output, "Connection: keep-alive\r\n"...)
	}
	if r.isChunked {
		output = append(output, "Transfer-Encoding: chunked\r\n"...)
	}
	if now := time.Now(); now.Unix() != r.dateSeconds {
		r.dateSeconds, r.date = now.Unix(), now.UTC().AppendFormat(r.date[:0], http.TimeFormat)
	}
	return append(append(append(output, "Date: "...), r.date...), "\r\n\r\n"...)
}

// appendField replaces line breaks, so that a client's text cannot add a field. It drops a field
// whose name would end early.
func appendField(output []byte, name, value string) []byte {
	if strings.IndexByte(name, ':') >= 0 {
		return output
	}
	start := len(output)
	output = append(append(append(output, name...), ": "...), value...)
	for _, lineBreak := range [...]byte{'\r', '\n'} {
		for rest := output[start:]; ; {
			index := bytes.IndexByte(rest, lineBreak)
			if index < 0 {
				break
			}
			rest[index], rest = ' ', rest[index+1:]
		}
	}
	return append(output, "\r\n"...)
}
