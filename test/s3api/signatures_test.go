package s3api

import (
	"slices"
	"strings"
	"testing"
)

// withParameters returns the signature of signed on another path and with other parameters.
func withParameters(signed rawRequest, path string, parameters ...field) rawRequest {
	for _, name := range []string{"AWSAccessKeyId", "Expires", "Signature"} {
		if findValue(parameters, name) == "" {
			parameters = append(parameters, field{name, findValue(signed.query, name)})
		}
	}
	return rawRequest{method: signed.method, path: path, query: parameters}
}

// An application signs a user's file name. Both requests of each pair have the same string to sign.
func (c client) TestLineBreakInVersion2URLMovesNoFieldBoundary(_ *testing.T) {
	c.putKeys("own", "other")
	ownPath, otherPath := "/"+c.bucket+"/own", "/"+c.bucket+"/other"

	download := c.signVersion2(c.newRawRequest("GET", "own", "", []field{
		{"response-content-disposition", "a\n9999999999\n" + otherPath + "?response-cache-control=b"},
	}), true)
	c.sendRawRequest(withParameters(download, otherPath,
		field{"Expires", "9999999999"}, field{"response-cache-control", "b"},
		field{"content-type", "\n" + findValue(download.query, "Expires") + "\n" + ownPath +
			"?response-content-disposition=a"},
	)).expectError(400, "InvalidArgument")

	upload := c.signVersion2(c.newRawRequest("PUT", "own", "", nil,
		field{"X-Amz-Acl", "public-read"}, field{"X-Amz-Meta-Name", "a\n" + otherPath + "?acl="}), true)
	c.sendRawRequest(withParameters(upload, otherPath,
		field{"x-amz-acl", "public-read"}, field{"x-amz-meta-name", "a"}, field{"acl", "\n" + ownPath},
	)).expectError(400, "InvalidArgument")
	c.withoutCredentials().send("GET", "other", "").expectError(403, "AccessDenied")
}

// An application signs a user's file name in one parameter, and the user sends it as several.
func (c client) TestVersion2URLDoesNotSplitAFileNameIntoParameters(_ *testing.T) {
	const name = "response-content-disposition"
	c.putKeys("key")
	for _, disposition := range []string{
		`inline; filename="a&response-content-type=text/html;b="`,
		`inline; filename="a\"&response-content-type=text/html;b=\""`,
		`inline; filename="a"&response-content-type=text/html;b=""`,
		`inline; filename=a&response-content-disposition=inline; x`,
		`attachment; filename="a"&response-content-disposition=inline; b=""`,
		`inline; filename="a"&response-content-type=text/html&response-unknown=""`,
		`inline; filename=a&response-content-tYpe=text/html`,
		`inline; filename*=UTF-8''a&response-content-type`,
	} {
		signed := c.signVersion2(c.newRawRequest("GET", "key", "", []field{{name, disposition}}), true)
		var parameters []field
		for parameter := range strings.SplitSeq(name+"="+disposition, "&") {
			name, value, _ := strings.Cut(parameter, "=")
			parameters = append(parameters, field{name, value})
		}
		c.sendRawRequest(withParameters(signed, signed.path, parameters...)).expectError(400, "InvalidArgument")
	}
}

func (c client) TestVersion2URLCarriesOrdinaryFileName(_ *testing.T) {
	c.putKeys("key")
	for _, fileName := range []string{`"Tom & Jerry&co=1?.jpg"`, `"5\" disk.jpg"`, `"5" disk.jpg"`, "cat.jpg"} {
		disposition := "attachment; filename=" + fileName
		request := c.signVersion2(c.newRawRequest("GET", "key", "", []field{
			{"response-content-disposition", disposition}, {"response-content-type", "image/png"},
			{"versionId", "null"},
		}), true)
		c.sendRawRequest(request).expectBody("key").expectHeader("Content-Disposition", disposition)
	}
}

func (c client) TestVersion2AuthorizesNothingThatItDoesNotSign(_ *testing.T) {
	c.putKeys("key")
	for _, isPresigned := range []bool{false, true} {
		signed := c.signVersion2(c.newRawRequest("GET", "", "", nil), isPresigned)
		sendWithParameter := func(name, value string) reply {
			request := signed
			request.query = slices.Concat(signed.query, []field{{name, value}})
			return c.sendRawRequest(request)
		}
		for _, name := range []string{"publicAccessBlock", "ownershipControls", "encryption", "policyStatus"} {
			sendWithParameter(name, "").expectError(403, "AccessDenied")
		}
		for _, listing := range []reply{sendWithParameter("prefix", "k"), sendWithParameter("list-type", "2")} {
			if isPresigned {
				listing.expectError(403, "AccessDenied")
			} else {
				listing.expectTexts("Contents/Key", "key")
			}
		}
	}
}
