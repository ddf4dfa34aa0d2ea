package metanode

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// gatewayRegistry holds the last report of each gateway that is up. The zero value is empty.
type gatewayRegistry struct {
	mutex   sync.Mutex
	reports map[model.GatewayID]gatewayReport
}

type gatewayReport struct {
	status     statusapi.GatewayStatus
	receivedAt time.Time
}

func (r *gatewayRegistry) recordReport(status statusapi.GatewayStatus, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports == nil {
		r.reports = map[model.GatewayID]gatewayReport{}
	}
	status.IsUp, status.Release = true, cmp.Or(status.Release, model.OldestServedRelease)
	r.reports[model.GatewayID{Name: status.Name, Address: status.Address}] = gatewayReport{status, now}
}

// listGateways returns the gateways that are up, and as down the others in expected, in name order.
func (r *gatewayRegistry) listGateways(now time.Time, expected []model.GatewayID) []statusapi.GatewayStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.reports, func(_ model.GatewayID, report gatewayReport) bool {
		return now.Sub(report.receivedAt) >= wire.GatewayTimeout
	})
	gateways := []statusapi.GatewayStatus{}
	for _, report := range r.reports {
		gateways = append(gateways, report.status)
	}
	for _, id := range expected {
		if _, isUp := r.reports[id]; !isUp {
			gateways = append(gateways, statusapi.GatewayStatus{Name: id.Name, Address: id.Address})
		}
	}
	slices.SortFunc(gateways, func(a, b statusapi.GatewayStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return gateways
}

// runGatewayUpdates stores each new gateway in the index, so that every later leader reports its absence.
func (n *leaderTerm) runGatewayUpdates(ctx context.Context) {
	wait.Repeat(ctx, maintenanceInterval, func() {
		stored, update := n.index.ListGateways(), &indexcmd.UpdateGateways{}
		for _, gateway := range n.gateways.listGateways(time.Now(), nil) {
			if id := (model.GatewayID{Name: gateway.Name, Address: gateway.Address}); !slices.Contains(stored, id) {
				update.Add = append(update.Add, id)
			}
		}
		if len(update.Add) > 0 {
			n.commitMaintenance(ctx, []indexcmd.Command{{UpdateGateways: update}})
		}
	})
}
