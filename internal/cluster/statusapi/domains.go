package statusapi

// DomainLoss says whether the cluster would serve every object, and take writes, without any one domain of a level.
type DomainLoss struct {
	// Domain is "zone", "rack" or "host".
	Domain      string `json:"domain"`
	IsTolerated bool   `json:"tolerated"`
	// Reason is empty if IsTolerated is set.
	Reason string `json:"reason"`
}

// RefusedNode is a running data node that the leader does not register, or any process that is refused for its release.
type RefusedNode struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Host    string `json:"host"`
	// Reason names the other process and its address if the two are in conflict.
	Reason string `json:"reason"`
}
