// Package webidentity verifies OpenID Connect ID tokens. It contacts only the issuer that an operator has given a role,
// and the key set that this issuer names, never an address from a token.
package webidentity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const (
	// maxKeyAge bounds how long a key is trusted after its issuer has withdrawn it.
	maxKeyAge = 10 * time.Minute
	// minFetchInterval keeps tokens with unknown keys, which anybody can send, from flooding the issuer.
	minFetchInterval = 5 * time.Second
	fetchTimeout     = 5 * time.Second
	maxKeySetSize    = 1 << 20
	// maxSubjectSize is the limit of OpenID Connect.
	maxSubjectSize = 255
)

var signingAlgorithms = []string{
	oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.PS384, oidc.PS512,
	oidc.EdDSA,
}

// ValidateURL accepts an address of an issuer or its keys that nobody on the network can impersonate.
func ValidateURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil && parsed.Host != "" {
		address, _ := netip.ParseAddr(parsed.Hostname())
		isLocal := address.IsLoopback() || parsed.Hostname() == "localhost"
		if parsed.Scheme == "https" || (parsed.Scheme == "http" && isLocal) {
			return nil
		}
	}
	return fmt.Errorf("%.200q must be an https URL, or an http URL of a loopback address", text)
}

// Verifier caches the keys of each issuer. Its zero value is ready, and it is safe for concurrent use.
type Verifier struct {
	// issuers maps a URL to its *issuer.
	issuers sync.Map
}

type issuer struct {
	url string
	// fetchMutex admits one fetch at a time. Tokens that the known keys verify do not wait for it.
	fetchMutex  sync.Mutex
	attemptedAt time.Time
	lastError   error

	mutex     sync.Mutex
	keys      *oidc.StaticKeySet
	fetchedAt time.Time
}

// VerifyToken returns the subject of an ID token that role accepts at the time now.
func (v *Verifier) VerifyToken(ctx context.Context, role *model.Role, token string, now time.Time) (string, error) {
	found, _ := v.issuers.LoadOrStore(role.Issuer, &issuer{url: role.Issuer})
	source := found.(*issuer)
	keys := &issuerKeySet{source: source, now: now}
	verified, err := oidc.NewVerifier(role.Issuer, keys, &oidc.Config{
		ClientID: role.Audience, SupportedSigningAlgs: signingAlgorithms, Now: func() time.Time { return now },
	}).Verify(ctx, token)
	_, isExpired := errors.AsType[*oidc.TokenExpiredError](err)
	switch {
	case keys.fetchError != nil:
		return "", model.Errorf(apierror.IDPCommunicationError,
			"cannot read the keys of the issuer %s: %.300s", role.Issuer, keys.fetchError)
	case isExpired:
		return "", model.Errorf(apierror.ExpiredIdentityToken, "the web identity token is not valid: %s", err)
	case err != nil:
		return "", model.Errorf(apierror.InvalidIdentityToken, "the web identity token is not valid: %.300q", err)
	}
	if err := checkClaimNames(verified); err != nil {
		return "", model.Errorf(apierror.InvalidIdentityToken, "the web identity token is not valid: %s", err)
	}
	// With a slash, the prefix users/${jwt:sub}/ of one subject could lie inside that of another.
	isForbidden := func(character rune) bool { return character == '/' || !unicode.IsPrint(character) }
	if subject := verified.Subject; subject == "" || len(subject) > maxSubjectSize ||
		strings.ContainsFunc(subject, isForbidden) {
		return "", model.Errorf(apierror.InvalidIdentityToken,
			"the subject %.300q must be 1 to %d bytes of printable text without a slash", subject, maxSubjectSize)
	}
	return verified.Subject, nil
}

// checkClaimNames refuses a custom claim such as "SUB". The names of claims are case-sensitive, so an issuer may let a
// user choose that one, but encoding/json takes it for the registered claim.
func checkClaimNames(token *oidc.IDToken) error {
	var claims map[string]json.RawMessage
	err := token.Claims(&claims)
	for name := range claims {
		for _, registered := range []string{"iss", "sub", "aud", "exp", "nbf"} {
			if name != registered && strings.EqualFold(name, registered) {
				return fmt.Errorf("the claim %q differs from %q only in case", name, registered)
			}
		}
	}
	return err
}

// issuerKeySet is the oidc.KeySet of one verification. Unlike oidc.RemoteKeySet, it limits the rate of its fetches,
// forgets withdrawn keys, and tells an unreachable issuer from a bad token.
type issuerKeySet struct {
	source     *issuer
	now        time.Time
	fetchError error
}

func (s *issuerKeySet) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	if payload, err := s.source.getKeys(s.now).VerifySignature(ctx, token); err == nil {
		return payload, nil
	}
	fetchError := s.source.refreshKeys(s.now)
	payload, err := s.source.getKeys(s.now).VerifySignature(ctx, token)
	if err != nil {
		s.fetchError = fetchError
	}
	return payload, err
}

func (i *issuer) getKeys(now time.Time) *oidc.StaticKeySet {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.keys == nil || now.Sub(i.fetchedAt) > maxKeyAge {
		return &oidc.StaticKeySet{}
	}
	return i.keys
}

// refreshKeys returns the result of the previous attempt if that began less than minFetchInterval before now.
func (i *issuer) refreshKeys(now time.Time) error {
	i.fetchMutex.Lock()
	defer i.fetchMutex.Unlock()
	if now.Sub(i.attemptedAt) < minFetchInterval {
		return i.lastError
	}
	keys, err := fetchKeys(i.url)
	i.attemptedAt, i.lastError = now, err
	if err == nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.keys, i.fetchedAt = keys, now
	}
	return err
}

// fetchKeys serves several requests, so it has the context of none.
func fetchKeys(issuerURL string) (*oidc.StaticKeySet, error) {
	client := &http.Client{CheckRedirect: func(next *http.Request, _ []*http.Request) error {
		return ValidateURL(next.URL.String())
	}}
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), client), fetchTimeout)
	defer cancel()
	provider, err := oidc.NewProvider(ctx, issuerURL)
	if err != nil {
		return nil, err
	}
	var discovery struct {
		KeySetURL string `json:"jwks_uri"`
	}
	if err := errors.Join(provider.Claims(&discovery), ValidateURL(discovery.KeySetURL)); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, discovery.KeySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", discovery.KeySetURL, response.Status)
	}
	return parseKeySet(io.LimitReader(response.Body, maxKeySetSize))
}

// parseKeySet skips the keys that cannot verify a signature, as RFC 7517 asks.
func parseKeySet(document io.Reader) (*oidc.StaticKeySet, error) {
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(document).Decode(&set); err != nil {
		return nil, fmt.Errorf("decode the key set: %w", err)
	}
	keys := &oidc.StaticKeySet{}
	for _, data := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(data) == nil && key.IsPublic() && key.Use != "enc" {
			keys.PublicKeys = append(keys.PublicKeys, key.Key)
		}
	}
	return keys, nil
}
