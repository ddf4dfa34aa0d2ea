package s3api

import (
	"testing"

	"photostore/test/knownbug"
)

// An application signs a caption with a line break, and the user sends its second line as a further field.
func TestKnownBugVersion2URLGainsMetadata(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	knownbug.ExpectFailure(t, checkStatus(c.sendSplitCaption(field{"x-amz-meta-role", "owner"}), 400))
}
