package s3api

import "testing"

// The client continues after the last version that it has received, instead of at NextVersionIdMarker.
func TestNullVersionMarkerRepeatsNoVersionAfterItsDelete(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.putKeys("key")
	c.enableVersioning()
	newer := c.send("PUT", "key", "newer").header.Get("x-amz-version-id")
	c.send("GET", "?versions", "").expectTexts("Version/VersionId", newer, "null")
	const nextPage = "?versions&key-marker=key&version-id-marker=null"
	c.send("GET", nextPage, "").expectStatus(200).expectTexts("Version/VersionId")

	c.send("DELETE", "key?versionId=null", "").expectStatus(204)
	c.send("GET", nextPage, "").expectError(400, "InvalidArgument")

	// A client that deletes each page before it lists the next needs no position.
	c.send("DELETE", "key?versionId="+newer, "").expectStatus(204)
	c.putKeys("later")
	c.send("GET", nextPage, "").expectStatus(200).expectTexts("Version/Key", "later")
}
