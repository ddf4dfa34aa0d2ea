package s3api

import (
	"fmt"
	"testing"

	"photostore/test/knownbug"
)

// The client continues after the last version that it has received, instead of at NextVersionIdMarker.
func TestKnownBugNullVersionMarkerRepeatsVersionsAfterItsDelete(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.putKeys("key")
	c.enableVersioning()
	newer := c.send("PUT", "key", "newer").header.Get("x-amz-version-id")
	c.send("GET", "?versions", "").expectTexts("Version/VersionId", newer, "null")
	const nextPage = "?versions&key-marker=key&version-id-marker=null"
	c.send("GET", nextPage, "").expectStatus(200).expectTexts("Version/VersionId")

	c.send("DELETE", "key?versionId=null", "").expectStatus(204)
	var violation error
	if repeated := c.send("GET", nextPage, "").expectStatus(200).findTexts("Version/VersionId"); len(repeated) > 0 {
		violation = fmt.Errorf("the page after the null version repeats the versions %q", repeated)
	}
	knownbug.ExpectFailure(t, violation)
}
