package deletions

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestVersionsGoneTimeIsPrintedOnlyWhenNoBucketHasAVersion(t *testing.T) {
	c := startSmallCluster(t)
	c.CreateVersionedBucket("avatars")
	photos := c.CreateVersionedBucket("photos")
	photos.PutRandomObject("photo", 10)
	photos.PutRandomObject("photo", 10)
	before, pattern := "--before="+markTime().Format(time.RFC3339Nano), regexp.MustCompile(`--versions-gone \S+`)
	require.NotRegexp(t, pattern, c.TryRun("check-erased", before).Stdout)
	require.Contains(t, c.TryRun("check-erased", before, "--versions-gone=0s").Stdout, "too early")

	removeVersions(t, photos, harness.ListVersions(t, photos)[1].VersionId)
	matches := pattern.FindAllString(c.TryRun("check-erased", before).Stdout, -1)
	require.Len(t, matches, 2)
	require.Equal(t, matches[0], matches[1])
}
