package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func TestBucketRangeSelectsOnePage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	listNames := func(selected indexquery.BucketRange) (names []string) {
		for _, bucket := range f.query(indexquery.Query{ListBuckets: true, BucketRange: &selected}).Buckets {
			names = append(names, bucket.Name)
		}
		return names
	}
	for _, name := range []string{"b-2", ".internal", "a", "b-1", "c"} {
		f.createBucket(model.Bucket{Name: name})
	}
	require.Equal(t, []string{"a", "b-1"}, listNames(indexquery.BucketRange{Limit: 2}))
	require.Equal(t, []string{"b-2", "c"}, listNames(indexquery.BucketRange{After: "b-1", Limit: 9}))
	require.Equal(t, []string{"b-1", "b-2"}, listNames(indexquery.BucketRange{Prefix: "b", Limit: 9}))
	require.Empty(t, listNames(indexquery.BucketRange{Prefix: "b", After: "b-2", Limit: 9}))
	f.createBucket(model.Bucket{Name: "b"})
	require.Equal(t, []string{"b"}, listNames(indexquery.BucketRange{Prefix: "b", Limit: 1}))
}

func TestPageOfLargeRowsEndsEarlyAndOmitsAttributes(t *testing.T) {
	t.Parallel()
	const attributeBytes, keyCount = 8 << 10, 600
	attributes := model.Attributes{Headers: []model.Pair{{Name: "name", Value: strings.Repeat("v", attributeBytes)}}}
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.commitMany(2*keyCount, func(index int) indexcmd.Command {
		key := fmt.Sprint(index / 2)
		if index%2 == 0 {
			upload := model.Upload{Key: key, Attributes: attributes}
			return indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{Bucket: bucket, Upload: upload}}
		}
		put := f.buildPut(bucket, key)
		put.PutObject.Object.Attributes = attributes
		return put
	})
	listRange := indexquery.ListRange{Bucket: bucket, Limit: model.MaxListCount}

	uploads := f.query(indexquery.Query{ListUploads: &indexquery.ListUploadsQuery{Range: listRange}}).Uploads
	require.LessOrEqual(t, len(uploads.Uploads), indexquery.MaxPageBytes/attributeBytes)
	require.Less(t, len(codec.Marshal(uploads)), 100*len(uploads.Uploads))
	next := &indexquery.ListUploadsQuery{Range: listRange, AfterUpload: uploads.NextUpload}
	next.Range.After = uploads.NextKey
	require.Len(t, f.query(indexquery.Query{ListUploads: next}).Uploads.Uploads, keyCount-len(uploads.Uploads))

	first := f.query(indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{Range: listRange}}).Objects
	require.True(t, first.IsTruncated)
	listRange.After = first.NextKey
	second := f.query(indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{Range: listRange}}).Objects
	require.Equal(t, keyCount, len(first.Objects)+len(second.Objects))
}
