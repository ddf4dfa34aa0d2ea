package rpc

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

// LaneRouteCheck lets a test open the connection that pings use.
const LaneRouteCheck = laneRouteCheck

// LimitToFormat makes credentials negotiate as the release of format does.
func (c *Credentials) LimitToFormat(format model.Format) *Credentials {
	limited := *c
	limited.clientConfig, limited.serverConfig = c.clientConfig.Clone(), c.serverConfig.Clone()
	limited.clientConfig.NextProtos = stream.ListProtocolNames(format, model.Format1)
	limited.serverConfig.NextProtos = limited.clientConfig.NextProtos
	return &limited
}

// SetRelay routes the calls for address through relay.
func (c *Client) SetRelay(address, relay string) { c.routes.SetRelay(address, relay) }
