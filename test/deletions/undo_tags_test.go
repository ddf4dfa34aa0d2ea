package deletions

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

func TestKnownBugUndoKeepsALaterChangeOfTags(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	photos.PutRandomObject("photo", 10)
	target := markTime()
	_, err := photos.Client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
		Bucket: &photos.Name, Key: new("photo"),
		Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: new("expired")}}},
	})
	require.NoError(t, err)
	runUndo(t, c, target, "photos")
	output, err := photos.Client.GetObjectTagging(t.Context(),
		&s3.GetObjectTaggingInput{Bucket: &photos.Name, Key: new("photo")})
	require.NoError(t, err)
	var violation error
	if count := len(output.TagSet); count > 0 {
		violation = fmt.Errorf("the object has %d tags after the undo, and had none at its target time", count)
	}
	knownbug.ExpectFailure(t, violation)
}
