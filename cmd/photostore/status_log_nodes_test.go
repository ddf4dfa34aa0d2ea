package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
)

func TestStatusStatesTheQuorumOfAWideSetOfLogNodes(t *testing.T) {
	log := &statusapi.LogNodes{Nodes: make([]statusapi.LogNode, 9), QuorumSize: 3, FailureDomain: "zone"}
	require.Contains(t, formatLogNodes(log), "a change needs 3 in more than one zone")
	log.IsWide = true
	require.Contains(t, formatLogNodes(log), "a change needs 3, with two outside any one zone")
}
