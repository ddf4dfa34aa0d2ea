package metaclient

import (
	"context"
	"math/rand/v2"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// LookUpUnconfirmed returns one member's possibly stale version of a key, or nil.
func (c *Client) LookUpUnconfirmed(ctx context.Context, bucket, key string) *model.Object {
	response, index, err := c.unconfirmed.submit(ctx, indexquery.ResolveQuery{Bucket: bucket, Key: key})
	if err != nil {
		return nil
	}
	return response.Results[index].Object
}

func (c *Client) sendUnconfirmedLookups(ctx context.Context, lookups []indexquery.ResolveQuery) (*wire.ReadResponse, error) {
	request := wire.ReadRequest{Queries: make([]indexquery.Query, len(lookups)), IsUnconfirmed: true}
	for index := range lookups {
		request.Queries[index].Resolve = &lookups[index]
	}
	ctx, cancel := context.WithTimeout(ctx, maxHedgeDelay/4)
	defer cancel()
	addresses := c.router.getAddresses()
	return wire.MethodRead.Call(ctx, c.transport, addresses[rand.IntN(len(addresses))], &request)
}
