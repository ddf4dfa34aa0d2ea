package s3api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The copy reads its source for the new checksum. If it is quicker than the policy, the listing shows it.
func TestCopyCommitsOnlyWhileItsSourceIsAllowed(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.send("PUT", "source", generateBody(32<<20)).expectStatus(200)
	for _, target := range []client{c, c.withNewBucket()} {
		for _, denied := range []string{"other", "source"} {
			key := "copy-beside-" + denied
			result := c.sendConcurrently(2, func(sender client, index int) reply {
				if index == 0 {
					sender.bucket = target.bucket
					return sender.send("PUT", key, "",
						c.formatSourceHeader("source"), "X-Amz-Checksum-Algorithm: SHA256")
				}
				time.Sleep(20 * time.Millisecond)
				sender.send("PUT", "?policy", buildPolicy(c.buildStatement("Deny", "GetObject", "/"+denied, everyone)))
				sender.bucket = target.bucket
				return sender.send("GET", "?prefix="+key, "")
			})
			require.Equal(t, 200, result[1].status)
			if denied == "source" && len(result[1].findTexts("Contents/Key")) == 0 {
				result[0].expectDenial()
			} else {
				result[0].expectStatus(200)
			}
			c.send("DELETE", "?policy", "").expectStatus(204)
		}
	}
}
