package apply

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func TestLargeLifecycleDocumentsHaveACommonLimit(t *testing.T) {
	documents := map[model.DocumentKind][]byte{model.DocumentLifecycle: make([]byte, MaxLifecycleDocumentSize)}
	loaded := new(Transaction)
	loaded.Format = model.Format2
	loaded.ConfigRecords = &rows.ConfigRecords{
		BucketsByName: map[string]*model.Bucket{}, BucketsByID: map[model.BucketID]*model.Bucket{},
	}
	for id := range model.BucketID(maxLargeDocumentBytes / MaxLifecycleDocumentSize) {
		bucket := &model.Bucket{ID: id + 1, Name: fmt.Sprint(id), Documents: documents}
		require.NoError(t, loaded.validateBucket(bucket))
		loaded.AddBucket(bucket)
	}
	require.NoError(t, loaded.validateBucket(&model.Bucket{ID: 1, Documents: documents}))
	require.Equal(t, model.CodeInvalidRequest, model.CodeOf(loaded.validateBucket(&model.Bucket{Documents: documents})))
}

func TestParsedRulesCountTowardsTheCommonLimitFromFormat6(t *testing.T) {
	const size = 1 << 20
	documents := map[model.DocumentKind][]byte{model.DocumentLifecycle: make([]byte, size)}
	rules := []model.LifecycleRule{{Prefix: string(make([]byte, size-ruleBytes))}}
	loaded := new(Transaction)
	loaded.Format = model.Format6
	loaded.ConfigRecords = &rows.ConfigRecords{
		BucketsByName: map[string]*model.Bucket{}, BucketsByID: map[model.BucketID]*model.Bucket{},
	}
	for id := range model.BucketID(maxBucketMemoryBytes / (2 * size)) {
		bucket := &model.Bucket{ID: id + 1, Name: fmt.Sprint(id), Documents: documents, Lifecycle: rules}
		require.NoError(t, loaded.validateBucket(bucket))
		loaded.AddBucket(bucket)
	}
	for _, refused := range []*model.Bucket{{Documents: documents}, {Notifications: []model.NotificationRule{{}}}} {
		require.Equal(t, model.CodeInvalidRequest, model.CodeOf(loaded.validateBucket(refused)))
	}
	blocked := &model.Bucket{ID: 1, Lifecycle: rules, Documents: map[model.DocumentKind][]byte{
		model.DocumentLifecycle:         documents[model.DocumentLifecycle],
		model.DocumentPublicAccessBlock: make([]byte, 400),
	}}
	require.NoError(t, loaded.validateBucket(blocked), "a small document is never refused")

	loaded.Format = model.Format5
	require.NoError(t, loaded.validateBucket(&model.Bucket{Documents: documents, Lifecycle: rules}))
}

func TestAllBucketSettingsHaveACommonLimitFromFormat4(t *testing.T) {
	large := map[model.DocumentKind][]byte{model.DocumentCORS: make([]byte, MaxDocumentSize)}
	loaded := new(Transaction)
	loaded.Format = model.Format4
	loaded.ConfigRecords = &rows.ConfigRecords{
		BucketsByName: map[string]*model.Bucket{}, BucketsByID: map[model.BucketID]*model.Bucket{},
	}
	for id := range model.BucketID(maxLargeDocumentBytes / MaxDocumentSize) {
		bucket := &model.Bucket{ID: id + 1, Name: fmt.Sprint(id), Documents: large}
		require.NoError(t, loaded.validateBucket(bucket))
		loaded.AddBucket(bucket)
	}
	require.Equal(t, model.CodeInvalidRequest, model.CodeOf(loaded.validateBucket(&model.Bucket{Documents: large})))
	require.NoError(t, loaded.validateBucket(&model.Bucket{ID: 1, Documents: map[model.DocumentKind][]byte{
		model.DocumentCORS: large[model.DocumentCORS], model.DocumentPublicAccessBlock: make([]byte, 400),
	}}), "a small document is never refused")

	loaded.Format = model.Format3
	require.NoError(t, loaded.validateBucket(&model.Bucket{Documents: large}))
}
