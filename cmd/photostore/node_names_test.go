package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

func TestRetirementFailsOnceTheNameBelongsToAnotherDisk(t *testing.T) {
	status := &statusapi.Status{DataNodes: []statusapi.DataNodeStatus{
		{ID: 1, Name: "data-1", State: "replaced"}, {ID: 2, Name: "data-1", State: "up"},
	}}
	require.ErrorContains(t, checkNamesUnchanged(status, []model.NodeID{1}, []string{"data-1"}), "do not switch off")
	require.NoError(t, checkNamesUnchanged(status, []model.NodeID{2}, []string{"data-1"}))
}
