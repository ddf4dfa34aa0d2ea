package deletions

import (
	"fmt"
	"strings"
	"testing"

	"photostore/test/knownbug"
)

func TestKnownBugReencryptionMissesAPutInProgress(t *testing.T) {
	c := startSmallCluster(t)
	finishPut := startLargePut(t, c.CreateBucket("photos"))
	c.Run("data-key", "rotate", "--now")
	c.Run("data-key", "reencrypt")
	finishPut()
	var violation error
	if output := c.Run("data-key", "reencrypt"); strings.Contains(output, "Re-encrypted 1 ") {
		violation = fmt.Errorf("a second run found a version under the former key: %s", output)
	}
	knownbug.ExpectFailure(t, violation)
}
