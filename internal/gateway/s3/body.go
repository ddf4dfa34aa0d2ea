package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
	"photostore/internal/gateway/sigv4"
)

const (
	// maxPayloadSize bounds one PUT, part or copy, as in S3.
	maxPayloadSize = 5 << 30
	// maxSettingsSize bounds the XML of an ACL, a tag set, or a bucket's location or versioning.
	maxSettingsSize = 64 << 10
	// maxListDocumentSize bounds the XML that lists 1,000 keys to delete or 10,000 parts to complete.
	maxListDocumentSize = 4 << 20
	// maxDocumentMemory bounds the documents of all requests in progress, as text and decoded (invariant I9).
	maxDocumentMemory = 64 << 20
	documentTimeout   = time.Minute
)

// expectedDigests are the digests that a client sent for a payload.
type expectedDigests struct {
	md5      []byte
	checksum model.Checksum
	// trailer, unless nil, supplies the value of checksum at the end of the payload.
	trailer *sigv4.Body
}

func (e *expectedDigests) verifyDigests(actual objects.PayloadHashes) (err error) {
	if e.md5 != nil && !bytes.Equal(e.md5, actual.MD5[:]) {
		return model.Errorf(apierror.BadDigest, "the MD5 digest of the body differs from Content-MD5")
	}
	if e.trailer != nil {
		e.checksum.Value, err = decodeChecksum(e.checksum.Algorithm, e.trailer.GetTrailer())
		if err != nil {
			return err
		}
	}
	if e.checksum.Value != nil && !bytes.Equal(e.checksum.Value, actual.Checksum.Value) {
		return newChecksumMismatchError(e.checksum.Algorithm)
	}
	return nil
}

// buildPayload returns a payload that is verified against the digests. size is -1 if it is unknown.
func (e *expectedDigests) buildPayload(reader io.Reader, size, maxSize int64) objects.Payload {
	return objects.Payload{
		Reader: reader, Size: size, MaxSize: maxSize, ChecksumAlgorithm: e.checksum.Algorithm, Verify: e.verifyDigests,
	}
}

// selectAlgorithm fails if the request has already named another checksum algorithm.
func (e *expectedDigests) selectAlgorithm(algorithm model.ChecksumAlgorithm) error {
	if e.checksum.Algorithm != model.ChecksumNone && e.checksum.Algorithm != algorithm {
		return newAlgorithmConflictError(e.checksum.Algorithm, algorithm)
	}
	e.checksum.Algorithm = algorithm
	return nil
}

// parseExpectedDigests reads Content-MD5 and the checksum headers.
func parseExpectedDigests(header http.Header) (expected expectedDigests, err error) {
	if values, isPresent := header["Content-Md5"]; isPresent {
		expected.md5, err = base64.StdEncoding.DecodeString(values[0])
		if err != nil || len(expected.md5) != md5.Size {
			return expected, model.Errorf(apierror.InvalidDigest,
				"Content-MD5 must be %d bytes in base64, not %.64q", md5.Size, values[0])
		}
	}
	algorithm, text, err := findChecksumHeader(header)
	expected.checksum.Algorithm = algorithm
	if err == nil && text != "" {
		expected.checksum.Value, err = decodeChecksum(algorithm, text)
	}
	return expected, err
}

// openPayload prepares to read and verify the request's body. It reads nothing, so a client that
// sent "Expect: 100-continue" has not been told to send the body yet.
func (r *request) openPayload(maxSize int64) (objects.Payload, error) {
	body, err := sigv4.NewBody(r.Request, r.signature)
	if err != nil {
		return objects.Payload{}, err
	}
	expected, err := parseExpectedDigests(r.Header)
	if err != nil {
		return objects.Payload{}, err
	}
	if body.TrailerName != "" {
		if expected.checksum.Value != nil {
			return objects.Payload{}, model.Errorf(model.CodeInvalidRequest,
				"the request has both a checksum header and a checksum trailer")
		}
		expected.trailer = body
		algorithm, err := parseChecksumAlgorithm(strings.TrimPrefix(body.TrailerName, "x-amz-checksum-"))
		if err = cmp.Or(err, expected.selectAlgorithm(algorithm)); err != nil {
			return objects.Payload{}, err
		}
	}
	if body.Size > maxSize {
		return objects.Payload{}, model.Errorf(model.CodeEntityTooLarge,
			"the body has %d bytes, and the limit is %d", body.Size, maxSize)
	}
	return expected.buildPayload(body, body.Size, maxSize), nil
}

// openObjectPayload is openPayload for an object or a part. A request that declares no body at all
// is a mistake, and must not replace an object by an empty one.
func (r *request) openObjectPayload() (objects.Payload, error) {
	if r.ContentLength == 0 && r.Header["Content-Length"] == nil {
		return objects.Payload{}, model.Errorf(apierror.MissingContentLength,
			"an upload needs Content-Length or Transfer-Encoding")
	}
	return r.openPayload(maxPayloadSize)
}

// readDocument returns the verified body of a request that carries settings and not object bytes.
func (h *Handler) readDocument(r *request, maxSize int64) ([]byte, error) {
	data, err := h.receiveDocument(r, maxSize)
	if err != nil {
		return nil, err
	}
	return data, r.reserveParsedMemory(data)
}

func (r *request) reserveParsedMemory(document []byte) error {
	return r.document.Charge(xmldoc.EstimateMemory(document))
}

// receiveDocument is readDocument without reserveParsedMemory.
func (h *Handler) receiveDocument(r *request, maxSize int64) ([]byte, error) {
	payload, err := r.openPayload(maxSize)
	if model.CodeOf(err) == model.CodeEntityTooLarge {
		return nil, newDocumentSizeError(maxSize)
	} else if err != nil {
		return nil, err
	}
	reader := documentReader{source: payload.Reader, deadline: time.Now().Add(documentTimeout)}
	r.document, err = h.documents.ReadBodyFor(r.getAccessKeyID(), io.LimitReader(reader, maxSize+1))
	if err != nil {
		return nil, err
	}
	data := r.document.JoinChunks()
	if int64(len(data)) > maxSize {
		return nil, newDocumentSizeError(maxSize)
	}
	return data, payload.Verify(objects.PayloadHashes{
		MD5: md5.Sum(data), Checksum: computeChecksum(payload.ChecksumAlgorithm, data),
	})
}

// documentReader keeps a slow client from holding its share of maxDocumentMemory.
type documentReader struct {
	source   io.Reader
	deadline time.Time
}

func (d documentReader) Read(buffer []byte) (int, error) {
	count, err := d.source.Read(buffer)
	if time.Now().After(d.deadline) {
		return 0, model.Errorf(sigv4.CodeRequestTimeout,
			"the request document did not arrive within %s", documentTimeout)
	}
	return count, err
}

func newDocumentSizeError(maxSize int64) error {
	return model.Errorf(apierror.MaxMessageLengthExceeded,
		"the request document exceeds the limit of %d bytes", maxSize)
}

func (h *Handler) readXML(r *request, maxSize int64, document any) error {
	data, err := h.readDocument(r, maxSize)
	if err != nil {
		return err
	}
	return xmldoc.Parse(data, document)
}
