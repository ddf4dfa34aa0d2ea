package s3api

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

const (
	everyone            = `"Principal":"*"`
	trustedProxyAddress = "127.0.0.2"
)

// withTrustedAddress returns a client that connects from trustedProxyAddress.
func (c client) withTrustedAddress() client {
	transport, copied := c.httpClient.Transport.(*http.Transport).Clone(), *c.environment
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(trustedProxyAddress)}}).DialContext
	transport.DisableKeepAlives = true
	copied.httpClient = &http.Client{Timeout: c.httpClient.Timeout, Transport: transport}
	c.environment = &copied
	return c
}

// buildStatement takes actions without their prefix, separated by spaces, and a resource relative to the bucket.
func (c client) buildStatement(effect, actions, resource string, members ...string) string {
	return fmt.Sprintf(`{"Effect":%q,"Action":["s3:%s"],%s}`, effect, strings.ReplaceAll(actions, " ", `","s3:`),
		strings.Join(append(members, fmt.Sprintf(`"Resource":"arn:aws:s3:::%s%s"`, c.bucket, resource)), ","))
}

func buildPolicy(statements ...string) string {
	return `{"Version":"2012-10-17","Statement":[` + strings.Join(statements, ",") + `]}`
}

func buildCondition(operator, key, value string) string {
	return fmt.Sprintf(`"Condition":{%q:{%q:%q}}`, operator, key, value)
}

func (c client) formatPrincipal() string {
	return `"Principal":{"AWS":"arn:aws:iam::000000000000:user/` + c.credentials.AccessKeyID + `"}`
}

func (c client) putPolicy(statements ...string) {
	c.t.Helper()
	c.send("PUT", "?policy", buildPolicy(statements...)).expectStatus(204)
}

func (r reply) expectDenial() {
	r.t.Helper()
	r.expectError(403, "AccessDenied")
}

func buildTagging(name, value string) string {
	return "<Tagging><TagSet><Tag><Key>" + name + "</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
}

func (c client) TestPolicyNamesPrincipals(_ *testing.T) {
	named := c.withNewKey("--read", "another-bucket").withOtherGateway()
	own := named.credentials.AccessKeyID + "/a"
	c.putKeys("shared", "protected/a")
	c.send("PUT", "?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy>"+
		"<RestrictPublicBuckets>true</RestrictPublicBuckets></PublicAccessBlockConfiguration>").expectStatus(200)
	c.putPolicy(
		c.buildStatement("Allow", "PutObject GetObject DeleteObject", "/${aws:username}/*", named.formatPrincipal()),
		c.buildStatement("Deny", "DeleteObject GetObject", "/protected/*", everyone))
	c.send("GET", "?policyStatus", "").expectTexts("IsPublic", "false")

	named.putKeys(own)
	named.send("GET", own, "").expectBody(own)
	named.send("PUT", own, "", publicACLHeader).expectDenial()
	named.send("PUT", own, "", "X-Amz-Tagging: a=b").expectDenial()
	named.send("PUT", own, "", c.formatSourceHeader("shared")).expectDenial()
	c.withoutCredentials().send("GET", own, "").expectDenial()
	named.send("POST", "?delete", buildDeleteDocument(false, own, "shared")).
		expectTexts("Deleted/Key", own).expectTexts("Error/Key", "shared")

	c.send("GET", "protected/a?attributes", "", "X-Amz-Object-Attributes: ETag").expectDenial()
	c.send("PUT", "copy", "", c.formatSourceHeader("protected/a")).expectDenial()
	c.send("POST", "?delete", buildDeleteDocument(false, "protected/a")).expectTexts("Error/Code", "AccessDenied")
	misspelled := strings.Replace(named.formatPrincipal(), "user/", "user/X", 1)
	c.send("PUT", "?policy", buildPolicy(c.buildStatement("Deny", "*", "/*", misspelled))).
		expectError(400, "MalformedPolicy")
}

func (c client) TestPolicyBelievesForwardedHeadersOnlyFromTrustedProxies(_ *testing.T) {
	c.putKeys("key")
	anonymous := c.withoutCredentials().withOtherGateway()
	c.putPolicy(c.buildStatement("Allow", "GetObject", "/*", everyone,
		buildCondition("IpAddress", "aws:SourceIp", "192.0.2.0/24")))
	anonymous.send("GET", "key", "", "X-Forwarded-For: 192.0.2.1").expectDenial()
	proxy := anonymous.withTrustedAddress()
	proxy.send("GET", "key", "", "X-Forwarded-For: 192.0.2.1").expectBody("key")
	proxy.send("GET", "key", "", "X-Forwarded-For: 192.0.2.1, 198.51.100.1").expectDenial()

	c.putPolicy(
		c.buildStatement("Allow", "GetObject", "/*", everyone,
			buildCondition("IpAddress", "aws:SourceIp", "127.0.0.1")),
		c.buildStatement("Deny", "*", "/*", everyone, buildCondition("Bool", "aws:SecureTransport", "false")),
		c.buildStatement("Deny", "*", "/*", everyone, buildCondition("StringLike", "aws:Referer", "*.invalid/*")))
	expectedStatus := map[bool]int{true: 200, false: 403}[strings.HasPrefix(c.endpoint, "https")]
	anonymous.send("GET", "key", "", "X-Forwarded-Proto: https").expectStatus(expectedStatus)
	c.send("PUT", "new", "hello").expectStatus(expectedStatus)
	proxy.send("GET", "key", "", "X-Forwarded-For: 127.0.0.1", "X-Forwarded-Proto: https").expectBody("key")
	proxy.send("GET", "key", "", "X-Forwarded-For: 127.0.0.1", "X-Forwarded-Proto: http").expectDenial()
	anonymous.send("GET", "key", "", "Referer: https://site.invalid/").expectDenial()
}

func (c client) TestPolicyDependsOnTags(_ *testing.T) {
	c.send("PUT", "removed", "hello", publicACLHeader, "X-Amz-Tagging: state=removed").expectStatus(200)
	c.send("PUT", "draft", "hello", "X-Amz-Tagging: state=draft").expectStatus(200)
	c.putPolicy(
		c.buildStatement("Deny", "GetObject *ObjectTagging", "/*", everyone,
			buildCondition("StringEquals", "s3:ExistingObjectTag/state", "removed")),
		c.buildStatement("Deny", "PutObject", "/reviewed/*", everyone,
			buildCondition("StringNotEquals", "s3:RequestObjectTag/state", "approved")))
	c.withoutCredentials().send("GET", "removed", "").expectDenial()
	c.send("DELETE", "removed?tagging", "").expectDenial()
	c.send("PUT", "removed?tagging", buildTagging("state", "draft")).expectDenial()

	const approved = "X-Amz-Tagging: state=approved"
	c.send("PUT", "reviewed/a", "hello").expectDenial()
	c.send("PUT", "reviewed/a", "hello", approved).expectStatus(200)
	c.send("POST", "reviewed/b?uploads", "").expectDenial()
	id := c.createUpload("reviewed/b", approved)
	c.completeUpload("reviewed/b", id, c.uploadPart("reviewed/b", id, 1, "hello")).expectStatus(200)
	// Without the directive REPLACE, a copy has the tags of its source.
	c.send("PUT", "reviewed/c", "", c.formatSourceHeader("draft"), approved).expectDenial()
	c.send("PUT", "reviewed/c", "", c.formatSourceHeader("reviewed/a")).expectStatus(200)
	c.postForm(c.presignFormForKey("reviewed/d", formLifetime), nil, "hello").expectDenial()
	c.send("PUT", "draft?tagging", buildTagging("state", "removed")).expectStatus(200)
	c.send("GET", "draft", "").expectDenial()
}

func (c client) TestPolicyAllowsAnonymousUploads(_ *testing.T) {
	anonymous := c.withoutCredentials()
	anonymous.postForm(map[string]string{"key": "inbox/form"}, nil, "hello").expectDenial()
	c.putPolicy(c.buildStatement("Allow", "PutObject DeleteObject", "/inbox/*", everyone))
	anonymous.putKeys("inbox/a", "inbox/b")
	anonymous.postForm(map[string]string{"key": "inbox/form"}, nil, "hello").expectStatus(204)
	anonymous.postForm(map[string]string{"key": "inbox/form", "acl": "public-read"}, nil, "hello").expectDenial()
	id := anonymous.createUpload("inbox/parts")
	anonymous.completeUpload("inbox/parts", id, anonymous.uploadPart("inbox/parts", id, 1, "hello")).expectStatus(200)
	anonymous.send("DELETE", "inbox/a", "").expectStatus(204)
	anonymous.send("POST", "?delete", buildDeleteDocument(false, "inbox/b")).expectTexts("Deleted/Key", "inbox/b")
	anonymous.send("PUT", "other", "hello").expectDenial()
	c.send("GET", "", "").expectTexts("Contents/Key", "inbox/form", "inbox/parts")

	finish := anonymous.beginRequest("PUT", "inbox/late", "hello")
	c.send("DELETE", "?policy", "").expectStatus(204)
	finish().expectDenial()
}

func (c client) TestNewPolicyEndsOnlyTheWritesInProgressThatItDenies(_ *testing.T) {
	beginWrites := func(key string) []func() reply {
		c.putKeys(key)
		id := c.createUpload(key)
		completion := "<CompleteMultipartUpload>" + c.uploadPart(key, id, 1, "hello") + "</CompleteMultipartUpload>"
		return []func() reply{
			c.beginRequest("PUT", key+"?tagging", buildTagging("a", "b")),
			c.beginRequest("PUT", key+"-small", "hello"),
			c.beginRequest("PUT", key+"-large", generateBody(9<<20)),
			c.beginRequest("PUT", key+"?partNumber=2&uploadId="+id, "hello"),
			c.beginRequest("POST", key+"?uploadId="+id, completion),
		}
	}
	denied, allowed := beginWrites("denied"), beginWrites("allowed")
	c.withOtherGateway().putPolicy(c.buildStatement("Deny", "Put*", "/denied*", everyone))
	for index := range denied {
		denied[index]().expectDenial()
		allowed[index]().expectStatus(200)
	}
	c.send("GET", "", "").expectTexts("Contents/Key", "allowed", "allowed-large", "allowed-small", "denied")
}
