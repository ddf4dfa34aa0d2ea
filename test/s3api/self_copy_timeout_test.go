package s3api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

// A paused owner stands for the time that the bytes of a large object take. A change of the index alone needs none.
func TestKnownBugSelfCopyOutlastsAReadTimeout(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.send("PUT", "key", strings.Repeat("a", 1<<20)).expectStatus(200)
	owner := c.cluster.ListNames(harness.RoleData)[0]
	c.cluster.Pause(owner)
	defer c.cluster.Resume(owner)

	client := *c.httpClient
	client.Timeout = 3 * time.Second
	response, err := client.Do(c.newRequest("PUT", "key", "",
		c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE", "Content-Type: video/mp4"))
	if err == nil {
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("the copy got status %d", response.StatusCode)
		}
	}
	knownbug.ExpectFailure(t, err)
}
