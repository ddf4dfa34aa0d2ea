package migration

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const unconditionalDenyPolicy = `{"Statement": {"Effect": "Deny"}}`

// openMockRemote lists only the empty object "photo", and serves every key. It requires a signature only with
// unconditionalDenyPolicy.
func openMockRemote(t *testing.T, serverName, grants, policy string) *Remote {
	return openHandlerRemote(t, newMockStore(serverName, grants, policy))
}

func newMockStore(serverName, grants, policy string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Server", serverName)
		switch query := request.URL.Query(); {
		case query.Has("list-type"):
			fmt.Fprintf(writer, "<Result><Contents><Key>photo</Key><ETag>%s</ETag></Contents></Result>", request.Host)
		case query.Has("acl"):
			fmt.Fprintf(writer, "<Result><AccessControlList>%s</AccessControlList></Result>", grants)
		case query.Has("policy") && policy == "":
			writer.WriteHeader(http.StatusNotFound)
		case query.Has("policy"):
			fmt.Fprint(writer, policy)
		case policy == unconditionalDenyPolicy && request.Header.Get("Authorization") == "":
			writer.WriteHeader(http.StatusForbidden)
		}
	}
}

func openHandlerRemote(t *testing.T, handler http.Handler) *Remote {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	remote, err := OpenRemote(t.Context(), RcloneConfig{"mock": {
		"type": "s3", "endpoint": server.URL, "access_key_id": "a", "secret_access_key": "b",
	}}, "mock:photos")
	require.NoError(t, err)
	return remote
}

func runMockCheck(t *testing.T, options Options) Report {
	options.Directory, options.Concurrency = t.TempDir(), 1
	options.OnDifference, options.OnProgress = func(string, string) {}, func(Report) {}
	report, err := Check(t.Context(), options)
	require.NoError(t, err)
	return report
}

func TestConditionalPolicyDoesNotCountAsPublic(t *testing.T) {
	const addressCondition = `"Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.1/32"}}`
	target := openMockRemote(t, "",
		"<Grant><Grantee><URI>global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>", "")
	for fields, expectedCount := range map[string]int64{
		`"Resource": "*"`: 0,
		`"Resource": "*", "Condition": {"Bool": {"aws:SecureTransport": true}}`: 0,
		`"Resource": "arn:aws:s3:::photos/other/*", ` + addressCondition:        0,
		`"Resource": ["arn:aws:s3:::photos/ph?t*"], ` + addressCondition:        1,
		`"NotResource": "arn:aws:s3:::photos/other/*", ` + addressCondition:     1,
	} {
		source := openMockRemote(t, "", "", `{"Statement": {"Action": "s3:Get*", `+fields+`}}`)
		require.Equal(t, expectedCount, runMockCheck(t, Options{Source: source, Target: target}).DifferentCount, fields)
	}
}

func TestCheckOfMinIONeedsItsUnlistedKeys(t *testing.T) {
	options := Options{Source: openMockRemote(t, "MinIO", "", ""), Target: openMockRemote(t, "", "", "")}
	require.Equal(t, Report{EqualCount: 1, MayOmitKeys: true}, runMockCheck(t, options))
	options.UnlistedKeys = map[string]bool{"photo": true, "photo/thumbnail": true}
	require.Equal(t, Report{EqualCount: 2}, runMockCheck(t, options))
}

func TestDenyPolicyOverridesAPublicACL(t *testing.T) {
	const grant = "<Grant><Grantee><URI>global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>"
	const addressCondition = `"Condition": {"NotIpAddress": {"aws:SourceIp": "127.0.0.1/32"}}`
	target := openMockRemote(t, "", grant, "")
	for fields, expectedCount := range map[string]int64{
		`"Effect": "Deny", ` + addressCondition:                                   1,
		`"Effect": "Allow", ` + addressCondition:                                  0,
		`"Effect": "Deny", "Action": "s3:PutObject", ` + addressCondition:         0,
		`"Effect": "Deny", "Condition": {"Bool": {"aws:SecureTransport": false}}`: 0,
	} {
		source := openMockRemote(t, "", grant, `{"Statement": {`+fields+`}}`)
		require.Equal(t, expectedCount, runMockCheck(t, Options{Source: source, Target: target}).DifferentCount, fields)
	}
	source := openMockRemote(t, "", grant, unconditionalDenyPolicy)
	require.EqualValues(t, 1, runMockCheck(t, Options{Source: source, Target: target}).DifferentCount)
}

func TestCheckOfAnUnknownStoreNeedsItsUnlistedKeys(t *testing.T) {
	target := openMockRemote(t, "AmazonS3", "", "")
	for serverName, expected := range map[string]bool{"nginx": true, "": true, "AmazonS3": false} {
		report := runMockCheck(t, Options{Source: openMockRemote(t, serverName, "", ""), Target: target})
		require.Equal(t, expected, report.MayOmitKeys, serverName)
	}
}

func TestConditionOnGetObjectVersionDoesNotCountAsPublic(t *testing.T) {
	source := openMockRemote(t, "", "",
		`{"Statement": {"Action": "s3:GetObjectVersion", "Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.1"}}}}`)
	target := openMockRemote(t, "",
		"<Grant><Grantee><URI>global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>", "")
	require.EqualValues(t, 1, runMockCheck(t, Options{Source: source, Target: target}).DifferentCount)
}

func TestConditionalAllowDoesNotRestrictAnUnconditionalOne(t *testing.T) {
	const policy = `{"Statement": [
		{"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": "s3:GetObject",
			"Resource": "arn:aws:s3:::photos/p*"},
		{"Effect": "Allow", "Action": "s3:*", "Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.1"}}}]}`
	target := openMockRemote(t, "",
		"<Grant><Grantee><URI>global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>", "")
	for replacement, expectedCount := range map[[2]string]int64{
		{"", ""}:                  0,
		{`{"AWS": ["*"]}`, `"*"`}: 0,
		{`["*"]`, `["arn:aws:iam::123456789012:root"]`}: 1,
		{"/p*", "/P*"}:                            1,
		{"/p*", "/${aws:username}"}:               1,
		{"GetObject", "PutObject"}:                1,
		{`"Allow", "Action"`, `"Deny", "Action"`}: 1,
	} {
		source := openMockRemote(t, "", "", strings.Replace(policy, replacement[0], replacement[1], 1))
		report := runMockCheck(t, Options{Source: source, Target: target})
		require.Equal(t, expectedCount, report.DifferentCount, replacement)
	}
}

func TestPolicyOfTheTargetMustPublishNoPrivateObject(t *testing.T) {
	const (
		allow    = `{"Effect": "Allow", "Principal": "*", "Action": "s3:Get*", "Resource": "arn:aws:s3:::photos/p*"`
		public   = allow + `}`
		referred = allow + `, "Condition": {"StringLike": {"aws:Referer": "https://example.com/*"}}}`
		deny     = `{"Effect": "Deny", "Principal": "*", "Condition": {"IpAddress": {"aws:SourceIp": "192.0.2.1"}}}`
		grant    = "<Grant><Grantee><URI>global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>"
	)
	allowReferers := func(values string) string {
		return allow + `, "Condition": {"StringLike": {"aws:Referer": ` + values + `}}}`
	}
	for _, test := range []struct {
		sourceGrants, source, target string
		expectedCount                int64
	}{
		{"", "", public, 1},
		{"", "", referred, 1},
		{"", "", public + "," + deny, 1},
		{"", referred, public, 1},
		{"", public + "," + deny, public, 1},
		{"", "", strings.Replace(public, `"Principal": "*"`, `"NotPrincipal": {"AWS": "a"}`, 1), 1},
		{"", "", strings.Replace(public, "/p*", "/other/*", 1), 0},
		{"", "", strings.Replace(public, `"*"`, `{"AWS": "arn:aws:iam::123456789012:root"}`, 1), 0},
		{grant, "", public, 0},
		{"", public, public, 0},
		{"", public, referred, 0},
		{"", referred, referred, 0},
		{"", allowReferers(`["a"]`), allowReferers(`"a"`), 0},
		{"", allowReferers(`["a", "b"]`), allowReferers(`["b", "a"]`), 0},
		{"", allowReferers(`["true", "1"]`), allowReferers(`[true, 1]`), 0},
		{"", allowReferers(`["a"]`), allowReferers(`["a", "b"]`), 1},
		{"", public + "," + deny, public + "," + deny, 0},
	} {
		report := runMockCheck(t, Options{
			Source: openMockRemote(t, "", test.sourceGrants, `{"Statement": [`+test.source+`]}`),
			Target: openMockRemote(t, "", "", `{"Statement": [`+test.target+`]}`),
		})
		require.Equal(t, test.expectedCount, report.DifferentCount, test)
	}
}

func TestEqualPoliciesNeedEqualTags(t *testing.T) {
	store := newMockStore("", "", `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
		"Resource": "*", "Condition": {"StringLike": {"aws:Referer": "https://example.com/*"},
		"StringNotEquals": {"s3:ExistingObjectTag/state": "removed"}}}}`)
	openTaggedRemote := func(tags string) *Remote {
		return openHandlerRemote(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("tagging") {
				fmt.Fprintf(writer, "<Tagging><TagSet>%s</TagSet></Tagging>", tags)
			} else {
				store(writer, request)
			}
		}))
	}
	const removed = "<Tag><Key>state</Key><Value>removed</Value></Tag>"
	const unrelated = "<Tag><Key>album</Key><Value>a</Value></Tag>"
	for tags, expectedCount := range map[[2]string]int64{
		{removed, ""}: 1, {removed + unrelated, removed}: 0, {unrelated, ""}: 0,
	} {
		report := runMockCheck(t, Options{Source: openTaggedRemote(tags[0]), Target: openTaggedRemote(tags[1])})
		require.Equal(t, expectedCount, report.DifferentCount, tags)
	}
}
