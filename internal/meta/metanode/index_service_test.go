package metanode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

func TestResponseKeepsTheLookupsThatFitIntoAMessage(t *testing.T) {
	const fittingCount = maxBlobsPerResponse/model.MaxBlobsPerObject - 1
	large := &model.Object{Blobs: make([]model.BlobRef, model.MaxBlobsPerObject)}
	small := &model.Object{Blobs: make([]model.BlobRef, 1)}
	results := []indexquery.QueryResult{{Object: small}}
	for range fittingCount + 1 {
		results = append(results, indexquery.QueryResult{Object: large})
	}
	results = append(results, indexquery.QueryResult{Object: small}, indexquery.QueryResult{})

	var budget responseBudget
	for i := range results {
		budget.admitObject(&results[i].Object, &results[i].Error)
	}
	for position, result := range results {
		if position == fittingCount+1 {
			require.Nil(t, result.Object)
			require.Equal(t, model.CodeOverloaded, result.Error.Code)
		} else {
			require.Nil(t, result.Error, "lookup %d", position)
		}
	}
	require.Less(t, len(codec.Marshal(results)), rpc.MaxMessageSize)
}
