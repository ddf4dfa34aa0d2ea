package s3

import (
	"net/http"
	"time"

	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/sigv4"
)

// IdentifyRequest returns the name of the queue in which a request waits for admission, without a
// lookup and without reading its body. The name is an access key ID only if the signature matches
// that key's cached secret, so nobody can use up the share of another's key. It grants no access.
func (h *Handler) IdentifyRequest(httpRequest *http.Request) string {
	claim, err := newSigner(sigv4.ParseRequest(httpRequest))
	if err != nil {
		return admission.Unverified
	}
	if claim.signature == nil {
		return admission.Anonymous
	}
	accessKey := h.index.GetCachedAccessKey(claim.getClaimedKeyID())
	if accessKey == nil {
		return admission.Unverified
	}
	// With an unknown length, Verify fails instead of reading a body that the signature depends on.
	withoutBody := *httpRequest
	if withoutBody.ContentLength != 0 {
		withoutBody.ContentLength = -1
	}
	hostBucket, _ := h.domains.findBucket(normalizeHost(httpRequest.Host))
	now := time.Now()
	secret, err := claim.findSecret(accessKey, now)
	if err != nil || h.verifier.Verify(&withoutBody, claim.signature, secret, hostBucket, now) != nil {
		return admission.Unverified
	}
	return accessKey.ID
}
