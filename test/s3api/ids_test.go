package s3api

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) TestReplacedPublicVersionCannotBeGuessed(t *testing.T) {
	c.enableVersioning()
	putPublic := func(body string) string {
		return c.send("PUT", "photo", body, "X-Amz-Acl: public-read").expectStatus(200).header.Get("x-amz-version-id")
	}
	original, redacted := putPublic("original"), putPublic("redacted")
	// Two counters would share their leading digits.
	require.NotEqual(t, original[:12], redacted[:12])

	anonymous := c.withoutCredentials().withOtherGateway()
	anonymous.send("GET", "photo?versionId="+original, "").
		expectBody("original").expectHeader("x-amz-version-id", original)
	anonymous.send("GET", "photo?versionId="+original[1:]+"0", "").expectError(403, "AccessDenied")
	c.send("GET", "photo?versionId="+original[1:]+"0", "").expectError(404, "NoSuchVersion")
	c.send("GET", "?versions&max-keys=1", "").expectTexts("Version/VersionId", redacted).
		expectTexts("NextVersionIdMarker", redacted)
	c.send("GET", "?versions&key-marker=photo&version-id-marker="+redacted, "").
		expectTexts("Version/VersionId", original)
}

func (c client) TestUploadIDCannotBeGuessed(t *testing.T) {
	first, second := c.createUpload("photo"), c.createUpload("photo")
	require.NotEqual(t, first[:12], second[:12])
	c.withOtherGateway().send("GET", "?uploads&key-marker=photo&upload-id-marker="+first, "").
		expectTexts("Upload/UploadId", second)
	c.send("DELETE", "photo?uploadId="+first[1:]+"0", "").expectError(404, "NoSuchUpload")
}

const raceRoundCount = 30

func (c client) TestSelfCopyKeepsConcurrentTagging(t *testing.T) {
	versioned := c.withNewBucket()
	versioned.enableVersioning()
	for _, c := range []client{c, versioned} {
		c.putKeys("photo")
		checkedCount := 0
		for round := range raceRoundCount {
			var requests sync.WaitGroup
			var copyStatus, taggingStatus int
			requests.Go(func() {
				copyStatus = c.send("PUT", "photo", "", c.formatSourceHeader("photo"),
					"X-Amz-Metadata-Directive: REPLACE").status
			})
			document := fmt.Sprintf("<Tagging><TagSet><Tag><Key>round</Key><Value>%d</Value></Tag></TagSet></Tagging>",
				round)
			requests.Go(func() { taggingStatus = c.withOtherGateway().send("PUT", "photo?tagging", document).status })
			requests.Wait()
			// On a loaded machine, the later of the two may be delayed for long enough to be refused.
			require.Subset(t, []int{200, 503}, []int{copyStatus, taggingStatus})
			if taggingStatus == 200 {
				c.send("GET", "photo?tagging", "").expectTexts("TagSet/Tag/Value", fmt.Sprint(round))
				checkedCount++
			}
		}
		require.Greater(t, checkedCount, raceRoundCount/2)
	}
}

func (c client) TestCopyOfOwnNullVersionKeepsConcurrentPut(t *testing.T) {
	checkedCount := 0
	for round := range raceRoundCount {
		c.send("PUT", "photo", strings.Repeat("old", 10_000)).expectStatus(200)
		var requests sync.WaitGroup
		requests.Go(func() {
			c.send("PUT", "photo", "", c.formatSourceHeader("photo?versionId=null"),
				"X-Amz-Metadata-Directive: REPLACE")
		})
		status := c.withOtherGateway().send("PUT", "photo", fmt.Sprint(round)).status
		requests.Wait()
		if status == 200 {
			c.send("GET", "photo", "").expectBody(fmt.Sprint(round))
			checkedCount++
		}
	}
	require.Greater(t, checkedCount, raceRoundCount/2)
}

func (c client) TestThousandLifecycleRulesAreStored(t *testing.T) {
	var document strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&document,
			"<Rule><ID>%0255d</ID><Filter><Prefix>users/%[1]d/</Prefix></Filter><Status>Enabled</Status>"+
				"<Expiration><Days>1</Days></Expiration></Rule>", index)
	}
	c.send("PUT", "?lifecycle", "<LifecycleConfiguration>"+document.String()+"</LifecycleConfiguration>").
		expectStatus(200)
	require.Len(t, c.withOtherGateway().send("GET", "?lifecycle", "").expectStatus(200).findTexts("Rule/ID"), 1000)
}
