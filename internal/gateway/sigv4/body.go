package sigv4

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"photostore/internal/cluster/model"
)

// The values of x-amz-content-sha256 that announce an aws-chunked body.
const (
	streamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	streamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	streamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// Body is the decoded payload of a request.
//
// Read returns io.EOF only after the length, the payload hash, every chunk signature and the
// trailer's form have been verified. Bytes are returned before they are verified, so the caller
// must commit nothing before io.EOF.
type Body struct {
	// Size is the declared length of the payload in bytes, or -1 if it is unknown.
	Size int64
	// TrailerName is the lower-case name of the announced trailer, or empty.
	TrailerName string

	source         io.Reader
	chunks         *chunkReader
	hash           hash.Hash
	expectedDigest []byte
	readSize       int64
	err            error
}

// NewBody returns the payload of request without reading from it. signature is nil for an
// anonymous request, and verified otherwise.
func NewBody(request *http.Request, signature *Signature) (*Body, error) {
	body := &Body{Size: request.ContentLength, source: request.Body}
	payloadHash := request.Header.Get(contentSHA256Header)
	if signature != nil && signature.IsPresigned && signature.query.hasParameter(contentSHA256Header) {
		payloadHash = signature.query.GetValue(contentSHA256Header)
	}
	body.TrailerName = strings.ToLower(request.Header.Get("X-Amz-Trailer"))
	if body.TrailerName != "" && payloadHash != streamingSignedTrailer && payloadHash != streamingUnsignedTrailer {
		return nil, model.Errorf(model.CodeInvalidRequest,
			"x-amz-trailer requires x-amz-content-sha256 to be %s or %s.", streamingUnsignedTrailer,
			streamingSignedTrailer)
	}

	if !strings.HasPrefix(payloadHash, "STREAMING-") && announcesChunks(request) {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"An aws-chunked body requires a STREAMING value in x-amz-content-sha256.")
	}

	switch payloadHash {
	case "", unsignedPayload:
		return body, nil
	case streamingSigned, streamingSignedTrailer:
		if signature == nil || signature.key == nil {
			return nil, model.Errorf(model.CodeInvalidRequest,
				"Signed chunks require a request that is signed with %s.", algorithmV4)
		}
		body.chunks = newChunkReader(request.Body, signature, body.TrailerName)
	case streamingUnsignedTrailer:
		body.chunks = newChunkReader(request.Body, nil, body.TrailerName)
	default:
		digest, err := hex.DecodeString(payloadHash)
		if err != nil || len(digest) != sha256.Size {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"x-amz-content-sha256 must be a hexadecimal SHA-256 digest, %s or a supported STREAMING value.",
				unsignedPayload)
		}
		body.hash, body.expectedDigest = sha256.New(), digest
		return body, nil
	}

	body.source, body.Size = body.chunks, -1
	if text := request.Header.Get("X-Amz-Decoded-Content-Length"); text != "" {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"x-amz-decoded-content-length must be a number of bytes.")
		}
		body.Size = int64(size)
	}
	return body, nil
}

// announcesChunks reports whether the headers describe a body that contains chunk framing.
func announcesChunks(request *http.Request) bool {
	decodedLength := request.Header["X-Amz-Decoded-Content-Length"]
	if decodedLength != nil && decodedLength[0] != strconv.FormatInt(request.ContentLength, 10) {
		return true
	}
	return request.ContentLength != 0 &&
		slices.ContainsFunc(request.Header["Content-Encoding"], func(encodings string) bool {
			return slices.ContainsFunc(strings.Split(encodings, ","), IsChunkedEncoding)
		})
}

// IsChunkedEncoding reports whether one element of a Content-Encoding list is aws-chunked.
func IsChunkedEncoding(encoding string) bool {
	return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
}

// GetTrailer returns the value of the trailer TrailerName, after Read has returned io.EOF.
func (b *Body) GetTrailer() string {
	if b.chunks == nil {
		return ""
	}
	return b.chunks.trailerValue
}

func (b *Body) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.source.Read(buffer)
	b.readSize += int64(count)
	if b.hash != nil {
		b.hash.Write(buffer[:count])
	}
	switch {
	case b.Size >= 0 && b.readSize > b.Size:
		count, b.err = 0, model.Errorf(model.CodeIncompleteBody,
			"The body is longer than the declared %d bytes.", b.Size)
	case err == io.EOF:
		b.err = b.verifyEnd()
	case err != nil:
		b.err = classifyReadError(err)
	}
	return count, b.err
}

// verifyEnd returns io.EOF if the complete payload is valid.
func (b *Body) verifyEnd() error {
	if b.readSize < b.Size {
		return model.Errorf(model.CodeIncompleteBody, "The body has %d of the declared %d bytes.", b.readSize, b.Size)
	}
	if b.hash != nil && !bytes.Equal(b.hash.Sum(nil), b.expectedDigest) {
		return model.Errorf(CodeContentSHA256Mismatch,
			"The SHA-256 digest of the body differs from x-amz-content-sha256.")
	}
	return io.EOF
}

func classifyReadError(err error) error {
	switch {
	case model.CodeOf(err) != model.CodeInternal:
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return model.Errorf(CodeRequestTimeout, "The body did not arrive within the timeout.")
	}
	return model.Errorf(model.CodeIncompleteBody, "The body ended before its declared length.")
}
