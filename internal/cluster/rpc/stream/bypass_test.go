package stream

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
)

func newTLSConfig(t testing.TB) *tls.Config {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"test"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	trusted := x509.NewCertPool()
	trusted.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
		RootCAs:      trusted, ServerName: "test", SessionTicketsDisabled: true,
	}
}

// fragmentingConnection returns at most 1 + sizes[i]^2 bytes from its i-th read, and cycles through sizes.
// It reads from input once that is set.
type fragmentingConnection struct {
	net.Conn
	input     *bytes.Buffer
	sizes     []byte
	readCount int
}

func (c *fragmentingConnection) Read(destination []byte) (int, error) {
	if c.input == nil {
		return c.Conn.Read(destination)
	}
	size := int(c.sizes[c.readCount%len(c.sizes)])
	c.readCount++
	return c.input.Read(destination[:min(len(destination), 1+size*size)])
}

// recordingConnection writes to output once that is set.
type recordingConnection struct {
	net.Conn
	output *bytes.Buffer
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	if c.output == nil {
		return c.Conn.Write(data)
	}
	return c.output.Write(data)
}

// The record scanner must find the same boundaries as crypto/tls, wherever the reads end and whatever the
// payloads between the records hold. Each byte of frames gives the size and the encoding of one payload.
func FuzzPayloadsBetweenTLSRecords(f *testing.F) {
	f.Add([]byte{0, 1, 2, 255, 254, 253, 4, 5, 129}, []byte{0}, []byte("\x17\x03\x03\x00\x01"))
	f.Add([]byte{130, 131, 132, 3, 1}, []byte{2, 255, 0, 1}, []byte{0})
	config := newTLSConfig(f)
	f.Fuzz(func(t *testing.T, frames, readSizes, pattern []byte) {
		if len(frames) > 16 || len(readSizes) == 0 || len(pattern) == 0 {
			t.Skip()
		}
		senderEnd, receiverEnd := net.Pipe()
		recorder := &recordingConnection{Conn: senderEnd}
		fragmenter := &fragmentingConnection{Conn: receiverEnd, sizes: readSizes}
		sender, receiver := New(Config{}), New(Config{})
		var handshake sync.WaitGroup
		handshake.Go(func() {
			_, err := sender.Handshake(recorder, tls.Client, config)
			assert.NoError(t, err)
		})
		_, err := receiver.Handshake(fragmenter, tls.Server, config)
		require.NoError(t, err)
		handshake.Wait()

		recorder.output = new(bytes.Buffer)
		fragmenter.input = recorder.output
		var contents [][]byte
		var batch []OutgoingFrame
		for _, code := range frames {
			size := 1 + int(code)*int(code)
			content := bytes.Repeat(pattern, size/len(pattern)+1)[:size]
			payload := Payload{Buffer: buffer.Wrap(content), BypassesTLS: code%3 == 1}
			frame, err := EncodeFrame(KindResponse, "", nil, payload)
			require.NoError(t, err)
			if code%3 == 2 {
				frame.BypassTLS(GeneratePayloadTag(content))
			}
			contents, batch = append(contents, content), append(batch, frame)
		}
		require.NoError(t, sender.sendBatch(batch, recordSize))
		for _, content := range contents {
			frame, err := receiver.ReadFrame()
			require.NoError(t, err)
			require.Equal(t, content, frame.Payload.Bytes)
		}
		require.Zero(t, fragmenter.input.Len())
	})
}
