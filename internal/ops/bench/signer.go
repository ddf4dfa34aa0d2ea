package bench

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"time"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

// signer writes request heads with Signature Version 4. It derives the signing key once a day
// and otherwise allocates only a timestamp each second. It shares no code with the server, so that it also checks it.
type signer struct {
	target *Target

	unixSecond int64
	timestamp  string
	scope      string
	mac        hash.Hash
	buffers    []byte
}

func (s *signer) setTime(now time.Time) {
	if now.Unix() == s.unixSecond {
		return
	}
	s.unixSecond, s.timestamp = now.Unix(), now.UTC().Format("20060102T150405Z")
	date := s.timestamp[:8]
	if strings.HasPrefix(s.scope, date) {
		return
	}
	s.scope = date + "/" + s.target.Region + "/s3/aws4_request"
	s.mac = hmac.New(sha256.New, []byte("AWS4"+s.target.SecretAccessKey))
	for _, part := range []string{date, s.target.Region, "s3", "aws4_request"} {
		s.mac.Write([]byte(part))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
}

// appendHead appends the request line and the signed headers, without the blank line that ends
// the head. path and query must be in canonical form.
func (s *signer) appendHead(buffer []byte, method, host string, path []byte, query, payloadHash string) []byte {
	const signedHeaders = "host;x-amz-content-sha256;x-amz-date"
	s.buffers = append(appendStrings(s.buffers[:0], method, "\n"), path...)
	s.buffers = appendStrings(s.buffers, "\n", query, "\nhost:", host, "\nx-amz-content-sha256:", payloadHash,
		"\nx-amz-date:", s.timestamp, "\n\n"+signedHeaders+"\n", payloadHash)
	requestHash := sha256.Sum256(s.buffers)
	s.buffers = appendStrings(s.buffers[:0], "AWS4-HMAC-SHA256\n", s.timestamp, "\n", s.scope, "\n")
	s.buffers = hex.AppendEncode(s.buffers, requestHash[:])
	s.mac.Reset()
	s.mac.Write(s.buffers)
	s.buffers = s.mac.Sum(s.buffers[:0])

	buffer = append(appendStrings(buffer, method, " "), path...)
	if query != "" {
		buffer = appendStrings(buffer, "?", query)
	}
	buffer = appendStrings(buffer, " HTTP/1.1\r\nHost: ", host, "\r\nX-Amz-Content-Sha256: ", payloadHash,
		"\r\nX-Amz-Date: ", s.timestamp, "\r\nAuthorization: AWS4-HMAC-SHA256 Credential=", s.target.AccessKeyID,
		"/", s.scope, ", SignedHeaders="+signedHeaders+", Signature=")
	return append(hex.AppendEncode(buffer, s.buffers), "\r\n"...)
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}
