package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestCopyMovesNoBytes(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.send("PUT", "key", strings.Repeat("a", 1<<20), "Cache-Control: no-cache").expectStatus(200)
	c.send("PUT", "large", strings.Repeat("a", model.MaxContentSize+1), "X-Amz-Meta-Camera: x100").expectStatus(200)
	versioned := c.withNewBucket()
	versioned.enableVersioning()
	index := c.cluster.ConnectMetadata()
	getBlobs := func(bucket, key string) []model.BlobRef {
		resolution, err := index.Resolve(t.Context(), "", bucket, key, model.LatestVersion)
		require.NoError(t, err)
		return resolution.Object.Blobs
	}
	smallBlobs, largeBlobs := getBlobs(c.bucket, "key"), getBlobs(c.bucket, "large")

	c.send("PUT", "key", "", c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE",
		"Content-Type: video/mp4").expectStatus(200)
	c.send("PUT", "large", "", c.formatSourceHeader("large"), "X-Amz-Metadata-Directive: REPLACE").expectStatus(200)
	c.send("PUT", "other", "", c.formatSourceHeader("key"), infrequentClassHeader).expectStatus(200)
	versioned.send("PUT", "key", "", c.formatSourceHeader("large"), "X-Amz-Server-Side-Encryption: AES256").
		expectStatus(200)
	versioned.send("PUT", "key", "", versioned.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE",
		"Cache-Control: max-age=60").expectStatus(200)
	require.Equal(t, smallBlobs, getBlobs(c.bucket, "key"))
	require.Equal(t, smallBlobs, getBlobs(c.bucket, "other"))
	require.Equal(t, largeBlobs, getBlobs(c.bucket, "large"))
	require.Equal(t, largeBlobs, getBlobs(versioned.bucket, "key"))
}
