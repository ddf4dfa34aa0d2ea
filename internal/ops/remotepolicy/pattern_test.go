package remotepolicy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuestionMarkMayMatchAByteOrACharacter(t *testing.T) {
	for _, text := range []string{"?.jpg", "??.jpg"} {
		patterns := make([]wildcardPattern, 1)
		require.NoError(t, patterns[0].UnmarshalText([]byte(text)))
		require.True(t, mayMatch(patterns, "ä.jpg"), text)
		require.False(t, mayMatch(patterns, ".jpg"), text)
		require.False(t, matchesExactly(patterns, "ä.jpg"), text)
		require.True(t, matchesExactly(patterns, strings.ReplaceAll(text, "?", "a")), text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`{"Statement": [{"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": "s3:Get*", "Resource": "a?${b}",
		"Condition": {"Bool": {"aws:SecureTransport": true}}}, null]}`)
	f.Fuzz(func(t *testing.T, text string) {
		policy, err := parse(text)
		if reads := policy.SelectReads("photos", "photo").SelectAnonymous(); err == nil {
			require.True(t, reads.IsNoWiderThan(reads, true))
		}
	})
}
