package rpc

import (
	"sync/atomic"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

// LaneRouteCheck lets a test open the connection that pings use.
const LaneRouteCheck = laneRouteCheck

// LimitToFormat makes credentials negotiate as the release of format does.
func (c *Credentials) LimitToFormat(format model.Format) *Credentials {
	limited, own := *c, newIdentity(c.identity.Load().secrets)
	own.clientConfig.NextProtos = stream.ListProtocolNames(format, model.Format1)
	own.serverConfig.NextProtos = own.clientConfig.NextProtos
	limited.identity = &atomic.Pointer[identity]{}
	limited.identity.Store(own)
	return &limited
}

// SetRelay routes the calls for address through relay.
func (c *Client) SetRelay(address, relay string) { c.routes.SetRelay(address, relay) }
