package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

func TestNodeThatSeveralMembersRefuseIsListedOnce(t *testing.T) {
	release := wire.MemberRelease{RefusedProcesses: []wire.RefusedProcess{
		{PeerHost: "192.0.2.7", Format: model.Format5},
		{PeerHost: "192.0.2.7", Format: model.Format5, Address: "data-4:1"},
	}}
	require.Equal(t, []statusapi.RefusedNode{{
		Name: "data-4", Address: "data-4:1", Host: "host-4",
		Reason: "it runs an outdated release with format 5, and needs release " + model.Release,
	}}, listRefusedNodes([]Member{{"meta-1", release}, {"meta-2", release}},
		[]statusapi.DataNodeStatus{{Name: "data-4", Address: "data-4:1", Host: "host-4"}}))
}

func TestUnnamedProcessIsListedOnlyWhileItKeepsCalling(t *testing.T) {
	var table refusalTable
	process, now := wire.RefusedProcess{PeerHost: "192.0.2.7", Format: model.Format4}, time.Now()
	for end := now.Add(minUnnamedRefusalTime); !now.After(end); now = now.Add(time.Second) {
		require.Empty(t, table.listProcesses(now))
		table.recordRefusal(process, now)
	}
	release := wire.MemberRelease{RefusedProcesses: table.listProcesses(now)}
	require.Equal(t, "192.0.2.7", listRefusedNodes([]Member{{"meta-1", release}}, nil)[0].Address)
	require.Empty(t, table.listProcesses(now.Add(refusalTimeout)))
}
