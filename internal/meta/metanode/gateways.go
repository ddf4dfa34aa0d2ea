package metanode

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

const (
	// gatewayDownDelay is the silence after which a gateway is reported as down.
	gatewayDownDelay = 3 * wire.GatewayHeartbeatInterval
	// gatewayRetention is the silence after which it is no longer reported.
	gatewayRetention = 10 * time.Minute
)

// gatewayRegistry holds the last report of each gateway. Gateways keep nothing durable, so they
// are not in the index. The zero value is empty.
type gatewayRegistry struct {
	mutex   sync.Mutex
	reports map[gatewayID]gatewayReport
}

type gatewayID struct{ name, address string }

type gatewayReport struct {
	status     statusapi.GatewayStatus
	receivedAt time.Time
}

func (r *gatewayRegistry) recordReport(status statusapi.GatewayStatus, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports == nil {
		r.reports = map[gatewayID]gatewayReport{}
	}
	maps.DeleteFunc(r.reports, func(_ gatewayID, report gatewayReport) bool {
		return now.Sub(report.receivedAt) > gatewayRetention
	})
	r.reports[gatewayID{status.Name, status.Address}] = gatewayReport{status: status, receivedAt: now}
}

// listGateways returns the gateways in name order.
func (r *gatewayRegistry) listGateways(now time.Time) []statusapi.GatewayStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	gateways := make([]statusapi.GatewayStatus, 0, len(r.reports))
	for _, report := range r.reports {
		report.status.IsUp = now.Sub(report.receivedAt) < gatewayDownDelay
		if !report.status.IsUp {
			report.status.Traffic = statusapi.Traffic{}
		}
		gateways = append(gateways, report.status)
	}
	slices.SortFunc(gateways, func(a, b statusapi.GatewayStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return gateways
}
