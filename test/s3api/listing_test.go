package s3api

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listPages follows a listing to its end, alternating between gateways, and returns each page's entries.
func (c client) listPages(query string) (pages []string) {
	markerParameter, markerElement := "&marker=", "NextMarker"
	if strings.Contains(query, "list-type=2") {
		markerParameter, markerElement = "&continuation-token=", "NextContinuationToken"
	}
	for continuation := ""; ; c = c.withOtherGateway() {
		page := c.send("GET", query+continuation, "").expectStatus(200)
		pages = append(pages,
			strings.Join(append(page.findTexts("CommonPrefixes/Prefix"), page.findTexts("Contents/Key")...), " "))
		if page.findTexts("IsTruncated")[0] == "false" {
			return pages
		}
		continuation = markerParameter + url.QueryEscape(page.findTexts(markerElement)[0])
	}
}

func buildDeleteDocument(isQuiet bool, keys ...string) string {
	return fmt.Sprintf("<Delete><Quiet>%t</Quiet><Object><Key>%s</Key></Object></Delete>",
		isQuiet, strings.Join(keys, "</Key></Object><Object><Key>"))
}

func (c client) TestListingPages(t *testing.T) {
	c.putKeys("data/a/1", "data/a/2", "data/ab/3", "d1/x", "d1/y", "d2/x", "e", "a-b", "a/b", "a0")
	for _, version := range []string{"?", "?list-type=2&"} {
		require.Equal(t, []string{"data/a/1", "data/a/2", "data/ab/3"}, c.listPages(version+"prefix=data/a&max-keys=1"))
		require.Equal(t, []string{"a-b", "a/", "a0", "d1/", "d2/", "data/", "e"},
			c.listPages(version+"delimiter=/&max-keys=1"))
		require.Equal(t, []string{"a-b a/b a0"}, c.listPages(version+"prefix=a"))
		require.Equal(t, []string{""}, c.listPages(version+"max-keys=0"))
		c.send("GET", version+"max-keys=x", "").expectError(400, "InvalidArgument")
		c.send("GET", version+"max-keys=5000", "").expectTexts("MaxKeys", "1000")
	}
	c.send("GET", "?list-type=2&delimiter=/", "").expectTexts("KeyCount", "7")

	token := c.send("GET", "?list-type=2&prefix=d&max-keys=1", "").
		expectTexts("Contents/Key", "d1/x").findTexts("NextContinuationToken")[0]
	c.send("DELETE", "d1/x", "").expectStatus(204)
	c.withOtherGateway().send("GET", "?list-type=2&prefix=d&max-keys=1&continuation-token="+token, "").
		expectTexts("Contents/Key", "d1/y")
}

func (c client) TestListingURLEncoding(_ *testing.T) {
	c.putKeys("p q/a b", "p q/a+b", "p q/c&d", "p q/e")
	c.send("GET", "?encoding-type=url&prefix=p%20q/&delimiter=%26&marker=p%20&max-keys=3", "").
		expectTexts("EncodingType", "url").expectTexts("Contents/Key", "p%20q/a%20b", "p%20q/a%2Bb").
		expectTexts("Prefix", "p%20q/").expectTexts("Delimiter", "%26").expectTexts("Marker", "p%20").
		expectTexts("CommonPrefixes/Prefix", "p%20q/c%26").expectTexts("NextMarker", "p%20q/c%26")
}

func (c client) TestDeletedPrefixIsNotListed(_ *testing.T) {
	c.putKeys("deleted/a", "hidden/a", "kept/a")
	c.send("DELETE", "deleted/a", "").expectStatus(204)
	c.enableVersioning()
	c.send("DELETE", "hidden/a", "").expectStatus(204)
	c.send("GET", "?delimiter=/", "").expectTexts("CommonPrefixes/Prefix", "kept/")
}

func (c client) TestBatchDelete(_ *testing.T) {
	c.putKeys("a", "b", "c")
	c.send("DELETE", "missing", "").expectStatus(204)
	c.send("POST", "?delete", buildDeleteDocument(false, strings.Fields(strings.Repeat("a ", 1001))...)).
		expectError(400, "MalformedXML")
	c.send("POST", "?delete", "<Delete><Object><Key>a</Key></Object>").expectError(400, "MalformedXML")
	c.send("POST", "?delete", buildDeleteDocument(false, "a"), "X-Amz-Checksum-Crc32: "+helloCRC32).
		expectError(400, "BadDigest")
	c.send("GET", "?versions", "").expectTexts("Version/Key", "a", "b", "c").
		expectTexts("Version/VersionId", "null", "null", "null")

	c.send("POST", "?delete", buildDeleteDocument(false, "a", "missing", "a")).
		expectTexts("Deleted/Key", "a", "missing", "a")
	c.send("POST", "?delete", buildDeleteDocument(true, "b", strings.Repeat("k", 1025))).
		expectTexts("Deleted/Key").expectTexts("Error/Code", "KeyTooLongError")
	c.send("POST", "?delete", buildDeleteDocument(true, "")).expectTexts("Error/Code", "InvalidArgument")
	c.send("POST", "?delete", "<Delete><Object><Key>c</Key><ETag>0</ETag></Object></Delete>").
		expectTexts("Error/Code", "PreconditionFailed")
	c.send("POST", "?delete", "<Delete><Object><Key>c</Key><VersionId>null</VersionId></Object></Delete>").
		expectTexts("Deleted/VersionId", "null")
	c.send("GET", "?versions", "").expectStatus(200).expectTexts("Version/Key")
}

func (c client) TestBucketCreationAndDeletion(t *testing.T) {
	c.putKeys("key")
	c.send("DELETE", "", "").expectError(409, "BucketNotEmpty")
	c.send("PUT", "", "").expectStatus(200)
	c.send("PUT", "",
		"<CreateBucketConfiguration><LocationConstraint>eu-north-1</LocationConstraint></CreateBucketConfiguration>").
		expectError(409, "BucketAlreadyOwnedByYou")
	c.send("GET", "key", "").expectBody("key")
	c.send("DELETE", "key", "").expectStatus(204)
	c.send("DELETE", "?website", "").expectError(501, "NotImplemented")
	c.send("HEAD", "", "").expectStatus(200)
	require.Contains(t, c.listBuckets(), c.bucket)

	c.send("DELETE", "", "").expectStatus(204)
	c.withOtherGateway().send("PUT", "key", "hello").expectError(404, "NoSuchBucket")
	require.NotContains(t, c.listBuckets(), c.bucket)
	for _, c.bucket = range []string{"ab", "Upper", "a..b", "-ab", "192.0.2.1", strings.Repeat("a", 64)} {
		c.send("PUT", "", "").expectError(400, "InvalidBucketName")
	}
}

func (c client) listBuckets() []string {
	request := newUnsignedRequest(c.t, "GET", c.endpoint+"/", "")
	c.signRequest(request, "")
	return c.sendRequest(request).expectStatus(200).findTexts("Buckets/Bucket/Name")
}

func (c client) TestVersionsAndDeleteMarkers(t *testing.T) {
	const versionHeader = "x-amz-version-id"
	c.send("PUT", "key", "first").expectHeader(versionHeader, "")
	c.enableVersioning()
	second := c.send("PUT", "key", "second").header.Get(versionHeader)
	marker := c.send("DELETE", "key", "").expectHeader("x-amz-delete-marker", "true").header.Get(versionHeader)
	c.send("GET", "key", "").expectError(404, "NoSuchKey").expectHeader("x-amz-delete-marker", "true")
	c.send("GET", "key?versionId="+marker, "").expectError(405, "MethodNotAllowed")
	c.send("GET", "key?versionId=null", "").expectBody("first")
	c.send("GET", "key?versionId=x", "").expectError(400, "InvalidArgument")

	var listed []string
	for continuation := ""; ; {
		page := c.send("GET", "?versions&max-keys=1"+continuation, "")
		listed = append(append(listed, page.findTexts("Version/VersionId")...),
			page.findTexts("DeleteMarker/VersionId")...)
		if page.findTexts("IsTruncated")[0] == "false" {
			break
		}
		continuation = "&key-marker=key&version-id-marker=" + page.findTexts("NextVersionIdMarker")[0]
	}
	require.Equal(t, []string{marker, second, "null"}, listed)

	c.send("DELETE", "key?versionId="+marker, "").expectStatus(204)
	c.send("GET", "key", "").expectBody("second").expectHeader(versionHeader, second)
	c.send("DELETE", "key?versionId="+second, "").expectStatus(204)
	c.send("GET", "key?versionId="+second, "").expectError(404, "NoSuchVersion")
	c.send("GET", "key", "").expectBody("first")
}

func (c client) TestTagsAndLifecycleAreStored(t *testing.T) {
	c.send("PUT", "key", "hello", "X-Amz-Tagging: b=2&a=x%20y").expectStatus(200)
	c.send("GET", "key?tagging", "").expectTexts("TagSet/Tag/Value", "x y", "2")
	c.send("DELETE", "key?tagging", "").expectStatus(204)
	c.send("GET", "key?tagging", "").expectTexts("TagSet", "")

	c.send("PUT", "?lifecycle",
		"<LifecycleConfiguration><Rule><ID>r</ID><Status>Enabled</Status><Filter/>"+
			"<Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>").expectStatus(200)
	c.withOtherGateway().send("GET", "?lifecycle", "").expectTexts("Rule/Expiration/Days", "30")
	require.Contains(t, c.send("HEAD", "key", "").header.Get("x-amz-expiration"), `rule-id="r"`)
	c.send("DELETE", "?lifecycle", "").expectStatus(204)
	c.send("GET", "?lifecycle", "").expectError(404, "NoSuchLifecycleConfiguration")
}
