package statusapi

// GroupCounts classifies the stripe groups, in which erasure-coded objects are stored.
type GroupCounts struct {
	Total int `json:"total"`
	// Incomplete groups lack a verified live copy of some fragments. The Unreadable ones among them may lack too many.
	Incomplete int `json:"incomplete"`
	Unreadable int `json:"unreadable"`
	// UnderSpread groups have all fragments, in fewer failure domains than they should.
	UnderSpread int `json:"under_spread"`
	// DelayingRetirement groups keep their fragments on retiring nodes until their stripes have another code.
	DelayingRetirement int `json:"delaying_retirement"`
	// ToleratedNodes and ToleratesZoneAndHost say which further losses every stripe survives.
	ToleratedNodes       int  `json:"tolerated_nodes"`
	ToleratesZoneAndHost bool `json:"tolerates_zone_and_host"`
}

// IsDegraded is false for a cluster without groups, whose GroupCounts are nil.
func (c *GroupCounts) IsDegraded() bool { return c != nil && c.Incomplete+c.UnderSpread > 0 }

// IsUnavailable is false for nil too.
func (c *GroupCounts) IsUnavailable() bool { return c != nil && c.Unreadable > 0 }
