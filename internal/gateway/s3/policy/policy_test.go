package policy

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const publicPrefixPolicy = `{"Version":"2012-10-17","Id":"p","Statement":[{"Sid":"s","Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/public/*"}]}`

// parseVariant parses publicPrefixPolicy after replacing each of the pairs of strings.
func parseVariant(replacements ...string) (*Policy, error) {
	text := publicPrefixPolicy
	for index := 0; index < len(replacements); index += 2 {
		text = strings.Replace(text, replacements[index], replacements[index+1], 1)
	}
	return ParseBucketPolicy([]byte(text), "photos")
}

func addCondition(block string) []string { return []string{`"Sid":"s"`, `"Condition":` + block} }

func TestParseRefusesWhatItCannotEnforce(t *testing.T) {
	for expectedCode, variants := range map[model.Code][][]string{
		apierror.NotImplemented: {
			addCondition(`{"StringEquals":{"aws:SourceVpc":"vpc-1"}}`),
			addCondition(`{"StringEquals":{"s3:ExistingObjectTag/":"a"}}`),
			addCondition(`{"BinaryEquals":{"s3:prefix":"YQ=="}}`),
			addCondition(`{"NullIfExists":{"s3:prefix":"true"}}`),
			append(addCondition(`{"StringEquals":{"s3:ExistingObjectTag/hold":"on"}}`), "GetObject", "DeleteObject"),
			append(addCondition(`{"StringEquals":{"s3:ExistingObjectTag/hold":"on"}}`), "GetObject", "*"),
			{`"*"`, `{"Service":"cloudfront.amazonaws.com"}`},
			{`GetObject`, `GetObjekt`},
			{`public/*`, `${aws:Referer}/*`},
			{`public/*`, `${aws:username`},
		},
		apierror.MalformedPolicy: {
			addCondition(`{"StringLike":{}}`),
			addCondition(`{"StringLike":{"aws:SourceIp":"10.*"}}`),
			addCondition(`{"IpAddress":{"aws:SourceIp":"10.0.0.0/33"}}`),
			addCondition(`{"Bool":{"aws:SecureTransport":"no"}}`),
			addCondition(`{"StringEquals":{"s3:prefix":[["a"]]}}`),
			{`"Sid":"s"`, `"Conditions":{}`},
			{`"Sid":"s"`, `"NotResource":"arn:aws:s3:::photos/secret"`},
			{`"Sid":"s"`, `"Effect":"Deny"`},
			{`"Allow"`, `"allow"`},
			{`"Principal"`, `"NotPrincipal"`},
			{`"*"`, `{"AWS":"arn:aws:iam::123456789012:user/KEY"}`},
			{`"*"`, `{"AWS":"arn:aws:iam::123456789012:root"}`, `Allow`, `Deny`},
			{`public/*`, `${aws:username}/*`, `2012-10-17`, `2008-10-17`},
			{`:::photos`, `:::other`},
			{`"Principal":"*",`, ``},
			{`]}`, `]}{}`},
		},
	} {
		for _, variant := range variants {
			_, err := parseVariant(variant...)
			require.Equal(t, expectedCode, model.CodeOf(err), variant)
		}
	}
	_, err := ParseIdentityPolicy([]byte(publicPrefixPolicy))
	require.ErrorContains(t, err, "cannot have a Principal")
}

func TestDenialThatCannotApplyIsRefused(t *testing.T) {
	for _, test := range []struct {
		actions, resource, operator, key string
		isValid                          bool
	}{
		{`"s3:DeleteObject"`, "photos", "", "", false},
		{`"s3:ListBucket"`, "photos/*", "", "", false},
		{`["s3:ListBucket","s3:GetObject"]`, "photos", "", "", false},
		{`"s3:CreateBucket"`, "photos", "", "", false},
		{`"s3:GetObject"`, "photos/*", "StringLike", "s3:prefix", false},
		{`"s3:*"`, "photos/*", "StringLike", "s3:prefix", false},
		{`"s3:GetObject"`, "photos/*", "StringEquals", "s3:RequestObjectTag/state", false},
		{`"s3:DeleteObject"`, "photos/*", "StringEquals", "s3:object-lock-mode", false},
		{`"s3:ListBucket"`, "photos", "StringEquals", "s3:ExistingObjectTag/state", false},

		{`["s3:ListBucket","s3:GetObject"]`, "photos*", "", "", true},
		{`"s3:*"`, "photos", "StringLike", "s3:prefix", true},
		{`"s3:Get*"`, "photos/${jwt:sub}", "StringEquals", "s3:ExistingObjectTag/state", true},
		{`["s3:GetObject","s3:PutObject"]`, "photos/*", "StringEquals", "s3:x-amz-acl", true},
		{`"s3:PutBucketAcl"`, "photos", "StringEquals", "s3:x-amz-acl", true},
		{`"s3:PutObjectTagging"`, "photos/*", "ForAnyValue:StringLike", "s3:RequestObjectTagKeys", true},
		{`"s3:GetObject"`, "photos/*", "StringNotLike", "s3:prefix", true},
	} {
		variant := []string{`"s3:GetObject"`, test.actions, "photos/public/*", test.resource}
		if test.operator != "" {
			variant = append(variant, addCondition(fmt.Sprintf(`{%q:{%q:"a"}}`, test.operator, test.key))...)
		}
		_, err := parseVariant(append(variant, "Allow", "Deny")...)
		if test.isValid {
			require.NoError(t, err, test)
		} else {
			require.Equal(t, apierror.MalformedPolicy, model.CodeOf(err), test)
		}
		_, err = parseVariant(variant...)
		require.NoError(t, err, "release 0.4.0 has stored grants that cannot apply")
	}
}

func TestPolicyKnowsItsFormatAndWhetherItIsPublic(t *testing.T) {
	for _, test := range []struct {
		variant                []string
		needsFormat6, isPublic bool
	}{
		{nil, false, true},
		{[]string{`"*"`, `{"AWS":["*"]}`}, false, true},
		{addCondition(`{"StringLike":{"s3:prefix":["","a*"]},"StringEquals":{"S3:Delimiter":"/"}}`), false, true},
		{addCondition(`{"StringEquals":{"s3:prefix":2027}}`), true, true},
		{addCondition(`{"StringNotLike":{"s3:prefix":"a*"}}`), true, true},
		{addCondition(`{"StringLike":{"aws:Referer":"https://example.com/*"}}`), true, true},
		{addCondition(`{"IpAddress":{"aws:SourceIp":["192.0.2.0/24","2001:db8::/32"]}}`), true, false},
		{addCondition(`{"IpAddress":{"aws:SourceIp":["192.0.2.0/24","0.0.0.0/1"]}}`), true, true},
		{addCondition(`{"NotIpAddress":{"aws:SourceIp":"192.0.2.0/24"}}`), true, true},
		{addCondition(`{"StringEquals":{"aws:username":"KEY"}}`), true, false},
		{addCondition(`{"StringEqualsIfExists":{"aws:username":"KEY"}}`), true, true},
		{addCondition(`{"StringEquals":{"aws:userid":"anonymous"}}`), true, true},
		{addCondition(`{"StringLike":{"aws:userid":"*"}}`), true, true},
		{[]string{`Allow`, `Deny`}, true, false},
		{[]string{`GetObject`, `Get*`}, true, true},
		{[]string{`"Action"`, `"NotAction"`}, true, true},
		{[]string{`"Resource"`, `"NotResource"`}, true, true},
		{[]string{`public/*`, `${*}`}, true, true},
		{[]string{`"*"`, `{"AWS":"arn:aws:iam::000000000000:user/KEY"}`}, true, false},
	} {
		parsed, err := parseVariant(test.variant...)
		require.NoError(t, err, test.variant)
		require.Equal(t, test.needsFormat6, parsed.NeedsFormat6(), test.variant)
		require.Equal(t, test.isPublic, parsed.IsPublic(), test.variant)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(publicPrefixPolicy))
	f.Add([]byte(`{"Statement":{"Effect":"Deny","NotAction":"s3:Get*","NotResource":"arn:aws:s3:::photos/${jwt:sub}/*","Condition":{"NotIpAddress":{"aws:SourceIp":"::1"},"Null":{"s3:prefix":true},"ForAllValues:StringLike":{"s3:RequestObjectTagKeys":["a?"]}}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		bucketPolicy, bucketError := ParseBucketPolicy(data, "photos")
		sessionPolicy, sessionError := ParseIdentityPolicy(data)
		require.NotContains(t, []model.Code{model.CodeOf(bucketError), model.CodeOf(sessionError)}, model.CodeInternal)
		require.Equal(t, bucketError != nil, bucketPolicy == nil)
		for action := range actionCount {
			request := newRequest(reader, action, "public/a")
			request.BucketPolicy = bucketPolicy
			byParent := Authorize(request)
			request.Caller.SessionPolicy = sessionPolicy
			require.True(t, byParent.IsAllowed() || !Authorize(request).IsAllowed(), action)
		}
	})
}

func FuzzMatchPatternAgreesWithRegexp(f *testing.F) {
	f.Add("a*b?c*", "aabbäc")
	f.Add("*a*a*b", "aaaaaaa")
	f.Add("a*a", "a")
	f.Add("?*b?*?ä", "äbbäää")
	f.Add("*a?", "aaa")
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
