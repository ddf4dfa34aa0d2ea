package s3

import (
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/session"
	"photostore/internal/gateway/sigv4"
)

// maxCachedPolicyBytes bounds the text of the cached policies of roles and sessions. Their parsed forms take a few
// times as much.
const maxCachedPolicyBytes = 2 << 20

// signer is the claim of a request to come from an access key or one of its sessions.
type signer struct {
	// signature is nil for an anonymous request, and token unless a session has signed.
	signature *sigv4.Signature
	token     *session.Token
}

func newSigner(signature *sigv4.Signature, parseError error) (signer, error) {
	if signature == nil {
		return signer{}, parseError
	}
	token, err := session.ParseToken(signature.SessionToken)
	return signer{signature, token}, err
}

// getClaimedKeyID returns the ID of the access key to look up, which for a session is its parent.
func (s signer) getClaimedKeyID() string {
	switch {
	case s.token != nil:
		return s.token.ParentID
	case s.signature != nil:
		return s.signature.AccessKeyID
	}
	return ""
}

// findSecret returns the secret that the signature must match. accessKey has the claimed ID.
func (s signer) findSecret(accessKey *model.AccessKey, now time.Time) (string, error) {
	switch {
	case s.token != nil:
		return s.token.Verify(accessKey, s.signature.AccessKeyID, now)
	case accessKey.Role != nil:
		return "", newUnknownAccessKeyError(accessKey.ID)
	}
	return accessKey.Secret, nil
}

// verifyRequest checks a signature in the header or the URL.
func (h *Handler) verifyRequest(r *request, hostBucket string) error {
	now := time.Now()
	secret, err := r.findSecret(r.accessKey, now)
	if err != nil {
		return err
	}
	return h.verifier.Verify(r.Request, r.signature, secret, hostBucket, now)
}

// getAccessKeyID is empty for an anonymous request. A further lookup for the request repeats it, because
// a closed cluster answers only the lookups of the access key that it admits.
func (r *request) getAccessKeyID() string {
	if r.accessKey == nil {
		return ""
	}
	return r.accessKey.ID
}

// describeCaller takes the verified token of a session of accessKey, or nil.
func (h *Handler) describeCaller(accessKey *model.AccessKey, token *session.Token) (caller policy.Caller, err error) {
	caller.AccessKey = accessKey
	if token == nil {
		return caller, nil
	}
	if accessKey.Role != nil {
		caller.Subject = token.Subject
		if caller.RolePolicy, err = h.identityPolicies.parsePolicy(accessKey.Role.Policy); err != nil {
			return caller, err
		}
	}
	if token.Policy != "" {
		caller.SessionPolicy, err = h.identityPolicies.parsePolicy(token.Policy)
	}
	return caller, err
}

// policyCache holds the policies of roles and sessions by their text. It is emptied when it is full.
type policyCache struct {
	mutex     sync.RWMutex
	policies  map[string]*policy.Policy
	textBytes int
}

func (c *policyCache) parsePolicy(text string) (*policy.Policy, error) {
	c.mutex.RLock()
	parsed := c.policies[text]
	c.mutex.RUnlock()
	if parsed != nil {
		return parsed, nil
	}
	parsed, err := policy.ParseIdentityPolicy([]byte(text))
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.policies == nil || c.textBytes > maxCachedPolicyBytes {
		c.policies, c.textBytes = map[string]*policy.Policy{}, 0
	}
	c.policies[text] = parsed
	c.textBytes += len(text)
	return parsed, nil
}

// refuseSignature authorizes a browser POST, whose signature is in the form and is checked later.
func refuseSignature(_ *Handler, r *request) error {
	if r.signature != nil {
		return model.Errorf(model.CodeInvalidArgument,
			"a POST upload must be signed in its form, not in a header or the URL")
	}
	return nil
}

// checkVersion2Coverage refuses an operation whose meaning a Version 2 signature does not fix.
func (r *request) checkVersion2Coverage() error {
	var unsignedParameter string
	switch subresource := r.operation.subresource; {
	case !r.signature.IsVersion2:
		return nil
	case slices.Contains(r.operation.parameters, "prefix"):
		// The sender of a signed header holds the secret, and could sign any other prefix too.
		if !r.signature.IsPresigned {
			return nil
		}
		unsignedParameter = "prefix"
	case subresource == "" || sigv4.IsSubresourceV2(subresource):
		return nil
	default:
		unsignedParameter = subresource
	}
	return model.Errorf(apierror.AccessDenied,
		"%s needs Signature Version 4 (s3v4), because Version 2 does not sign the query parameter %q",
		r.operation.name, unsignedParameter)
}
