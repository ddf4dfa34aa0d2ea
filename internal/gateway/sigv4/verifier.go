package sigv4

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/bodypool"
)

const (
	contentSHA256Header = "X-Amz-Content-Sha256"
	unsignedPayload     = "UNSIGNED-PAYLOAD"
	emptySHA256         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	// maxCachedKeyCount bounds the signing key cache, which is emptied when it is full.
	maxCachedKeyCount = 4096
	// maxBufferedBodySize bounds one body that is read to verify its request's signature, and
	// maxBufferedBytes bounds all of them together.
	maxBufferedBodySize = 32 << 20
	maxBufferedBytes    = 4 * maxBufferedBodySize
)

// Verifier checks signatures. It is safe for concurrent use.
type Verifier struct {
	// RefusesVersion2URLs refuses the only signatures that a user's text can make ambiguous. It is off by default,
	// because boto3 presigns with Version 2. Turn it on once no application does.
	// See journal/bugs/version-2-field-injection.md.
	RefusesVersion2URLs bool

	// newestKey is tried first. Unlike a read lock, it makes no two cores write to one cache line.
	newestKey atomic.Pointer[signingKey]
	mutex     sync.RWMutex
	keys      map[keyName]*signingKey
	bodies    *bodypool.Pool
}

type keyName struct{ secret, scope string }

// NewVerifier returns a Verifier with an empty signing key cache.
func NewVerifier() *Verifier {
	return &Verifier{keys: map[keyName]*signingKey{}, bodies: bodypool.New(maxBufferedBytes)}
}

// Verify checks that signature, the result of ParseRequest, was made with secret and is valid at
// the time now. hostBucket is the bucket that a virtual-host URL names, or empty. The request's
// URL and headers must be as received, with the values of a repeated header joined by commas.
//
// Verify reads the body only if the signature depends on it; it then replaces request.Body, which
// the caller must close whatever the outcome.
func (v *Verifier) Verify(request *http.Request, signature *Signature, secret, hostBucket string, now time.Time) error {
	if err := signature.checkTime(now); err != nil {
		return err
	}
	if signature.IsVersion2 && signature.IsPresigned && v.RefusesVersion2URLs {
		return model.Errorf(CodeAccessDenied,
			"This gateway refuses URLs with Signature Version 2. Presign with %s (s3v4).", algorithmV4)
	}
	if signature.IsVersion2 {
		return verifyRequestV2(request, signature, secret, hostBucket)
	}
	if err := checkSignedHeaders(request.Header, signature); err != nil {
		return err
	}
	if err := v.verifyRequestV4(request, signature, secret); err != nil {
		return err
	}
	restoreEmptyMetadata(request.Header, signature)
	return nil
}

func (v *Verifier) verifyRequestV4(request *http.Request, signature *Signature, secret string) error {
	key := v.getSigningKey(secret, signature.scope)
	payloadHash := getSignedPayloadHash(request, signature)
	if payloadHash == "" {
		// Before version 8, curl sends no x-amz-content-sha256. It signs the hash of the body with
		// --data-binary, and the hash of the empty string otherwise, even with --upload-file.
		if key.matchesRequest(request, signature, emptySHA256) {
			if request.ContentLength != 0 {
				return model.Errorf(CodeSignatureDoesNotMatch,
					"The signature covers an empty body, but the request has one. "+
						"Send x-amz-content-sha256 with the digest of the body or %s. "+
						"With curl 7, use --data-binary.", unsignedPayload)
			}
			signature.key = key
			return nil
		}
		var err error
		payloadHash, err = v.bufferAndHashBody(request)
		if err != nil {
			return err
		}
	}
	if !key.matchesRequest(request, signature, payloadHash) {
		return newMismatchError("request")
	}
	signature.key = key
	return nil
}

// VerifyPolicy checks that signature, the result of ParseForm, was made with secret over policy,
// which is the form's field as sent, in base64. The caller checks the policy's expiration.
func (v *Verifier) VerifyPolicy(signature *Signature, secret, policy string) error {
	if signature.IsVersion2 && matchesV2(secret, policy, signature.value) {
		return nil
	}
	if !signature.IsVersion2 && v.getSigningKey(secret, signature.scope).matchesMessage(policy, signature.value) {
		return nil
	}
	return newMismatchError("policy")
}

func newMismatchError(subject string) error {
	return model.Errorf(CodeSignatureDoesNotMatch,
		"The %s signature differs from the calculated one. Check the secret access key and the signing method.",
		subject)
}

func (v *Verifier) getSigningKey(secret, scope string) *signingKey {
	key := v.newestKey.Load()
	if key != nil && key.name == (keyName{secret, scope}) {
		return key
	}
	v.mutex.RLock()
	key = v.keys[keyName{secret, scope}]
	v.mutex.RUnlock()
	if key != nil {
		return key
	}
	key = deriveSigningKey(secret, scope)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.keys) >= maxCachedKeyCount {
		clear(v.keys)
	}
	key.name = keyName{secret, strings.Clone(scope)}
	v.keys[key.name] = key
	v.newestKey.Store(key)
	return key
}

// getSignedPayloadHash returns the last line of the canonical request, or "" if none is declared.
func getSignedPayloadHash(request *http.Request, signature *Signature) string {
	if !signature.IsPresigned {
		return getHeader(request.Header, contentSHA256Header)
	}
	if payloadHash := signature.query.GetValue(contentSHA256Header); payloadHash != "" {
		return payloadHash
	}
	return unsignedPayload
}

// bufferedBody returns its share of Verifier.bodies when it is closed.
type bufferedBody struct {
	io.Reader
	release func()
}

func (b bufferedBody) Close() error {
	b.release()
	return nil
}

// bufferAndHashBody holds the body in memory until it is closed, so that no handler acts on a
// request whose signature has not been verified.
func (v *Verifier) bufferAndHashBody(request *http.Request) (string, error) {
	size := request.ContentLength
	if size < 0 || size > maxBufferedBodySize {
		return "", model.Errorf(CodeSignatureDoesNotMatch,
			"The signature differs from the calculated one. "+
				"A signed body of unknown length or over %d bytes requires x-amz-content-sha256.", maxBufferedBodySize)
	}
	digest := sha256.New()
	body, err := v.bodies.ReadBody(io.TeeReader(request.Body, digest))
	if err != nil {
		return "", classifyReadError(err)
	}
	request.Body = bufferedBody{new(body.GetChunks()), body.Release}
	return hex.EncodeToString(digest.Sum(nil)), nil
}

// checkSignedHeaders refuses a request to which anyone could have added an x-amz-* header.
func checkSignedHeaders(header http.Header, signature *Signature) error {
	signedHeaders := signature.signedHeaders
	// The Authorization header covers the payload hash by itself. The sender of a presigned request
	// may add it, unless chunk framing would then count toward a signed length.
	mayAddPayloadHash := !signature.IsPresigned || !containsName(signedHeaders, "content-length") ||
		!strings.HasPrefix(getHeader(header, contentSHA256Header), "STREAMING-")
	if !containsName(signedHeaders, "host") {
		return model.Errorf(CodeAccessDenied, "The Host header must be signed.")
	}
	for name := range header {
		// CloudFront adds X-Amz-Cf-Id.
		needsSignature := strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Cf-Id" &&
			(name != contentSHA256Header || !mayAddPayloadHash)
		if needsSignature && !containsName(signedHeaders, name) {
			return model.Errorf(CodeAccessDenied,
				"The header %s is present in the request but is not signed.", strings.ToLower(name))
		}
	}
	return nil
}

// restoreEmptyMetadata adds the signed metadata that a request lacks. An absent header has the signature
// of an empty one, and some clients do not send empty headers.
func restoreEmptyMetadata(header http.Header, signature *Signature) {
	for name := range strings.SplitSeq(signature.signedHeaders, ";") {
		if strings.HasPrefix(name, "x-amz-meta-") && header.Values(name) == nil &&
			signature.query.getValueFold(name) == "" {
			header.Set(name, "")
		}
	}
}

func containsName(signedHeaders, name string) bool {
	for signedName := range strings.SplitSeq(signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}
