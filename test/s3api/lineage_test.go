package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) TestHeadBucketReturnsTheLineage(t *testing.T) {
	require.Regexp(t, `^\d+$`, c.send("HEAD", "", "").expectStatus(200).header.Get("X-Photostore-Lineage"))
}
