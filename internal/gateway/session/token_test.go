package session

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

var (
	parent    = &model.AccessKey{ID: "PARENT", Secret: "the parent's secret", CreatedAt: 1}
	expiresAt = time.Unix(1_800_000_000, 0)
)

func issueTestCredentials() Credentials {
	return IssueCredentials(parent, &Claims{ExpiresAt: expiresAt.Unix(), SessionName: "phone", Policy: "{}"})
}

func TestTokenIsValidOnlyWithItsParentAndIDUntilItExpires(t *testing.T) {
	credentials, before := issueTestCredentials(), expiresAt.Add(-time.Millisecond)
	token, err := ParseToken(credentials.Token)
	require.NoError(t, err)
	require.Equal(t, parent.ID, token.ParentID)
	secret, err := token.Verify(parent, credentials.AccessKeyID, before)
	require.NoError(t, err)
	require.Equal(t, credentials.Secret, secret)

	_, err = token.Verify(parent, credentials.AccessKeyID, expiresAt)
	require.Equal(t, apierror.ExpiredToken, model.CodeOf(err))
	_, err = token.Verify(parent, issueTestCredentials().AccessKeyID, before)
	require.Equal(t, apierror.InvalidToken, model.CodeOf(err))
	for _, other := range []*model.AccessKey{
		{ID: parent.ID, Secret: "another secret", CreatedAt: parent.CreatedAt},
		{ID: parent.ID, Secret: parent.Secret, CreatedAt: parent.CreatedAt + 1},
	} {
		_, err = token.Verify(other, credentials.AccessKeyID, before)
		require.Equal(t, apierror.InvalidToken, model.CodeOf(err))
	}
}

// FuzzNoAlteredTokenIsValid overwrites part of a valid token.
func FuzzNoAlteredTokenIsValid(f *testing.F) {
	credentials := issueTestCredentials()
	for offset := range len(credentials.Token) {
		f.Add(uint8(offset), "A")
	}
	f.Fuzz(func(t *testing.T, offset uint8, replacement string) {
		start := min(int(offset), len(credentials.Token))
		end := min(start+len(replacement), len(credentials.Token))
		text := credentials.Token[:start] + replacement + credentials.Token[end:]
		token, err := ParseToken(text)
		if token == nil {
			require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
			return
		}
		if _, err := token.Verify(parent, credentials.AccessKeyID, time.Time{}); err == nil {
			original, _ := ParseToken(credentials.Token)
			require.Equal(t, original, token)
		}
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	for _, policySize := range []int{0, 200, 2048} {
		claims := Claims{ExpiresAt: expiresAt.Unix(), SessionName: "phone", Policy: strings.Repeat("x", policySize)}
		credentials := IssueCredentials(parent, &claims)
		b.Run(strconv.Itoa(policySize), func(b *testing.B) {
			for b.Loop() {
				token, _ := ParseToken(credentials.Token)
				if _, err := token.Verify(parent, credentials.AccessKeyID, time.Time{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
