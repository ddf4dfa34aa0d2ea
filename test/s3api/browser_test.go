package s3api

import (
	"maps"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func (c client) allowOrigin(origin string) {
	c.send("PUT", "?cors", `<CORSConfiguration><CORSRule><AllowedOrigin>`+origin+`</AllowedOrigin>
		<AllowedMethod>GET</AllowedMethod><AllowedMethod>PUT</AllowedMethod><AllowedMethod>POST</AllowedMethod>
		<AllowedHeader>content-type</AllowedHeader><ExposeHeader>ETag</ExposeHeader></CORSRule></CORSConfiguration>`).
		expectStatus(200)
}

func (c client) TestCORS(t *testing.T) {
	const origin, allowOrigin = "https://app.example.com", "Access-Control-Allow-Origin"
	anonymous := c.withoutCredentials().withOtherGateway()
	preflight := []string{
		"Origin: " + origin, "Access-Control-Request-Method: PUT", "Access-Control-Request-Headers: Content-Type",
	}
	anonymous.send("OPTIONS", "key", "", preflight...).expectError(403, "AccessForbidden")
	c.allowOrigin(origin)
	anonymous.send("OPTIONS", "key?partNumber=1&uploadId=1", "", preflight...).expectStatus(200).
		expectHeader(allowOrigin, origin).expectHeader("Access-Control-Allow-Headers", "content-type")
	anonymous.send("OPTIONS", "key", "", preflight[0], "Access-Control-Request-Method: DELETE").
		expectError(403, "AccessForbidden")
	anonymous.send("OPTIONS", "key", "", preflight[1]).expectStatus(400)

	c.putKeys("key")
	for status, result := range map[int]reply{
		200: c.send("GET", "key", "", preflight[0]),
		403: anonymous.send("GET", "key", "", preflight[0]),
		404: c.send("GET", "missing", "", preflight[0]),
	} {
		result.expectStatus(status).expectHeader(allowOrigin, origin).
			expectHeader("Access-Control-Expose-Headers", "ETag")
		require.Contains(t, result.header.Get("Vary"), "Origin")
	}
	c.send("GET", "key", "", "Origin: https://example.org").expectHeader(allowOrigin, "")
}

// presignForm returns the fields of a form for keys that start with "uploads/".
func (c client) presignForm(lifetime time.Duration, conditions ...any) map[string]string {
	conditions = append(conditions, []any{"starts-with", "$key", "uploads/"})
	return c.presignFormForKey("uploads/${filename}", lifetime, conditions...)
}

func (c client) presignFormForKey(key string, lifetime time.Duration, conditions ...any) map[string]string {
	form, err := s3.NewPresignClient(c.newSDK()).
		PresignPostObject(c.t.Context(), &s3.PutObjectInput{Bucket: &c.bucket, Key: &key},
			func(options *s3.PresignPostOptions) { options.Expires, options.Conditions = lifetime, conditions })
	require.NoError(c.t, err)
	return form.Values
}

// postForm submits signedFields, with changes applied, and a file named cat.jpg.
func (c client) postForm(signedFields, changes map[string]string, content string) reply {
	form, fields := rawForm{content: content}, maps.Clone(signedFields)
	maps.Copy(fields, changes)
	for name, value := range fields {
		form.leadingFields = append(form.leadingFields, field{name, value})
	}
	return c.postRawForm(form)
}

func (c client) TestFormUpload(_ *testing.T) {
	form := c.presignForm(time.Minute, []any{"content-length-range", 1, 10},
		[]any{"starts-with", "$Content-Type", ""}, []any{"starts-with", "$success_action_status", ""})
	c.postForm(form, nil, "hello world").expectError(400, "EntityTooLarge")
	c.postForm(form, nil, "").expectError(400, "EntityTooSmall")
	c.postForm(form, map[string]string{"key": "other/a"}, "hello").expectError(403, "AccessDenied")
	c.postForm(form, map[string]string{"acl": "public-read"}, "hello").expectError(403, "AccessDenied")
	c.postForm(form, map[string]string{"policy": c.presignForm(time.Hour)["policy"]}, "hello").
		expectError(403, "SignatureDoesNotMatch")
	c.postForm(c.presignForm(-time.Minute), nil, "hello").expectError(403, "AccessDenied")
	c.postForm(c.withNewKey("--read", c.bucket).presignForm(time.Minute), nil, "hello").expectError(403, "AccessDenied")
	c.postForm(map[string]string{"key": "uploads/a"}, nil, "hello").expectError(403, "AccessDenied")
	c.send("GET", "", "").expectStatus(200).expectTexts("Contents/Key")

	c.postForm(form, map[string]string{"Content-Type": "image/jpeg"}, "hello").expectStatus(204)
	c.send("GET", "uploads/cat.jpg", "").expectBody("hello").expectHeader("Content-Type", "image/jpeg")
	c.postForm(form, map[string]string{"success_action_status": "201"}, "hello").
		expectStatus(201).expectTexts("Key", "uploads/cat.jpg").expectTexts("ETag", helloETag)

	large := generateBody(9 << 20)
	c.postForm(c.presignForm(time.Minute), nil, large).expectStatus(204)
	c.send("GET", "uploads/cat.jpg", "").expectBody(large)
}
