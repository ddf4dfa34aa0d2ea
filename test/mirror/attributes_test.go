package mirror

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestUnicodeSpacesAndLongTagsAreMirrored(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket := s.source.CreateVersionedBucket("photos")
	const caption = "\u3000山田\u3000太郎"
	_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: new("spaces"), Body: strings.NewReader("hello"),
		Metadata: map[string]string{"caption": caption}, ContentDisposition: new(caption),
	})
	require.NoError(t, err)

	bucket.PutRandomObject("tags", 10)
	var tags []types.Tag
	for index := range 10 {
		tags = append(tags,
			types.Tag{Key: new(fmt.Sprint(index, strings.Repeat("字", 127))), Value: new(strings.Repeat("字", 256))})
	}
	_, err = bucket.Client.PutObjectTagging(t.Context(),
		&s3.PutObjectTaggingInput{Bucket: &bucket.Name, Key: new("tags"), Tagging: &types.Tagging{TagSet: tags}})
	require.NoError(t, err)
	s.startMirror("photos")
	s.requireConvergence("photos")
}

func TestUnusualContentHeadersAreMirrored(t *testing.T) {
	s, _ := startSites(t, smallCluster)
	bucket := s.source.CreateVersionedBucket("photos")
	bucket.PutRandomObject("original", 10)
	for _, input := range []s3.CopyObjectInput{
		{Key: new("largest"), ContentDisposition: new(strings.Repeat("x", 6<<10))},
		{Key: new("encoding"), ContentEncoding: new("my-aws-chunked"), StorageClass: types.StorageClassGlacierIr},
	} {
		input.Bucket, input.CopySource = &bucket.Name, new(bucket.Name+"/original")
		input.MetadataDirective = types.MetadataDirectiveReplace
		_, err := bucket.Client.CopyObject(t.Context(), &input)
		require.NoError(t, err)
	}
	s.startMirror("photos", "--storage-classes")
	s.requireConvergence("photos")
	mirrored, err := s.destination.HeadObject(t.Context(),
		&s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("encoding")})
	require.NoError(t, err)
	require.Equal(t, types.StorageClassGlacierIr, mirrored.StorageClass)
}
