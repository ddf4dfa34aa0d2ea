package policy

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const publicPrefixPolicy = `{"Version":"2012-10-17","Id":"p","Statement":[{"Sid":"s","Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/public/*"}]}`

func TestPolicyGrantsOnlyItsActionAndPrefix(t *testing.T) {
	for _, principal := range []string{`"*"`, `{"AWS":"*"}`, `{"AWS":["*"]}`} {
		parsed, err := Parse([]byte(strings.Replace(publicPrefixPolicy, `"*"`, principal, 1)), "photos")
		require.NoError(t, err)
		require.True(t, parsed.Allows(Access{Action: GetObject, Bucket: "photos", Key: "public/a/b.jpg"}))
		require.False(t, parsed.Allows(Access{Action: GetObject, Bucket: "photos", Key: "public"}))
		require.False(t, parsed.Allows(Access{Action: GetObject, Bucket: "photos", Key: "private/public/a"}))
		require.False(t, parsed.Allows(Access{Action: GetObjectVersion, Bucket: "photos", Key: "public/a"}))
		require.False(t, parsed.Allows(Access{Action: ListBucket, Bucket: "photos", Key: ""}))
	}
}

func TestParseRefusesWhatItCannotEnforce(t *testing.T) {
	for _, change := range []struct {
		original, replacement string
		expectedCode          model.Code
	}{
		{`"Allow"`, `"Deny"`, apierror.NotImplemented},
		{`"Sid":"s"`, `"Condition":{"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}}`, apierror.NotImplemented},
		{`"Sid":"s"`, `"Condition":{"StringLike":{"aws:Referer":"*"}}`, apierror.NotImplemented},
		{`"Sid":"s"`, `"Condition":{"StringNotLike":{"s3:prefix":"a*"}}`, apierror.NotImplemented},
		{`"Sid":"s"`, `"Condition":{"StringLike":{"s3:prefix":"${aws:username}"}}`, apierror.NotImplemented},
		{`"Sid":"s"`, `"Condition":{"StringLike":{}}`, apierror.MalformedPolicy},
		{`"Sid":"s"`, `"NotResource":"arn:aws:s3:::photos/public/secret"`, apierror.NotImplemented},
		{`"*"`, `{"AWS":"arn:aws:iam::1:root"}`, apierror.NotImplemented},
		{`s3:GetObject`, `s3:PutObject`, apierror.NotImplemented},
		{`s3:GetObject`, `s3:*`, apierror.NotImplemented},
		{`public/*`, `${aws:username}/*`, apierror.NotImplemented},
		{`"Sid":"s"`, `"Conditions":{}`, apierror.MalformedPolicy},
		{`:::photos`, `:::other`, apierror.MalformedPolicy},
		{`"Principal":"*",`, ``, apierror.MalformedPolicy},
		{`]}`, `]}{}`, apierror.MalformedPolicy},
	} {
		_, err := Parse([]byte(strings.Replace(publicPrefixPolicy, change.original, change.replacement, 1)), "photos")
		require.Equal(t, change.expectedCode, model.CodeOf(err), change.replacement)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(publicPrefixPolicy))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data, "photos")
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
		require.Equal(t, err != nil, len(parsed.grants) == 0)
	})
}

func FuzzMatchPatternAgreesWithRegexp(f *testing.F) {
	f.Add("a*b?c*", "aabbäc")
	f.Add("*a*a*b", "aaaaaaa")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		if !utf8.ValidString(pattern) || !utf8.ValidString(text) || len(pattern) > 200 {
			t.Skip("the input is not a valid pattern and key")
		}
		var expression strings.Builder
		for _, character := range pattern {
			expression.WriteString(strings.NewReplacer(`\*`, ".*", `\?`, ".").
				Replace(regexp.QuoteMeta(string(character))))
		}
		require.Equal(t, regexp.MustCompile("(?s)^"+expression.String()+"$").MatchString(text),
			MatchPattern(pattern, text))
	})
}

func TestEveryConditionMustHold(t *testing.T) {
	parsed, err := Parse(
		[]byte(`{"Statement":{"Effect":"Allow","Principal":"*","Action":["s3:ListBucket","s3:GetObject"],
		"Resource":"arn:aws:s3:::photos*","Condition":{"StringLike":{"s3:prefix":["","public/*"]},"StringEquals":{"s3:delimiter":"/"}}}}`), "photos")
	require.NoError(t, err)
	for prefix, isAllowed := range map[string]bool{
		"": true, "public/": true, "public/a": true, "public": false, "private/": false,
	} {
		require.Equal(t, isAllowed,
			parsed.Allows(Access{Action: ListBucket, Bucket: "photos", Prefix: prefix, Delimiter: "/"}), prefix)
		require.False(t, parsed.Allows(Access{Action: ListBucket, Bucket: "photos", Prefix: prefix}))
	}
	require.False(t, parsed.Allows(Access{Action: GetObject, Bucket: "photos", Key: "a", Delimiter: "/"}))
}
