package metaclient

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFindLikelyStripeNeedsOnlyOneMember(t *testing.T) {
	for name, failMember := range map[string]func(context.Context) error{
		"frozen":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"failing": func(context.Context) error { return model.Errorf(model.CodeUnavailable, "the index is closed") },
	} {
		t.Run(name, func(t *testing.T) {
			client := startFakeGroup(t, &fakeGroup{
				onLocate: func(ctx context.Context, memberIndex int, blobs []model.BlobID) ([]*model.Stripe, error) {
					if memberIndex == 0 {
						return nil, failMember(ctx)
					}
					stripes := make([]*model.Stripe, len(blobs))
					for index, blob := range blobs {
						if blob[0]%2 == 0 {
							stripes[index] = &model.Stripe{ID: blob}
						}
					}
					return stripes, nil
				},
			})
			var lookups sync.WaitGroup
			for number := range byte(50) {
				lookups.Go(func() {
					stripe, err := client.FindLikelyStripe(t.Context(), model.BlobID{number})
					if assert.NoError(t, err) && assert.Equal(t, number%2 == 0, stripe != nil) && stripe != nil {
						assert.Equal(t, model.BlobID{number}, stripe.ID)
					}
				})
			}
			lookups.Wait()
		})
	}
}

func TestFindLikelyStripeFailsWithTheMembersError(t *testing.T) {
	client := startFakeGroup(t, &fakeGroup{
		onLocate: func(context.Context, int, []model.BlobID) ([]*model.Stripe, error) {
			return nil, model.Errorf(model.CodeInternal, "the index is closed")
		},
	})
	_, err := client.FindLikelyStripe(t.Context(), model.BlobID{})
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.ErrorContains(t, err, "the index is closed")
}
