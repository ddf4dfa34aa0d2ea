package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"photostore/internal/cluster/model"
)

// signingKey is the key that Version 4 derives from a secret and a scope.
type signingKey struct {
	signers sync.Pool
}

// signer is a keyed HMAC with scratch space, so that a verification allocates nothing.
type signer struct {
	mac     hash.Hash
	message []byte
}

func deriveSigningKey(secret, scope string) *signingKey {
	key := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(element))
		key = mac.Sum(nil)
	}
	return &signingKey{signers: sync.Pool{New: func() any { return &signer{mac: hmac.New(sha256.New, key)} }}}
}

// matchesSignature reports whether expected is the hexadecimal HMAC of s.message, which it overwrites.
func (s *signer) matchesSignature(expected string) bool {
	s.mac.Reset()
	s.mac.Write(s.message)
	s.message = s.mac.Sum(s.message[:0])
	var actual [2 * sha256.Size]byte
	hex.Encode(actual[:], s.message)
	s.message = append(s.message[:0], expected...)
	return hmac.Equal(actual[:], s.message)
}

func (k *signingKey) matchesMessage(message, expected string) bool {
	signer := k.signers.Get().(*signer)
	defer k.signers.Put(signer)
	signer.message = append(signer.message[:0], message...)
	return signer.matchesSignature(expected)
}

// matchesDigest reports whether expected signs the string made of lines and digest in hexadecimal.
func (k *signingKey) matchesDigest(expected string, digest []byte, lines ...string) bool {
	signer := k.signers.Get().(*signer)
	defer k.signers.Put(signer)
	signer.message = hex.AppendEncode(appendLines(signer.message[:0], lines...), digest)
	return signer.matchesSignature(expected)
}

// matchesRequest tries the canonical form of the URL, and then the forms that clients sign without
// normalizing: SDKs sign the path as they send it, and curl before version 8 also the query.
func (k *signingKey) matchesRequest(request *http.Request, signature *Signature, payloadHash string) bool {
	query := formatCanonicalQuery(signature.query)
	path := EscapeURI(request.URL.Path, true)
	if k.matchesURL(request, signature, path, query, payloadHash) {
		return true
	}
	rawPath := getRawPath(request)
	if rawPath != path && k.matchesURL(request, signature, rawPath, query, payloadHash) {
		return true
	}
	return !signature.IsPresigned && request.URL.RawQuery != query &&
		k.matchesURL(request, signature, rawPath, request.URL.RawQuery, payloadHash)
}

func (k *signingKey) matchesURL(request *http.Request, signature *Signature, path, query, payloadHash string) bool {
	signer := k.signers.Get().(*signer)
	message := appendLines(signer.message[:0], request.Method, path, query)
	for name := range strings.SplitSeq(signature.signedHeaders, ";") {
		message = append(append(message, name...), ':')
		message = append(appendHeaderValue(message, request, name), '\n')
	}
	signer.message = append(appendLines(message, "", signature.signedHeaders), payloadHash...)
	digest := sha256.Sum256(signer.message)
	k.signers.Put(signer)
	return k.matchesDigest(signature.value, digest[:], algorithmV4, signature.timestamp, signature.scope)
}

func appendLines(message []byte, lines ...string) []byte {
	for _, line := range lines {
		message = append(append(message, line...), '\n')
	}
	return message
}

// appendHeaderValue appends the values of a header, joined by commas, with runs of spaces reduced
// to one. net/http moves some headers out of the header map.
func appendHeaderValue(message []byte, request *http.Request, name string) []byte {
	var values []string
	switch name {
	case "host":
		return append(message, request.Host...)
	case "transfer-encoding":
		values = request.TransferEncoding
	case "content-length":
		return strconv.AppendInt(message, request.ContentLength, 10)
	case "x-amz-date":
		values = request.Header["X-Amz-Date"]
	case "x-amz-content-sha256":
		values = request.Header[contentSHA256Header]
	default:
		values = request.Header.Values(name)
	}
	for index, value := range values {
		if index > 0 {
			message = append(message, ',')
		}
		for strings.Contains(value, "  ") {
			value = strings.ReplaceAll(value, "  ", " ")
		}
		message = append(message, value...)
	}
	return message
}

// getRawPath returns the path as the client sent it.
func getRawPath(request *http.Request) string {
	if !strings.HasPrefix(request.RequestURI, "/") {
		return request.URL.EscapedPath()
	}
	path, _, _ := strings.Cut(request.RequestURI, "?")
	return path
}

func formatCanonicalQuery(query Query) string {
	escaped := make([]model.Pair, 0, len(query))
	for _, parameter := range query {
		if parameter.Name != "X-Amz-Signature" {
			escaped = append(escaped, model.Pair{Name: EscapeURI(parameter.Name, false), Value: EscapeURI(parameter.Value, false)})
		}
	}
	slices.SortFunc(escaped, comparePairs)
	var canonical []byte
	for index, parameter := range escaped {
		if index > 0 {
			canonical = append(canonical, '&')
		}
		canonical = append(append(append(canonical, parameter.Name...), '='), parameter.Value...)
	}
	return string(canonical)
}

func comparePairs(left, right model.Pair) int {
	return cmp.Or(strings.Compare(left.Name, right.Name), strings.Compare(left.Value, right.Value))
}
