package bench

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Target describes the store under test and how to reach it.
type Target struct {
	// Endpoints are URLs. Requests go to them in turn, with the bucket in the path.
	Endpoints []string
	// PrefersIdleEndpoints sends each request to the endpoint with the fewest in flight instead, as
	// the load balancers in deploy/ do. It is off by default, because it hides a slow server; turn it
	// on to measure what clients see behind such a balancer. See journal/fleet.md.
	PrefersIdleEndpoints bool
	Bucket               string
	Region               string
	AccessKeyID          string
	SecretAccessKey      string
	// RootCAs verifies HTTPS servers. Nil means the system's roots.
	RootCAs *x509.CertPool
	// SignPayload sends each upload's SHA-256 in place of UNSIGNED-PAYLOAD.
	SignPayload bool
	// IsChunked sends uploads with Transfer-Encoding: chunked in place of a length.
	IsChunked bool
	// ExpectsContinue sends the body of an upload with a length only after "100 Continue", as boto3 does.
	ExpectsContinue bool
	// Connections limits the requests in flight.
	Connections int
	// Timeout limits one attempt.
	Timeout time.Duration
	// Retries is how often a request is repeated after a transport error or a status of 500 or
	// above. Each retry goes to the next endpoint, and counts toward the request's latency.
	Retries int
}

const (
	// The transfer buffer holds a request head and the largest object, up to maxTransferSize.
	maxRequestHeadSize = 4 << 10
	maxTransferSize    = 256 << 10
	// maxDocumentSize limits a listing or an error document.
	maxDocumentSize = 4 << 20
	retryDelay      = 20 * time.Millisecond
)

// errWrongAnswer marks an answer that contradicts an acknowledged write.
var errWrongAnswer = errors.New("wrong answer")

// statusError is a response whose status is not a success.
type statusError struct {
	status   int
	document string
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %.400q", e.status, e.document) }

func hasStatus(err error, status int) bool {
	failure, ok := errors.AsType[*statusError](err)
	return ok && failure.status == status
}

// request is one S3 call. It addresses the bucket if object is the zero value.
type request struct {
	method string
	object object
	query  string
	// A GET of an object expects length bytes from offset.
	offset, length int64
	hasRange       bool
	// checkDocument verifies the body of a successful response to a bucket request.
	checkDocument func([]byte) error
}

// requestBuffers is the scratch memory of one request in flight.
type requestBuffers struct {
	signer   signer
	path     []byte
	buffer   []byte
	document []byte
}

// client is a minimal S3 client that verifies what it reads.
type client struct {
	target       *Target
	endpoints    []*endpoint
	payloads     payloadSource
	requestCount atomic.Uint64
	bufferPool   sync.Pool
	// sdk, unless nil, replaces Target.Retries.
	sdk *sdkClient
}

func newClient(target *Target, largestObjectSize int64) (*client, error) {
	if len(target.Endpoints) == 0 || target.Connections < 1 || target.Timeout <= 0 {
		return nil, fmt.Errorf("the number of endpoints (%d), connections (%d) and timeout (%v) must be positive",
			len(target.Endpoints), target.Connections, target.Timeout)
	}
	if !regexp.MustCompile(`^[a-z0-9.-]{3,63}$`).MatchString(target.Bucket) {
		return nil, fmt.Errorf("bucket %q must be 3 to 63 lowercase letters, digits, dots and hyphens", target.Bucket)
	}
	c := &client{target: target, payloads: newPayloadSource()}
	c.bufferPool.New = func() any {
		return &requestBuffers{
			signer: signer{target: target},
			buffer: make([]byte, maxRequestHeadSize+min(largestObjectSize, maxTransferSize)),
		}
	}
	for _, text := range target.Endpoints {
		server, err := newEndpoint(text, target)
		if err != nil {
			return nil, err
		}
		c.endpoints = append(c.endpoints, server)
	}
	return c, nil
}

func (c *client) closeConnections() {
	for _, server := range c.endpoints {
		server.closeConnections()
	}
}

// sendRequest performs the request, with retries.
func (c *client) sendRequest(call *request) error {
	buffers := c.bufferPool.Get().(*requestBuffers)
	defer c.bufferPool.Put(buffers)
	sequence := c.requestCount.Add(1)
	if c.target.PrefersIdleEndpoints {
		sequence = c.findIdlestEndpoint(sequence)
	}
	if c.sdk != nil {
		return c.sdk.sendRequest(call, buffers, sequence)
	}
	for retry := 0; ; retry++ {
		err := c.sendToEndpoint(c.endpoints[(sequence+uint64(retry))%uint64(len(c.endpoints))], call, buffers)
		if err == nil || retry >= c.target.Retries || !isRetryable(err) {
			return err
		}
		time.Sleep(time.Duration(retry) * retryDelay)
	}
}

// findIdlestEndpoint returns the index of the first endpoint from sequence on that has the fewest
// requests in flight.
func (c *client) findIdlestEndpoint(sequence uint64) (idlest uint64) {
	fewestRequests := int32(math.MaxInt32)
	for offset := range uint64(len(c.endpoints)) {
		index := (sequence + offset) % uint64(len(c.endpoints))
		if requestCount := c.endpoints[index].activeCount.Load(); requestCount < fewestRequests {
			idlest, fewestRequests = index, requestCount
		}
	}
	return idlest
}

// sendToEndpoint makes one attempt. Like every HTTP client, it repeats the request on a new
// connection if a reused one turns out to be closed.
func (c *client) sendToEndpoint(server *endpoint, call *request, buffers *requestBuffers) error {
	server.activeCount.Add(1)
	defer server.activeCount.Add(-1)
	now := time.Now()
	deadline := now.Add(c.target.Timeout)
	buffers.signer.setTime(now)
	for socket := server.takeConnection(); ; socket = nil {
		isReused := socket != nil
		if !isReused {
			var err error
			socket, err = server.dialConnection(deadline)
			if err != nil {
				return err
			}
		}
		writeErr := socket.SetDeadline(deadline)
		if writeErr == nil {
			writeErr = c.writeRequest(socket, server.host, call, buffers)
		}
		// A server that refuses an upload may answer and close before it has read the body.
		head, err := readResponseHead(socket.reader)
		if err != nil {
			socket.Close()
			if isReused && head.status == 0 && !errors.Is(err, os.ErrDeadlineExceeded) {
				continue
			}
			return errors.Join(writeErr, err)
		}
		isReusable, err := c.readResponse(socket, head, call, buffers)
		if isReusable && writeErr == nil {
			server.releaseConnection(socket)
		} else {
			socket.Close()
		}
		return err
	}
}

func (c *client) writeRequest(socket *connection, host string, call *request, buffers *requestBuffers) error {
	buffers.path = appendStrings(buffers.path[:0], "/", c.target.Bucket)
	if call.object.set != nil {
		buffers.path = call.object.appendKey(append(buffers.path, '/'))
	}
	isUpload := call.method == http.MethodPut
	payloadHash := unsignedPayload
	if isUpload && c.target.SignPayload {
		digest := sha256.New()
		_ = c.payloads.writeObject(digest, buffers.buffer[:0], call.object) // A hash never fails.
		payloadHash = hex.EncodeToString(digest.Sum(nil))
	}
	head := buffers.signer.appendHead(buffers.buffer[:0], call.method, host, buffers.path, call.query, payloadHash)
	if isUpload && c.target.IsChunked {
		return c.writeChunkedObject(socket, head, call.object)
	}
	if isUpload {
		head = strconv.AppendInt(append(head, "Content-Type: image/jpeg\r\nContent-Length: "...), call.object.size, 10)
		if c.target.ExpectsContinue {
			return c.writeObjectAfterContinue(socket, head, call.object)
		}
		return c.payloads.writeObject(socket, append(head, "\r\n\r\n"...), call.object)
	}
	if call.hasRange {
		head = fmt.Appendf(head, "Range: bytes=%d-%d\r\n", call.offset, call.offset+call.length-1)
	}
	_, err := socket.Write(append(head, "\r\n"...))
	return err
}

// writeObjectAfterContinue completes head. It leaves any other response than "100 Continue" unread.
func (c *client) writeObjectAfterContinue(socket *connection, head []byte, uploaded object) error {
	const continuePrefix = "HTTP/1.1 100"
	if _, err := socket.Write(append(head, "\r\nExpect: 100-continue\r\n\r\n"...)); err != nil {
		return err
	}
	if prefix, err := socket.reader.Peek(len(continuePrefix)); string(prefix) != continuePrefix {
		return err
	}
	if _, err := http.ReadResponse(socket.reader, nil); err != nil { //nolint:bodyclose // Status 100 has no body.
		return err
	}
	return c.payloads.writeObject(socket, head[:0], uploaded)
}

// writeChunkedObject completes head and sends the object as one chunk.
func (c *client) writeChunkedObject(socket *connection, head []byte, uploaded object) error {
	head = fmt.Appendf(head, "Content-Type: image/jpeg\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", uploaded.size)
	err := c.payloads.writeObject(socket, head, uploaded)
	if err != nil {
		return err
	}
	ending := "\r\n"
	if uploaded.size > 0 {
		ending += "0\r\n\r\n"
	}
	_, err = io.WriteString(socket, ending)
	return err
}

// readResponse reads the body and judges the answer.
func (c *client) readResponse(
	socket *connection, head responseHead, call *request, buffers *requestBuffers,
) (isReusable bool, err error) {
	isSuccess := head.status < http.StatusMultipleChoices
	isDownload := isSuccess && call.method == http.MethodGet && call.object.set != nil
	received, isEqual := int64(0), true
	buffers.document = buffers.document[:0]
	if call.method != http.MethodHead && head.status != http.StatusNoContent {
		err = readResponseBody(socket.reader, &head, buffers.buffer, func(data []byte) {
			if isDownload {
				isEqual = isEqual && c.payloads.matchesBytes(data, call.object.id, call.offset+received)
				received += int64(len(data))
			} else if len(buffers.document) < maxDocumentSize {
				buffers.document = append(buffers.document, data...)
			}
		})
	}
	isReusable = err == nil && !head.closes
	switch {
	case !isEqual:
		err = fmt.Errorf("%w: the bytes differ from those written", errWrongAnswer)
	case err != nil:
	case !isSuccess:
		err = &statusError{head.status, string(buffers.document)}
	case isDownload && received != call.length:
		err = fmt.Errorf("%w: received %d bytes, expected %d", errWrongAnswer, received, call.length)
	case call.method == http.MethodHead && call.object.set != nil && head.contentLength != call.object.size:
		err = fmt.Errorf("%w: Content-Length is %d, expected %d", errWrongAnswer, head.contentLength, call.object.size)
	case call.checkDocument != nil:
		err = call.checkDocument(buffers.document)
	}
	return isReusable, err
}
