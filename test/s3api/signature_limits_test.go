package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sendSplitFileName presigns one disposition, and sends each part after an ampersand as its own parameter.
func (c client) sendSplitFileName(disposition string) reply {
	const name = "response-content-disposition"
	signed := c.signVersion2(c.newRawRequest("GET", "key", "", []field{{name, disposition}}), true)
	var parameters []field
	for parameter := range strings.SplitSeq(name+"="+disposition, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		parameters = append(parameters, field{name, value})
	}
	return c.sendRawRequest(withParameters(signed, signed.path, parameters...))
}

// sendSplitCaption presigns metadata whose second line is injected, and sends that line as its own field.
func (c client) sendSplitCaption(injected field) reply {
	caption := field{"x-amz-meta-caption", "a\n" + injected.name + ":" + injected.value}
	signed := c.signVersion2(c.newRawRequest("PUT", "upload", "", nil, caption), true)
	request := withParameters(signed, signed.path, field{caption.name, "a"}, injected)
	request.header = []field{{"Content-Length", "0"}}
	return c.sendRawRequest(request)
}

func (c client) TestVersion2URLGainsNoPageOrTagFromUserText(_ *testing.T) {
	c.putKeys("key")
	for _, disposition := range []string{
		"inline; filename=a&response-content-type=text/html",
		`inline; filename="a"&response-content-type=text/html`,
		"inline; filename=a&response-content-type=image/svg+xml",
		"inline; filename=a&response-content-type=image/png,text/html",
		"attachment; filename=a&response-content-type=text/javascript",
		"inline; filename=a&response-content-encoding=gzip",
	} {
		c.sendSplitFileName(disposition).expectError(400, "InvalidArgument")
	}
	c.sendSplitFileName(`attachment; filename="a.html"&response-content-type=text/html`).expectBody("key")
	c.sendSplitFileName(`inline; filename=a.pdf&response-content-type=application/pdf`).expectBody("key")
	c.sendSplitCaption(field{"x-amz-tagging", "plan=paid"}).expectError(400, "InvalidArgument")
	c.sendSplitCaption(field{"x-amz-object-lock-legal-hold", "ON"}).expectError(400, "InvalidArgument")
}

func (c client) TestProxyMayRemoveSignedExpectHeader(t *testing.T) {
	// aws-sdk-go-v2 does not sign the header under its canonical name.
	request := newUnsignedRequest(t, "PUT", c.endpoint+"/"+c.bucket+"/key", "hello")
	request.Header["expect"] = []string{"100-continue"}
	c.signRequest(request, "hello")
	require.Contains(t, request.Header.Get("Authorization"), "expect;")
	delete(request.Header, "expect")
	c.sendRequest(request).expectStatus(200)
}

func checkStatus(result reply, expected int) error {
	if result.status != expected {
		return fmt.Errorf("the status is %d, expected %d", result.status, expected)
	}
	return nil
}

// No verifier can tell these requests from honest ones with the same signature. docs/s3-compatibility.md lists them.
func TestDocumentedLimitsOfSignatures(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, 0)
	for name, check := range map[string]func(c client) error{
		"Version2ReadsLineBreakAsFurtherMetadata": func(c client) error {
			return checkStatus(c.sendSplitCaption(field{"x-amz-meta-role", "owner"}), 200)
		},
		"Version2ReadsUnquotedFileNameAsPassiveType": func(c client) error {
			return checkStatus(c.sendSplitFileName("inline; filename=a&response-content-type=text/plain"), 200)
		},
		"Version2RefusesQuotedFileNameWithQuotedType": func(c client) error {
			return checkStatus(c.sendRawRequest(c.signVersion2(c.newRawRequest("GET", "key", "", []field{
				{"response-content-disposition", `inline; filename="a"`},
				{"response-content-type", `text/plain; charset="utf-8"`},
			}), true)), 400)
		},
		"Version2RefusesPresignedListing": func(c client) error {
			return checkStatus(c.sendRawRequest(c.signVersion2(c.newRawRequest("GET", "", "", nil), true)), 403)
		},
		"SenderChoosesUnsignedHeaders": func(c client) error {
			return checkStatus(c.sendToURL("PUT", c.presignURL("PUT", "key"), "hello", "Cache-Control: public"), 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := e.newClient(t, "http")
			c.putKeys("key")
			require.NoError(t, check(c))
		})
	}
}
