// Package issuertest runs an OpenID Connect issuer on loopback, for tests.
package issuertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
)

// Audience is the default claim "aud".
const Audience = "photo-app"

// Issuer publishes one key.
type Issuer struct {
	*httptest.Server
	// FetchCount counts the requests for the key set.
	FetchCount atomic.Int64
	t          testing.TB
	key        atomic.Pointer[ecdsa.PrivateKey]
}

// Start returns an issuer that runs until the test ends.
func Start(t testing.TB) *Issuer {
	issuer, routes := &Issuer{t: t}, http.NewServeMux()
	issuer.RotateKey()
	routes.HandleFunc("/.well-known/openid-configuration", func(writer http.ResponseWriter, request *http.Request) {
		address := "http://" + request.Host
		_ = json.NewEncoder(writer).Encode(map[string]string{"issuer": address, "jwks_uri": address + "/keys"})
	})
	routes.HandleFunc("/keys", func(writer http.ResponseWriter, _ *http.Request) {
		issuer.FetchCount.Add(1)
		keys := []jose.JSONWebKey{{Key: issuer.key.Load().Public()}}
		_ = json.NewEncoder(writer).Encode(jose.JSONWebKeySet{Keys: keys})
	})
	issuer.Server = httptest.NewServer(routes)
	t.Cleanup(issuer.Close)
	return issuer
}

// RotateKey withdraws the key and publishes another.
func (i *Issuer) RotateKey() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(i.t, err)
	i.key.Store(key)
}

// SignToken returns an ID token that is valid for a day. overrides replaces its claims.
func (i *Issuer) SignToken(subject string, overrides map[string]any) string {
	claims := map[string]any{
		"iss": i.URL, "aud": Audience, "sub": subject, "exp": time.Now().Add(24 * time.Hour).Unix(),
	}
	maps.Copy(claims, overrides)
	payload, err := json.Marshal(claims)
	require.NoError(i.t, err)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: i.key.Load()}, nil)
	require.NoError(i.t, err)
	signed, err := signer.Sign(payload)
	require.NoError(i.t, err)
	token, err := signed.CompactSerialize()
	require.NoError(i.t, err)
	return token
}
