package blobstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestBlobThatMeetsTheFillLimitIsAdmittedAtALaterMiss(t *testing.T) {
	t.Parallel()
	var admission cacheAdmission
	for index := range maxConcurrentFills {
		id := model.BlobID{byte(index)}
		require.False(t, admission.tryBeginFill(id), "first miss")
		require.True(t, admission.tryBeginFill(id), "second miss")
	}
	id := model.BlobID{maxConcurrentFills}
	for range 3 {
		require.False(t, admission.tryBeginFill(id))
	}
	admission.endFill()
	require.True(t, admission.tryBeginFill(id))
}
