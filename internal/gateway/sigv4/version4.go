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
	name    keyName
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

// canonicalRequest holds the parts of a request that signers normalize in more than one way.
type canonicalRequest struct {
	path, query, payloadHash string
	form                     headerForm
}

// matchesRequest tries the canonical form of the URL, and then the forms that clients sign without
// normalizing: SDKs sign the path as they send it, and curl before version 8 also the query.
func (k *signingKey) matchesRequest(request *http.Request, signature *Signature, payloadHash string) bool {
	canonical := canonicalRequest{
		path: EscapeURI(DecodePath(request), true), query: formatCanonicalQuery(signature.query),
		payloadHash: payloadHash, form: reduceSpaces,
	}
	if k.matchesAnyHeaderForm(request, signature, canonical) {
		return true
	}
	raw := canonical
	raw.path = getRawPath(request)
	if raw.path != canonical.path && k.matchesAnyHeaderForm(request, signature, raw) {
		return true
	}
	raw.query = request.URL.RawQuery
	return !signature.IsPresigned && raw.query != canonical.query && k.matchesAnyHeaderForm(request, signature, raw)
}

func (k *signingKey) matchesAnyHeaderForm(
	request *http.Request, signature *Signature, canonical canonicalRequest,
) bool {
	if k.matchesCanonicalRequest(request, signature, canonical) {
		return true
	}
	for _, values := range request.Header {
		if slices.ContainsFunc(values, hasSeveralForms) {
			return slices.ContainsFunc([]headerForm{reduceWhitespace, reduceLatin1Whitespace, reduceTrimmedSpaces},
				func(form headerForm) bool {
					canonical.form = form
					return k.matchesCanonicalRequest(request, signature, canonical)
				})
		}
	}
	return false
}

func (k *signingKey) matchesCanonicalRequest(
	request *http.Request, signature *Signature, canonical canonicalRequest,
) bool {
	signer := k.signers.Get().(*signer)
	message := appendLines(signer.message[:0], request.Method, canonical.path, canonical.query)
	for name := range strings.SplitSeq(signature.signedHeaders, ";") {
		message = append(append(message, name...), ':')
		message = append(appendHeaderValue(message, request, signature.query, name, canonical.form), '\n')
	}
	signer.message = append(appendLines(message, "", signature.signedHeaders), canonical.payloadHash...)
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

// appendHeaderValue appends the values of a header in the given form, joined by commas.
// net/http moves some headers out of the header map, and httpserver puts the framing headers back.
func appendHeaderValue(message []byte, request *http.Request, query Query, name string, form headerForm) []byte {
	var values []string
	switch name {
	case "host":
		return append(message, request.Host...)
	case "content-length":
		values = request.Header["Content-Length"]
		if values == nil {
			return strconv.AppendInt(message, request.ContentLength, 10)
		}
	case "expect":
		values = request.Header["Expect"]
		if values == nil {
			// A proxy that answers the expectation removes the header, which has no other valid value.
			return append(message, "100-continue"...)
		}
	case "x-amz-date":
		values = request.Header["X-Amz-Date"]
	case "x-amz-content-sha256":
		values = request.Header[contentSHA256Header]
	default:
		values = request.Header.Values(name)
	}
	if values == nil {
		// The JavaScript SDK v2 lists a header as signed after it has moved it into the query string.
		values = []string{query.getValueFold(name)}
	}
	for index, value := range values {
		if index > 0 {
			message = append(message, ',')
		}
		message = append(message, form(value)...)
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
	if len(query) == 0 {
		return ""
	}
	// These capacities keep the parameters of a usual presigned URL on the stack.
	escaped := make([]model.Pair, 0, 8)
	for _, parameter := range query {
		if parameter.Name != "X-Amz-Signature" {
			name, value := EscapeURI(parameter.Name, false), EscapeURI(parameter.Value, false)
			escaped = append(escaped, model.Pair{Name: name, Value: value})
		}
	}
	slices.SortFunc(escaped, comparePairs)
	canonical := make([]byte, 0, 256)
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
