package history

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	unsignedPayload = "UNSIGNED-PAYLOAD"
	dialTimeout     = time.Second
)

var errNotSent = errors.New("the request was not sent")

type request struct {
	method, path string
	header       http.Header
	body         []byte
}

type response struct {
	status int
	header http.Header
	body   []byte
}

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// client sends one request at a time and never retries. It does not use http.Transport, which
// resends some requests and closes a connection in the background: I6 needs the time of the close.
type client struct {
	config      *Config
	signer      *v4.Signer
	connections map[int]*connection
	// isProxy makes the timeout start when the request is sent, and leaves the connection open after it.
	isProxy bool
	// abandonedConnections waits for the connections that were left open.
	abandonedConnections sync.WaitGroup
}

func newClient(config *Config) *client {
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	return &client{config: config, signer: signer, connections: map[int]*connection{}}
}

func (c *client) closeConnections() {
	for endpoint := range c.connections {
		c.closeConnection(endpoint)
	}
	c.abandonedConnections.Wait()
}

// abandonConnection closes the connection only when the store has answered or requestTimeout has passed.
func (c *client) abandonConnection(endpoint int) {
	abandoned := c.connections[endpoint]
	delete(c.connections, endpoint)
	c.abandonedConnections.Go(func() {
		defer abandoned.Close()
		if abandoned.SetDeadline(time.Now().Add(requestTimeout)) == nil {
			_, _ = abandoned.reader.Peek(1) // Nobody receives the answer.
		}
	})
}

func (c *client) closeConnection(endpoint int) {
	c.connections[endpoint].Close()
	delete(c.connections, endpoint)
}

// sendRequest returns a response with an error if the body ended early.
func (c *client) sendRequest(endpoint int, message request, timeout time.Duration) (*response, error) {
	address := c.config.Addresses[endpoint]
	signed, err := c.signRequest(address, message)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	if c.connections[endpoint] == nil {
		socket, err := net.DialTimeout("tcp", address, dialTimeout)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
		c.connections[endpoint] = &connection{socket, bufio.NewReader(socket)}
	}
	answer, err := c.connections[endpoint].exchangeMessages(signed, timeout, c.isProxy)
	if c.isProxy && errors.Is(err, os.ErrDeadlineExceeded) {
		c.abandonConnection(endpoint)
	} else if err != nil || answer.header.Get("Connection") == "close" {
		c.closeConnection(endpoint)
	}
	return answer, err
}

func (c *client) signRequest(address string, message request) (*http.Request, error) {
	signed, err := http.NewRequest(message.method, "http://"+address+message.path, bytes.NewReader(message.body))
	if err != nil {
		return nil, err
	}
	if message.header != nil {
		signed.Header = message.header
	}
	signed.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	credentials := aws.Credentials{AccessKeyID: c.config.AccessKeyID, SecretAccessKey: c.config.SecretAccessKey}
	return signed, c.signer.SignHTTP(context.Background(), credentials,
		signed, unsignedPayload, "s3", "us-east-1", time.Now())
}

func (c *connection) exchangeMessages(signed *http.Request, timeout time.Duration, isProxy bool) (*response, error) {
	if err := errors.Join(c.SetDeadline(time.Now().Add(timeout)), signed.Write(c.Conn)); err != nil {
		// The text drops os.ErrDeadlineExceeded, because a proxy closes an incomplete request too.
		return nil, errors.New(err.Error())
	}
	if isProxy {
		if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
			return nil, err
		}
	}
	received, err := http.ReadResponse(c.reader, signed)
	if err != nil {
		return nil, err
	}
	defer received.Body.Close()
	if received.Close {
		received.Header.Set("Connection", "close")
	}
	body := bytes.NewBuffer(make([]byte, 0, max(received.ContentLength, 0)+bytes.MinRead))
	_, err = io.Copy(body, received.Body)
	return &response{received.StatusCode, received.Header, body.Bytes()}, err
}
