package metanode

import (
	"context"
	"sync"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/index"
)

// lifecycleRequests passes the requests for a lifecycle scan to the maintenance loop, and its progress back.
type lifecycleRequests struct {
	mutex                         sync.Mutex
	requestedIndex, finishedIndex model.LogIndex
}

// exchange runs between two steps of planner, when all that it has planned is committed or discarded.
func (l *lifecycleRequests) exchange(planner *index.MaintenancePlanner) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.finishedIndex = max(l.finishedIndex, planner.GetLifecycleScanIndex())
	if l.finishedIndex < l.requestedIndex {
		planner.RequestLifecycleScan(l.requestedIndex)
	}
}

func (n *node) scanLifecycle(
	_ context.Context, _ *controller.Runner, request *wire.ScanLifecycleRequest,
) (*wire.ScanLifecycleResponse, error) {
	if n.index.GetSettings().IsClosed {
		return nil, model.Errorf(model.CodeInvalidRequest, "no lifecycle rule runs until `photostore open`")
	}
	l := &n.lifecycle
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestedIndex = max(l.requestedIndex, min(request.MinIndex, n.index.GetState().Index))
	return &wire.ScanLifecycleResponse{IsFinished: l.finishedIndex >= request.MinIndex}, nil
}
