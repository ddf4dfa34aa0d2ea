package discovery

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
)

func TestNodeStaysATargetUntilItIsRemovedOrItsAddressIsReused(t *testing.T) {
	var status statusapi.Status
	var statusError error
	handler := &Handler{ReadStatus: func(context.Context) (*statusapi.Status, error) { return &status, statusError }}
	requestTargets := func(nodes ...statusapi.DataNodeStatus) *httptest.ResponseRecorder {
		status.DataNodes = nodes
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
		return response
	}
	requireTargets := func(expected string, nodes ...statusapi.DataNodeStatus) {
		t.Helper()
		require.JSONEq(t, expected, requestTargets(nodes...).Body.String())
	}
	up := statusapi.DataNodeStatus{Name: "old", State: "up", Zone: "a", MonitorAddress: "host:8101"}
	down := statusapi.DataNodeStatus{Name: "old", State: "down"}
	const target = `[{"targets": ["host:8101"], "labels": {"node_name": "old", "node_role": "data", "node_zone": "a"}}]`

	requireTargets(`[]`, down)
	requireTargets(target, up)
	statusError = errors.New("no leader")
	require.Equal(t, http.StatusServiceUnavailable, requestTargets().Code)
	statusError = nil
	requireTargets(target, down)
	requireTargets(target, down)
	requireTargets(`[]`, statusapi.DataNodeStatus{Name: "old", State: "retired"})
	requireTargets(target, up)
	requireTargets(`[]`)
	requireTargets(target, up)
	requireTargets(`[{"targets": ["host:8101"], "labels": {"node_name": "new", "node_role": "data"}}]`,
		down, statusapi.DataNodeStatus{Name: "new", State: "up", MonitorAddress: "host:8101"})
}
