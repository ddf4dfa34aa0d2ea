package s3api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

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

// The marker names the new null version, which precedes the version that the client has received.
func TestNullVersionMarkerRepeatsNoVersionAfterItsReplacement(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.putKeys("key")
	c.enableVersioning()
	newer := c.send("PUT", "key", "newer").header.Get("x-amz-version-id")
	c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").
		expectStatus(200)
	c.send("GET", "?versions", "").expectTexts("Version/VersionId", newer, "null")
	const nextPage = "?versions&key-marker=key&version-id-marker=null"
	c.send("GET", nextPage, "").expectStatus(200).expectTexts("Version/VersionId")

	c.send("PUT", "key", "replacement").expectStatus(200)
	var violation error
	if slices.Contains(c.send("GET", nextPage, "").findTexts("Version/VersionId"), newer) {
		violation = fmt.Errorf("the page after the null version repeats the version %q", newer)
	}
	require.NoError(t, violation)
	c.send("GET", nextPage, "").expectError(400, "InvalidArgument")
}

func TestNullVersionMarkerIsRefusedOnlyAfterItsPositionChanged(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	putOlderVersion := func() string {
		c.enableVersioning()
		id := c.send("PUT", "key", "older").header.Get("x-amz-version-id")
		c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").
			expectStatus(200)
		return id
	}
	older := putOlderVersion()
	c.putKeys("key")
	c.send("DELETE", "key", "").expectStatus(204)
	c.putKeys("key")
	const nextPage = "?versions&key-marker=key&version-id-marker=null"
	c.send("GET", nextPage, "").expectStatus(200).expectTexts("Version/VersionId", older)

	putOlderVersion()
	c.send("DELETE", "key?versionId=null", "").expectStatus(204)
	c.putKeys("key")
	c.send("GET", nextPage, "").expectError(400, "InvalidArgument")
}
