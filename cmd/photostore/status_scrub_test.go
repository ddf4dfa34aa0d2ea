package main

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"photostore/internal/cluster/statusapi"
)

func TestScrubLineShowsTheOldestVerificationOfTheCopiesThatCount(t *testing.T) {
	nodes := []statusapi.DataNodeStatus{
		{State: "up", VnodeCount: 1},
		{State: "down", VnodeCount: 1, BlobCount: 1},
		{State: "up", VnodeCount: 1, BlobCount: 1, VerificationAgeSeconds: 7200},
		{State: "slow", VnodeCount: 1, BlobCount: 1, VerificationAgeSeconds: 60},
		{State: "up", VnodeCount: 1, BlobCount: 1},
	}
	assert.Empty(t, formatScrub(nodes[:2]))
	assert.Equal(t, "every copy was written or verified in the last 2h0m0s", formatScrub(nodes[:4]))
	assert.Equal(t, "the first pass is in progress on 1 data node", formatScrub(nodes))
}
