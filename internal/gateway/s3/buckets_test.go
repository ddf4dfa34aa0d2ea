package s3

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/sigv4"
)

// bucketIndex has model.MaxBucketCount buckets, and records the work of the queries.
type bucketIndex struct {
	Index
	handler *Handler
	// ignoresRange is the behaviour of release 0.5.0.
	ignoresRange     bool
	returnedCount    int
	isQueryUncharged bool
}

func (x *bucketIndex) Query(
	_ context.Context, query indexquery.Query,
) (result indexquery.QueryResult, _ indexquery.State, _ error) {
	for number := range model.MaxBucketCount {
		name, selected := fmt.Sprintf("bucket-%04d", number), query.BucketRange
		if selected == nil || x.ignoresRange ||
			name > selected.After && strings.HasPrefix(name, selected.Prefix) && len(result.Buckets) < selected.Limit {
			result.Buckets = append(result.Buckets, model.Bucket{Name: name})
		}
	}
	x.returnedCount += len(result.Buckets)
	x.isQueryUncharged = x.isQueryUncharged || x.handler.listingGate.GetUtilization() == 0
	return result, indexquery.State{}, nil
}

func TestListBucketsReadsAndChargesOnlyWhatItNeeds(t *testing.T) {
	for _, test := range []struct {
		query, visibleBucket, expectedText string
		expectedCount, maxReturnedCount    int
	}{
		{"max-buckets=1", model.AllBuckets, "<ContinuationToken>bucket-0000<", 1, 2},
		{"max-buckets=2&continuation-token=bucket-9997", model.AllBuckets, "</Buckets></List", 2, 2},
		{"prefix=bucket-12", model.AllBuckets, "<Name>bucket-1299<", 100, 100},
		{"", model.AllBuckets, "</Buckets></List", 10_000, 11_000},
		{"max-buckets=1", "bucket-9999", "<Name>bucket-9999<", 1, 10_002},
	} {
		for _, ignoresRange := range []bool{false, true} {
			index, recorder := &bucketIndex{ignoresRange: ignoresRange}, httptest.NewRecorder()
			index.handler = NewHandler(Config{Index: index})
			r := &request{Request: httptest.NewRequest(http.MethodGet, "/", nil), response: response{writer: recorder}}
			var err error
			r.query, err = sigv4.ParseQuery(test.query)
			require.NoError(t, err)
			r.caller.AccessKey = &model.AccessKey{Rights: map[string]model.Right{test.visibleBucket: model.RightRead}}
			require.NoError(t, index.handler.listBuckets(r))
			require.Equal(t, test.expectedCount, strings.Count(recorder.Body.String(), "<Bucket>"), test.query)
			require.Contains(t, recorder.Body.String(), test.expectedText)
			require.False(t, index.isQueryUncharged)
			require.True(t, ignoresRange || index.returnedCount <= test.maxReturnedCount, test.query)
		}
	}
}
