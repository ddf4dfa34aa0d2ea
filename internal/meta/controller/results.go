package controller

import (
	"fmt"

	"photostore/internal/cluster/statusapi"
)

// maxErrorFraction of a class of requests may fail while it counts as working. It counts as refused if
// no more than that fraction succeeds.
const maxErrorFraction = 0.01

// assessResults judges a class of requests by the answers that clients have just received.
func assessResults(rates statusapi.RequestRates) statusapi.Service {
	if rates.PerSecond == 0 || rates.ErrorsPerSecond <= maxErrorFraction*rates.PerSecond {
		return statusapi.Service{State: statusapi.ServiceWorking}
	}
	errorFraction := min(1, rates.ErrorsPerSecond/rates.PerSecond)
	service := statusapi.Service{
		State:  statusapi.ServicePartial,
		Reason: fmt.Sprintf("%.0f%% of the latest requests got a 5xx status", 100*errorFraction),
	}
	if errorFraction >= 1-maxErrorFraction {
		service.State = statusapi.ServiceRefused
	}
	return service
}

func adviseOnErrors(status *statusapi.Status) []statusapi.Advice {
	var names []string
	for _, gateway := range status.Gateways {
		if assessResults(gateway.Traffic.Reads).State != statusapi.ServiceWorking ||
			assessResults(gateway.Traffic.Writes).State != statusapi.ServiceWorking {
			names = append(names, gateway.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []statusapi.Advice{{
		Problem: formatNames(names) + ": requests fail",
		Remedy:  "read the gateway's log; if it names no cause, the cluster is overloaded",
	}}
}
