package s3api

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
)

const (
	publicACLHeader       = "X-Amz-Acl: public-read"
	ownerEnforcedControls = "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>" +
		"</OwnershipControls>"
)

func (c client) buildReadPolicy() string {
	return `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::` +
		c.bucket + `/by-policy"}}`
}

// expectPublicACLsRefused tries every request that can carry a public ACL. The key by-policy must exist.
func (c client) expectPublicACLsRefused(status int, code string) {
	c.send("PUT", "new", "hello", publicACLHeader).expectError(status, code)
	c.send("PUT", "new", "", publicACLHeader, c.formatSourceHeader("by-policy")).expectError(status, code)
	c.send("POST", "new?uploads", "", publicACLHeader).expectError(status, code)
	c.send("PUT", "by-policy?acl", "", publicACLHeader).expectError(status, code)
	c.send("PUT", "?acl", "", publicACLHeader).expectError(status, code)
	c.sendToURL("PUT", c.presignURL("PUT", "new?x-amz-acl=public-read"), "hello").expectError(status, code)
	acl := map[string]string{"acl": "public-read"}
	c.postForm(c.presignForm(formLifetime, acl), acl, "hello").expectError(status, code)
}

func (c client) TestPublicAccessBlock(_ *testing.T) {
	c.putKeys("by-policy")
	c.send("PUT", "by-acl", "hello", publicACLHeader).expectStatus(200)
	c.send("PUT", "?acl", "", publicACLHeader).expectStatus(200)
	c.send("PUT", "?policy", c.buildReadPolicy()).expectStatus(204)
	c.send("GET", "?publicAccessBlock", "").expectError(404, "NoSuchPublicAccessBlockConfiguration")
	anonymous := c.withoutCredentials().withOtherGateway()
	applySetting := func(name string, aclStatus, policyStatus int) {
		document := fmt.Sprintf("<PublicAccessBlockConfiguration><%s>true</%[1]s></PublicAccessBlockConfiguration>",
			name)
		c.send("PUT", "?publicAccessBlock", document).expectStatus(200)
		c.send("GET", "?publicAccessBlock", "").expectTexts(name, "true")
		anonymous.send("GET", "by-acl", "").expectStatus(aclStatus)
		anonymous.send("GET", "", "").expectStatus(aclStatus)
		anonymous.send("GET", "by-policy", "").expectStatus(policyStatus)
	}
	id := c.createUpload("new", publicACLHeader)
	applySetting("BlockPublicAcls", 200, 200)
	c.completeUpload("new", id, c.uploadPart("new", id, 1, "hello")).expectError(403, "AccessDenied")
	c.expectPublicACLsRefused(403, "AccessDenied")
	applySetting("BlockPublicPolicy", 200, 200)
	c.send("PUT", "?policy", c.buildReadPolicy()).expectError(403, "AccessDenied")
	applySetting("RestrictPublicBuckets", 200, 403)
	applySetting("IgnorePublicAcls", 403, 200)
	other := c.withNewBucket()
	other.withNewKey("--write", other.bucket).
		send("PUT", "copy", "", c.formatSourceHeader("by-acl")).expectError(403, "AccessDenied")

	c.send("DELETE", "?publicAccessBlock", "").expectStatus(204)
	anonymous.send("GET", "by-acl", "").expectBody("hello")
}

func (c client) TestBucketOwnerEnforcedTurnsACLsOff(_ *testing.T) {
	anonymous := c.withoutCredentials().withOtherGateway()
	c.send("PUT", "by-acl", "hello", publicACLHeader).expectStatus(200)
	c.send("GET", "?ownershipControls", "").expectError(404, "OwnershipControlsNotFoundError")
	c.send("PUT", "?acl", "", publicACLHeader).expectStatus(200)
	c.send("PUT", "?ownershipControls", ownerEnforcedControls).expectError(400, "InvalidBucketAclWithObjectOwnership")
	c.send("PUT", "?acl", "", "X-Amz-Acl: private").expectStatus(200)
	c.send("PUT", "?ownershipControls", ownerEnforcedControls).expectStatus(200)

	c.send("PUT", "by-policy", "hello", "X-Amz-Acl: bucket-owner-full-control").expectStatus(200)
	c.expectPublicACLsRefused(400, "AccessControlListNotSupported")
	anonymous.send("GET", "by-acl", "").expectError(403, "AccessDenied")
	c.send("GET", "by-acl?acl", "").expectTexts("AccessControlList/Grant/Permission", "FULL_CONTROL")
	c.send("DELETE", "?ownershipControls", "").expectStatus(204)
	anonymous.send("GET", "by-acl", "").expectBody("hello")
}

func (c client) TestCreateBucketWithSettings(_ *testing.T) {
	const ownership = "X-Amz-Object-Ownership: BucketOwnerEnforced"
	const tags = "<CreateBucketConfiguration><Tags><Tag><Key>team</Key><Value>web</Value></Tag></Tags>" +
		"</CreateBucketConfiguration>"
	c.send("PUT", "", "", ownership).expectError(409, "BucketAlreadyOwnedByYou")
	c.bucket += "-new"
	c.send("PUT", "", "", ownership, publicACLHeader).expectError(400, "InvalidBucketAclWithObjectOwnership")
	c.send("PUT", "", tags, ownership).expectStatus(200)
	c.send("GET", "?tagging", "").expectTexts("TagSet/Tag/Value", "web")
	c.send("GET", "?ownershipControls", "").expectTexts("Rule/ObjectOwnership", "BucketOwnerEnforced")
}

// delayedBody runs beforeRead once, when the gateway asks for the body.
type delayedBody struct {
	io.Reader
	beforeRead func()
}

func (b delayedBody) Read(data []byte) (int, error) {
	b.beforeRead()
	return b.Reader.Read(data)
}

func (c client) TestSettingAppliesToRequestsInProgress(_ *testing.T) {
	const (
		block     = "<PublicAccessBlockConfiguration><%s>true</%[1]s></PublicAccessBlockConfiguration>"
		publicACL = "<AccessControlPolicy><AccessControlList>" +
			"<Grant><Grantee><ID>photostore</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant>" +
			"<Grant><Grantee><URI>http://acs.amazonaws.com/groups/global/AllUsers</URI></Grantee>" +
			"<Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>"
	)
	// sendSlowly stores a setting after the gateway has checked a PUT, and before it has the body.
	sendSlowly := func(settingTarget, setting, target, body string, headers ...string) reply {
		request := c.newRequest("PUT", target, body, headers...)
		request.Header.Set("Expect", "100-continue")
		storeSetting := sync.OnceFunc(func() { c.withOtherGateway().send("PUT", settingTarget, setting) })
		request.Body = io.NopCloser(delayedBody{strings.NewReader(body), storeSetting})
		result := c.sendRequest(request)
		if settingTarget == "?acl" {
			c.send("PUT", "?acl", "", "X-Amz-Acl: private").expectStatus(200)
		} else {
			c.send("DELETE", settingTarget, "").expectStatus(204)
		}
		return result
	}
	c.putKeys("existing")
	for _, setting := range []struct {
		target, document string
		status           int
		code             string
	}{
		{"?publicAccessBlock", fmt.Sprintf(block, "BlockPublicAcls"), 403, "AccessDenied"},
		{"?ownershipControls", ownerEnforcedControls, 400, "AccessControlListNotSupported"},
	} {
		sendSlowly(setting.target, setting.document, "new", "hello", publicACLHeader).
			expectError(setting.status, setting.code)
		for _, target := range []string{"existing?acl", "?acl"} {
			sendSlowly(setting.target, setting.document, target, publicACL).expectError(setting.status, setting.code)
		}
	}
	sendSlowly("?publicAccessBlock", fmt.Sprintf(block, "BlockPublicPolicy"), "?policy", c.buildReadPolicy()).
		expectError(403, "AccessDenied")
	sendSlowly("?acl", publicACL, "?ownershipControls", ownerEnforcedControls).
		expectError(400, "InvalidBucketAclWithObjectOwnership")
}
