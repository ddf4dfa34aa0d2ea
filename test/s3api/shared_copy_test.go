package s3api

import (
	"strings"
	"testing"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// No blob can be written while an owner is paused, so only a change of the index succeeds.
func TestCopyMovesNoBytes(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.send("PUT", "key", strings.Repeat("a", 1<<20), "Cache-Control: no-cache").expectStatus(200)
	c.send("PUT", "large", strings.Repeat("a", model.MaxContentSize+1), "X-Amz-Meta-Camera: x100").expectStatus(200)
	versioned := c.withNewBucket()
	versioned.enableVersioning()
	owner := c.cluster.ListNames(harness.RoleData)[0]
	c.cluster.Pause(owner)
	defer c.cluster.Resume(owner)

	c.send("PUT", "key", "", c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE",
		"Content-Type: video/mp4").expectStatus(200)
	c.send("PUT", "large", "", c.formatSourceHeader("large"), "X-Amz-Metadata-Directive: REPLACE").expectStatus(200)
	c.send("PUT", "other", "", c.formatSourceHeader("key"), infrequentClassHeader).expectStatus(200)
	versioned.send("PUT", "key", "", c.formatSourceHeader("large"), "X-Amz-Server-Side-Encryption: AES256").
		expectStatus(200)
	versioned.send("PUT", "key", "", versioned.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE",
		"Cache-Control: max-age=60").expectStatus(200)
}
