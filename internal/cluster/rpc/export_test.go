package rpc

// LaneRouteCheck lets a test open the connection that pings use.
const LaneRouteCheck = laneRouteCheck

// LimitToFormat1 makes credentials negotiate as release 0.1.0 does.
func (c *Credentials) LimitToFormat1() *Credentials {
	limited := *c
	limited.config = c.config.Clone()
	limited.config.NextProtos = []string{protocolName1}
	return &limited
}

// SetRelay routes the calls for address through relay.
func (c *Client) SetRelay(address, relay string) { c.routes.setRelay(address, relay) }
