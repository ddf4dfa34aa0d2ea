// Package discovery lists the nodes' monitoring addresses in the format of Prometheus's HTTP service discovery.
package discovery

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// targetGroup is one node. The labels have a prefix, because metrics have labels such as role and zone themselves.
type targetGroup struct {
	Targets [1]string `json:"targets"`
	Labels  struct {
		Name string `json:"node_name"`
		Role string `json:"node_role"`
		Zone string `json:"node_zone,omitempty"`
		Rack string `json:"node_rack,omitempty"`
		Host string `json:"node_host,omitempty"`
		// Prometheus sends Token as telemetry.TokenParameter, and stores it in no series.
		Token string `json:"__param_token,omitempty"`
	} `json:"labels"`
}

// nodeIdentity includes the address for other nodes or for clients, because gateways may share a name.
type nodeIdentity struct{ role, name, address string }

type node struct {
	nodeIdentity
	// monitorAddress is empty while the node does not report to the leader.
	monitorAddress string
	labels         ring.Labels
	// isObsolete means that the operator may have stopped the node for good.
	isObsolete bool
}

func listNodes(status *statusapi.Status) (nodes []node) {
	for _, member := range status.MetaNodes {
		identity := nodeIdentity{"meta", member.Name, member.Address}
		nodes = append(nodes, node{identity, member.MonitorAddress, member.Labels, false})
	}
	for _, gateway := range status.Gateways {
		identity := nodeIdentity{"gateway", gateway.Name, gateway.Address}
		nodes = append(nodes, node{identity, gateway.MonitorAddress, ring.Labels{Zone: gateway.Zone}, false})
	}
	for _, data := range status.DataNodes {
		nodes = append(nodes, node{
			nodeIdentity{"data", data.Name, data.Address}, data.MonitorAddress,
			ring.Labels{Zone: data.Zone, Rack: data.Rack, Host: data.Host},
			data.State == "retired" || data.State == "replaced",
		})
	}
	return nodes
}

// Handler answers with the current targets, or with 503, after which Prometheus keeps its previous ones.
type Handler struct {
	// ReadStatus returns a leader's status, or an error.
	ReadStatus func(context.Context) (*statusapi.Status, error)
	// GetToken, unless nil, returns the token with which the nodes name buckets and access keys.
	GetToken func() string

	// mutex guards previous, and is held while a status is read.
	mutex sync.Mutex
	// previous has the nodes of the last answer. One that stops reporting stays a target, so that its
	// scrapes fail and raise an alert.
	previous map[nodeIdentity]node
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	groups, err := h.updateTargets(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(groups) // A failed write means that the client has left.
}

func (h *Handler) updateTargets(ctx context.Context) ([]targetGroup, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status, err := h.ReadStatus(ctx)
	if err != nil {
		return nil, err
	}
	var reporting, silent []node
	for _, current := range listNodes(status) {
		if current.monitorAddress != "" {
			reporting = append(reporting, current)
		} else if previous, isKnown := h.previous[current.nodeIdentity]; isKnown && !current.isObsolete {
			silent = append(silent, previous)
		}
	}
	h.previous = map[nodeIdentity]node{}
	// An address belongs to the first node that has it, since a second scrape would double its counters.
	groups, isListed := []targetGroup{}, map[string]bool{}
	for _, target := range append(reporting, silent...) {
		if isListed[target.monitorAddress] {
			continue
		}
		isListed[target.monitorAddress], h.previous[target.nodeIdentity] = true, target
		group := targetGroup{Targets: [1]string{target.monitorAddress}}
		group.Labels.Name, group.Labels.Role = target.name, target.role
		group.Labels.Zone, group.Labels.Rack = target.labels.Zone, target.labels.Rack
		group.Labels.Host = target.labels.Host
		if h.GetToken != nil {
			group.Labels.Token = h.GetToken()
		}
		groups = append(groups, group)
	}
	return groups, nil
}
