package controller

import (
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/statusapi"
)

// Summarize derives from the rest of the status what clients experience, the safety, the failures
// tolerated, the traffic and the advice.
func Summarize(status *statusapi.Status) {
	voters, liveVoters := listVoters(status)
	minCopyCount := slices.IndexFunc(status.Partitions.ByCopyCount, func(count int) bool { return count > 0 })
	status.FailuresTolerated = statusapi.FailuresTolerated{
		DataNodes: max(0, minCopyCount-1), MetaNodes: max(0, countSpareVoters(len(liveVoters), len(voters))),
	}
	// A partition that has never had an owner has no blob, and therefore counts as having all its copies.
	if !slices.ContainsFunc(status.DataNodes, isHolder) {
		status.FailuresTolerated.DataNodes = 0
	}
	if status.Groups != nil {
		status.FailuresTolerated.DataNodes = min(status.FailuresTolerated.DataNodes, status.Groups.ToleratedNodes)
	}
	switch {
	case minCopyCount == 0 || status.Partitions.Writable == 0 || lacksLogQuorum(status), status.Groups.IsUnavailable():
		status.Safety = statusapi.SafetyUnavailable
	case minCopyCount < status.ReplicaCount || status.Partitions.UnderSpread > 0,
		len(status.ListMetadataFaults()) > 0, status.Groups.IsDegraded():
		status.Safety = statusapi.SafetyDegraded
	case slices.ContainsFunc(status.DataNodes, isUnreportedHolder):
		status.Safety = statusapi.SafetyUnknown
	default:
		status.Safety = statusapi.SafetySafe
	}
	addProcessLosses(status)
	status.Traffic = statusapi.Traffic{}
	for _, gateway := range status.Gateways {
		status.Traffic.AddGateway(gateway.Traffic)
	}
	status.Clients = assessClientService(status)
	status.Advice = listAdvice(status)
}

func isHolder(node statusapi.DataNodeStatus) bool { return node.VnodeCount+node.RetainedVnodes > 0 }

// isUnreportedHolder reports whether the node's copies count only on the word of an earlier leader.
func isUnreportedHolder(node statusapi.DataNodeStatus) bool {
	return !node.IsUsageKnown && !hasFailed(node) && isHolder(node)
}

const deletesWorkSuffix = "; deletes work"

// ApplyWriteRefusal follows Summarize. It replaces the claim that deletes work by refusal, the error with which the
// leader now answers every commit, unless that is nil.
func ApplyWriteRefusal(status *statusapi.Status, refusal error) {
	cause, hasClaim := strings.CutSuffix(status.Clients.Writes.Reason, deletesWorkSuffix)
	if hasClaim && refusal != nil {
		status.Clients.Writes.Reason = fmt.Sprintf("%s, and %v", cause, refusal)
	}
}

func assessClientService(status *statusapi.Status) statusapi.ClientService {
	if status.Settings.IsClosed {
		service := statusapi.Service{State: statusapi.ServiceRefused, Reason: "the restored cluster is closed"}
		return statusapi.ClientService{Reads: service, Writes: service}
	}
	hasGateway := slices.ContainsFunc(status.Gateways,
		func(gateway statusapi.GatewayStatus) bool { return gateway.IsUp })
	if !hasGateway {
		service := statusapi.Service{State: statusapi.ServiceRefused, Reason: "no gateway is up"}
		if status.IsLeaderNew {
			service = statusapi.Service{
				State: statusapi.ServiceUnknown, Reason: "no gateway has found the new leader yet",
			}
		}
		return statusapi.ClientService{Reads: service, Writes: service}
	}
	service := statusapi.ClientService{
		Reads: assessResults(status.Traffic.Reads), Writes: assessResults(status.Traffic.Writes),
	}
	partitions := status.Partitions
	if count := partitions.ByCopyCount[0]; count > 0 && service.Reads.State != statusapi.ServiceRefused {
		service.Reads = statusapi.Service{
			State:  statusapi.ServicePartial,
			Reason: fmt.Sprintf("objects in %d of %d partitions may be unreadable", count, partitions.Total),
		}
	}
	if status.Groups.IsUnavailable() && service.Reads.State == statusapi.ServiceWorking {
		service.Reads = statusapi.Service{
			State: statusapi.ServicePartial, Reason: "some erasure-coded objects may be unreadable",
		}
	}
	switch {
	case lacksLogQuorum(status):
		service.Writes = statusapi.Service{State: statusapi.ServiceRefused, Reason: "too few log nodes are up"}
	case status.IsLogFull && partitions.Writable == 0:
		service.Writes = statusapi.Service{
			State: statusapi.ServiceRefused,
			Reason: fmt.Sprintf("fewer than %d data nodes can store blobs, and the recovery log is full",
				status.ReplicaCount),
		}
	case status.Settings.IndexFull:
		service.Writes = statusapi.Service{
			State:  statusapi.ServiceRefused,
			Reason: "a metadata disk is nearly full" + deletesWorkSuffix,
		}
	case partitions.Writable == 0:
		service.Writes = statusapi.Service{
			State:  statusapi.ServiceRefused,
			Reason: fmt.Sprintf("fewer than %d data nodes can store blobs", status.ReplicaCount) + deletesWorkSuffix,
		}
	}
	return service
}

func hasFailed(node statusapi.DataNodeStatus) bool {
	return node.State == "down" || node.State == "dead" || node.State == "replaced"
}
