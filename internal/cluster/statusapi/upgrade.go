package statusapi

import "photostore/internal/cluster/model"

// Upgrade compares the cluster's format with the newest one that the leader implements.
type Upgrade struct {
	State        UpgradeState `json:"state"`
	Format       model.Format `json:"format"`
	TargetFormat model.Format `json:"target_format"`
	// Blockers keep the cluster in Format. There are none while it equals TargetFormat.
	Blockers []UpgradeBlocker `json:"blockers"`
}

// UpgradeState says what the format change waits for.
type UpgradeState string

// The states of an upgrade.
const (
	// UpgradeComplete means that the cluster has the target format.
	UpgradeComplete UpgradeState = "complete"
	// UpgradeBlocked means that a process is outdated or down.
	UpgradeBlocked UpgradeState = "blocked"
	// UpgradeChecking means that the leader waits for a further call of an outdated process.
	UpgradeChecking UpgradeState = "checking"
	// UpgradeHeld means that only the operator's hold remains.
	UpgradeHeld UpgradeState = "held"
)

// UpgradeBlocker is a process that keeps the cluster in its format.
type UpgradeBlocker struct {
	Cause BlockerCause `json:"cause"`
	// Role is "meta", "data" or "gateway". It is "other" for a process that is known only by its host, in Name.
	Role string `json:"role"`
	Name string `json:"name"`
}

// BlockerCause says why a process keeps the cluster in its format.
type BlockerCause string

// The causes.
const (
	BlockerOutdated BlockerCause = "outdated"
	BlockerDown     BlockerCause = "down"
	BlockerHold     BlockerCause = "hold"
	// BlockerNoLog is a data node that cannot create its file of the recovery log.
	BlockerNoLog BlockerCause = "no-log"
)

// Process is a running node and its release.
type Process struct {
	Role    string `json:"role"`
	Name    string `json:"name"`
	Release string `json:"release"`
}

// ListProcesses returns the nodes whose release the leader knows, which are those that report to it.
func (s *Status) ListProcesses() []Process {
	processes := []Process{}
	add := func(role, name, release string) {
		if release != "" {
			processes = append(processes, Process{role, name, release})
		}
	}
	for _, node := range s.MetaNodes {
		add("meta", node.Name, node.Release)
	}
	for _, node := range s.DataNodes {
		add("data", node.Name, node.Release)
	}
	for _, gateway := range s.Gateways {
		add("gateway", gateway.Name, gateway.Release)
	}
	return processes
}
