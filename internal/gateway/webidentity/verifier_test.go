package webidentity

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/webidentity/issuertest"
)

// fixture has a clock that only the test advances.
type fixture struct {
	t        *testing.T
	issuer   *issuertest.Issuer
	verifier Verifier
	now      time.Time
}

func newFixture(t *testing.T) *fixture {
	return &fixture{t: t, issuer: issuertest.Start(t), now: time.Now()}
}

// expectCode takes the empty code for a valid token of alice.
func (f *fixture) expectCode(token string, expected model.Code) {
	f.t.Helper()
	role := &model.Role{Issuer: f.issuer.URL, Audience: issuertest.Audience}
	subject, err := f.verifier.VerifyToken(f.t.Context(), role, token, f.now)
	if expected == "" {
		require.NoError(f.t, err)
		require.Equal(f.t, "alice", subject)
	} else {
		require.Equal(f.t, expected, model.CodeOf(err), err)
	}
}

func TestOnlyTheIssuersTokensForTheAudienceAreValid(t *testing.T) {
	f, other := newFixture(t), issuertest.Start(t)
	valid := f.issuer.SignToken("alice", nil)
	f.expectCode(valid, "")
	f.expectCode(f.issuer.SignToken("alice", map[string]any{"exp": 1}), apierror.ExpiredIdentityToken)
	for _, token := range []string{
		"", "a.b.c",
		base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(valid, ".")[1] + ".",
		f.issuer.SignToken("alice", map[string]any{"aud": "another-app"}),
		f.issuer.SignToken("alice", map[string]any{"iss": other.URL}),
		f.issuer.SignToken("alice", map[string]any{"nbf": f.now.Add(time.Hour).Unix()}),
		f.issuer.SignToken("", nil), f.issuer.SignToken("alice/album", nil), f.issuer.SignToken("a\nb", nil),
		// encoding/json would take these custom claims for the registered ones. U+017F is a lower-case S.
		f.issuer.SignToken("mallory", map[string]any{"\u017fub": "alice"}),
		f.issuer.SignToken("alice", map[string]any{"aud": nil, "AUD": issuertest.Audience}),
		other.SignToken("alice", nil), other.SignToken("alice", map[string]any{"iss": f.issuer.URL}),
	} {
		f.expectCode(token, apierror.InvalidIdentityToken)
	}
	require.EqualValues(t, 1, f.issuer.FetchCount.Load())
	require.Zero(t, other.FetchCount.Load())
}

func TestKeysFollowTheIssuer(t *testing.T) {
	f := newFixture(t)
	f.expectCode(f.issuer.SignToken("alice", nil), "")
	f.issuer.RotateKey()
	second := f.issuer.SignToken("alice", nil)
	f.now = f.now.Add(minFetchInterval)
	f.expectCode(second, "")

	f.issuer.RotateKey()
	f.now = f.now.Add(maxKeyAge + time.Second)
	f.expectCode(second, apierror.InvalidIdentityToken)

	third := f.issuer.SignToken("alice", nil)
	f.issuer.Close()
	f.now = f.now.Add(maxKeyAge)
	f.expectCode(third, "")
	f.now = f.now.Add(time.Second)
	f.expectCode(third, apierror.IDPCommunicationError)
}

func TestValidateURL(t *testing.T) {
	for text, isValid := range map[string]bool{
		"https://id.example.com/realm": true, "http://127.0.0.1:8080": true, "http://localhost": true,
		"http://id.example.com": false, "id.example.com": false, "file:///keys": false, "": false,
	} {
		require.Equal(t, isValid, ValidateURL(text) == nil, text)
	}
}
