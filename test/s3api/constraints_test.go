package s3api

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listFalseConstraints returns conditions, ranges and checksums that no mutation of an existing object satisfies.
func listFalseConstraints() []field {
	const past = "Mon, 01 Jan 2001 00:00:00 GMT"
	return []field{
		{"If-Match", `"00000000000000000000000000000000"`}, {"If-None-Match", "*"}, {"If-Unmodified-Since", past},
		{"If-Modified-Since", "Fri, 01 Jan 2100 00:00:00 GMT"}, {"If-Range", `"other"`}, {"Range", "bytes=900-901"},
		{"Content-Range", "bytes 900-904/905"}, {"X-Amz-Copy-Source-Range", "bytes=900-901"},
		{"X-Amz-Copy-Source-If-Match", `"other"`}, {"X-Amz-Copy-Source-If-Unmodified-Since", past},
		{"X-Amz-Copy-Source-If-Unmodified-Since", "yesterday"}, {"X-Amz-Mp-Object-Size", "900"},
		{"Content-MD5", computeContentMD5("other")}, {"X-Amz-Checksum-Crc32", "AAAAAQ=="},
		{"X-Goog-If-Generation-Match", "0"}, {"X-Oss-Forbid-Overwrite", "true"}, {"Content-Digest", "sha-256=:AA==:"},
	}
}

func (c client) TestMutationAppliesOrRefusesEachConstraint(t *testing.T) {
	c.putKeys("key", "source")
	id := c.createUpload("key")
	upload, part := "key?uploadId="+id, c.uploadPart("key", id, 1, "hello")
	source := []string{c.formatSourceHeader("source")}
	for _, mutation := range []struct {
		method, target, body string
		headers              []string
	}{
		{"PUT", "key?x-id=PutObject", "hello", nil},
		{"PUT", "key?x-id=CopyObject", "", source},
		{"PUT", "key?tagging", "<Tagging><TagSet/></Tagging>", nil},
		{"DELETE", "key?tagging", "", nil},
		{"PUT", "key?acl", "", []string{publicACLHeader}},
		{"PUT", upload + "&partNumber=2", "hello", nil},
		{"PUT", upload + "&partNumber=2", "", source},
		{"POST", upload, "<CompleteMultipartUpload>" + part + "</CompleteMultipartUpload>", nil},
		{"DELETE", upload, "", nil},
		{"PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", nil},
		{"DELETE", "?lifecycle", "", nil},
		{"POST", "?delete", buildDeleteDocument(false, "key"), nil},
		{"DELETE", "key?x-id=DeleteObject", "", nil},
	} {
		for _, constraint := range listFalseConstraints() {
			headers := append(slices.Clone(mutation.headers), constraint.name+": "+constraint.value)
			parameter := "&" + strings.ToLower(constraint.name) + "=" + escapeKey(constraint.value)
			for _, result := range []reply{
				c.send(mutation.method, mutation.target, mutation.body, headers...),
				c.send(mutation.method, mutation.target+parameter, mutation.body, mutation.headers...),
			} {
				assert.Contains(t, []int{400, 412, 416, 501}, result.status, "%v with %v", mutation, constraint)
			}
		}
	}
	c.send("GET", "key", "").expectBody("key")
}

func (c client) TestFormAppliesOrRefusesEachConstraint(t *testing.T) {
	c.putKeys("key")
	signForm := func(extra ...field) rawForm {
		var conditions []any
		for _, entry := range extra {
			conditions = append(conditions, map[string]string{entry.name: entry.value})
		}
		for name, value := range c.presignFormForKey("key", time.Minute, conditions...) {
			extra = append(extra, field{name, value})
		}
		return rawForm{leadingFields: extra, content: "hello"}
	}
	for _, constraint := range listFalseConstraints() {
		late := signForm()
		late.trailingFields = []field{constraint}
		for _, form := range []rawForm{signForm(constraint), late} {
			assert.Contains(t, []int{400, 412, 501}, c.postRawForm(form).status, "%v", constraint)
		}
	}
	var body strings.Builder
	for _, entry := range append(signForm().leadingFields, field{"file", "hello"}) {
		fmt.Fprintf(&body, "--B\r\nContent-Disposition: form-data; name=%s\r\n\r\n%s\r\n", entry.name, entry.value)
	}
	const contentType = "Content-Type: multipart/form-data; boundary=B"
	anonymous, text := c.withoutCredentials(), body.String()+"--B--\r\n"
	anonymous.send("POST", "", text, contentType, "If-None-Match: *").expectError(412, "PreconditionFailed")
	anonymous.send("POST", "?If-None-Match=*", text, contentType).expectError(412, "PreconditionFailed")
	etag := c.send("GET", "key", "").expectBody("key").header.Get("ETag")
	c.postRawForm(signForm(field{"If-Match", etag})).expectStatus(204)
}

func (c client) TestConditionOfCreationHoldsAtCompletion(t *testing.T) {
	var ids, parts []string
	for index := range 6 {
		ids = append(ids, c.createUpload("key", "If-None-Match: *"))
		parts = append(parts, c.uploadPart("key", ids[index], 1, strconv.Itoa(index)))
	}
	var statuses []int
	for _, result := range c.sendConcurrently(len(ids), func(sender client, index int) reply {
		return sender.completeUpload("key", ids[index], parts[index])
	}) {
		statuses = append(statuses, result.status)
	}
	require.ElementsMatch(t, []int{200, 412, 412, 412, 412, 412}, statuses)

	id := c.createUpload("key", "If-Match: "+helloETag)
	part := c.uploadPart("key", id, 1, "new")
	current := c.send("HEAD", "key", "").header.Get("ETag")
	for _, header := range []string{"X-Other: none", "If-Match: *", "If-Match: " + current} {
		c.completeUpload("key", id, part, header).expectError(412, "PreconditionFailed")
	}
	c.send("PUT", "key", "hello").expectStatus(200)
	c.completeUpload("key", id, part).expectStatus(200)
}

func (c client) TestConstraintsInQueryOfReadAndDelete(_ *testing.T) {
	c.send("PUT", "key", "hello", publicACLHeader).expectStatus(200)
	ifMatch := "key?If-Match=" + url.QueryEscape(helloETag)
	for _, reader := range []client{c, c.withoutCredentials()} {
		reader.send("GET", "key?If-Match=other", "").expectError(412, "PreconditionFailed")
		reader.send("GET", ifMatch+"&Range=bytes%3D1-2", "").expectBody("el")
		reader.send("GET", "key?range=all&digest=1", "", "Digest: sha-256=AA==").expectBody("hello")
	}
	c.send("GET", "key?tagging", "", "If-Match: other").expectError(501, "NotImplemented")
	c.send("GET", "", "", "If-None-Match: other", "Range: bytes=0-1").expectStatus(200)
	c.send("DELETE", ifMatch, "", "If-Match: other").expectError(400, "InvalidArgument")
	c.send("DELETE", ifMatch, "", "Content-MD5: "+computeContentMD5("")).expectStatus(204)
}

func (c client) TestRequestedChecksumIsStored(_ *testing.T) {
	const algorithm = "X-Amz-Checksum-Algorithm: CRC32"
	c.send("PUT", "key", "hello", algorithm, "X-Amz-Checksum-Crc64nvme: "+helloCRC64NVME).
		expectError(400, "InvalidRequest")
	c.send("PUT", "key", "hello", algorithm, "X-Amz-Checksum-Type: COMPOSITE").expectError(400, "InvalidRequest")
	c.send("PUT", "key", "hello", algorithm).expectStatus(200)
	c.send("HEAD", "key", "", "X-Amz-Checksum-Mode: ENABLED").expectHeader("x-amz-checksum-crc32", helloCRC32)
}

func (c client) TestDocumentWithIgnoredRestrictionIsRefused(_ *testing.T) {
	c.send("PUT", "?lifecycle", `<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter Prefix="tmp/"/>
		<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>`).expectError(400, "MalformedXML")

	grant := `"Effect":"Allow","Principal":"*","Action":"s3:ListBucket","Resource":"arn:aws:s3:::` + c.bucket + `"`
	for _, document := range []string{
		`{"Statement":{"Effect":"Deny"},"Statement":{` + grant + `}}`,
		`{"Statement":{"Effect":"Deny"},"\u017ftatement":{` + grant + `}}`,
		`{"Statement":[{"effect":"Deny",` + grant + `}]}`,
		`{"Statement":{` + grant + `,"Condition":{"StringLike":{"s3:prefix":"a"},"StringLike":{"s3:delimiter":"/"}}}}`,
		`{"Statement":{` + grant + `,"Condition":{"StringLike":{"s3:prefix":"a","s3:prefix":"*"}}}}`,
	} {
		c.send("PUT", "?policy", document).expectError(400, "MalformedPolicy")
	}
	c.send("PUT", "?policy", `{"Statement":[{`+grant+`},{`+grant+`}]}`).expectStatus(204)

	prefix := `{"expiration":"2100-01-01T00:00:00Z",`
	conditions := `"conditions":[{"bucket":"` + c.bucket + `"},{"key":"key"}`
	for document, status := range map[string]int{
		prefix + conditions + `]}`: 204,
		prefix + `"conditions":[["content-length-range",0,1]],` + conditions + `]}`: 400,
		prefix + `"condition":[["content-length-range",0,1]],` + conditions + `]}`:  400,
		prefix + conditions + `,{"key":"other","key":"key"}]}`:                      400,
	} {
		policy := base64.StdEncoding.EncodeToString([]byte(document))
		c.postForm(map[string]string{
			"key": "key", "AWSAccessKeyId": c.credentials.AccessKeyID, "policy": policy,
			"signature": c.computeVersion2Signature(policy),
		}, nil, "hello").expectStatus(status)
	}
}

func (c client) TestFormWithSecondFileIsRefused(_ *testing.T) {
	form := rawForm{content: "hello", trailingFields: []field{{"file", "second"}}}
	for name, value := range c.presignFormForKey("key", time.Minute) {
		form.leadingFields = append(form.leadingFields, field{name, value})
	}
	c.postRawForm(form).expectError(400, "MalformedPOSTRequest")
	c.send("GET", "key", "").expectError(404, "NoSuchKey")
}

func (c client) TestDateConditionInMailFormatIsApplied(_ *testing.T) {
	c.putKeys("key")
	for _, date := range []string{
		"Mon, 1 Jan 2001 00:00:00 GMT", "Mon, 01 Jan 2001 00:00:00 UTC", "Mon, 01 Jan 2001 00:00:00 +0000",
	} {
		c.send("GET", "key", "", "If-Unmodified-Since: "+date).expectError(412, "PreconditionFailed")
	}
	c.send("GET", "key", "", "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 EET").expectStatus(200)
}

func (c client) TestDateConditionSeesReturnOfOlderVersion(_ *testing.T) {
	c.enableVersioning()
	older := c.send("PUT", "key", "older").header.Get("x-amz-version-id")
	time.Sleep(time.Second)
	newer := c.send("PUT", "key", "newer").header.Get("x-amz-version-id")
	newerDate := c.send("HEAD", "key", "").header.Get("Last-Modified")
	c.send("DELETE", "key?versionId="+newer, "").expectStatus(204)
	olderDate := c.send("GET", "key", "", "If-Modified-Since: "+newerDate).expectBody("older").
		header.Get("Last-Modified")
	c.send("GET", "key", "", "If-Unmodified-Since: "+newerDate).expectError(412, "PreconditionFailed")
	c.send("PUT", "copy", "", c.formatSourceHeader("key"), "X-Amz-Copy-Source-If-Unmodified-Since: "+newerDate).
		expectError(412, "PreconditionFailed")

	c.send("GET", "key", "", "If-Modified-Since: "+olderDate).expectStatus(304)
	c.send("GET", "key", "", "If-Unmodified-Since: "+olderDate).expectBody("older")
	c.send("GET", "key?versionId="+older, "", "If-Modified-Since: "+newerDate).expectStatus(304)
}

func (c client) TestDateConditionSeesOverwriteWithinOneSecond(t *testing.T) {
	for _, isDeletedFirst := range []bool{false, true} {
		var key string
		var dates [2]string
		for attempt := 0; attempt == 0 || dates[0] != dates[1]; attempt++ {
			require.Less(t, attempt, 1000, "no two writes had the same date")
			key = fmt.Sprint("key-", isDeletedFirst, "-", attempt)
			for index := range dates {
				if isDeletedFirst {
					c.send("DELETE", key, "").expectStatus(204)
				}
				c.send("PUT", key, fmt.Sprint(index)).expectStatus(200)
				dates[index] = c.send("HEAD", key, "").header.Get("Last-Modified")
			}
		}
		c.send("GET", key, "", "If-Modified-Since: "+dates[0]).expectStatus(200).expectBody("1")
		c.send("GET", key, "", "If-Unmodified-Since: "+dates[0]).expectError(412, "PreconditionFailed")
	}
}

func (c client) TestDateConditionSeesARemovedNoncurrentVersionOfTheSameSecond(t *testing.T) {
	c.checkRemovedVersionOfTheSameSecond(t, false)
}

func (c client) TestDateConditionSeesARemovedVersionBehindADeleteMarker(t *testing.T) {
	c.checkRemovedVersionOfTheSameSecond(t, true)
}

func (c client) checkRemovedVersionOfTheSameSecond(t *testing.T, hasDeleteMarker bool) {
	c.enableVersioning()
	var key string
	var dates, versionIDs [2]string
	var markerIDs []string
	for attempt := 0; attempt == 0 || dates[0] != dates[1]; attempt++ {
		require.Less(t, attempt, 1000, "no two writes had the same date")
		key = fmt.Sprint("key-", attempt)
		for index := range dates {
			if hasDeleteMarker && index == 1 {
				markerIDs = []string{c.send("DELETE", key, "").expectStatus(204).header.Get("x-amz-version-id")}
			}
			versionIDs[index] = c.send("PUT", key, fmt.Sprint(index)).expectStatus(200).header.Get("x-amz-version-id")
			dates[index] = c.send("HEAD", key, "").expectStatus(200).header.Get("Last-Modified")
		}
	}
	time.Sleep(time.Second) // The third version needs a later date.
	newestID := c.send("PUT", key, "2").expectStatus(200).header.Get("x-amz-version-id")
	for _, versionID := range append(markerIDs, versionIDs[1], newestID) {
		c.send("DELETE", key+"?versionId="+versionID, "").expectStatus(204)
	}
	c.send("GET", key, "").expectBody("0")
	// The client has cached the body "1".
	require.NoError(t, checkStatus(c.send("GET", key, "", "If-Modified-Since: "+dates[1]), 200))
}

// minio-go repeats the upload's checksum type with each part.
func (c client) TestPartMayRepeatTheChecksumType(*testing.T) {
	id := c.createUpload("key", "X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT")
	target := "key?partNumber=1&uploadId=" + id
	c.send("PUT", target, "hello", "X-Amz-Checksum-Type: FULL_OBJECT").expectStatus(200)
	c.send("PUT", target, "hello", "X-Amz-Checksum-Type: COMPOSITE").expectError(400, "InvalidRequest")
}
