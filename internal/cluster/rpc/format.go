package rpc

import (
	"net"
	"time"

	"photostore/internal/cluster/model"
)

// OutdatedCall describes a call from a process that does not implement model.NewestFormat.
type OutdatedCall struct {
	Time time.Time
	Peer net.Addr
}

// RequireFormat makes the server refuse the calls of processes that do not implement the format
// that getFormat returns. It is called before Serve.
func (s *Server) RequireFormat(getFormat func() model.Format) { s.getRequiredFormat = getFormat }

// GetLastOutdatedCall returns the zero value if there was no such call.
func (s *Server) GetLastOutdatedCall() OutdatedCall {
	if call := s.lastOutdatedCall.Load(); call != nil {
		return *call
	}
	return OutdatedCall{}
}

// checkPeerFormat records a call from an outdated process, and refuses it if RequireFormat says so.
func (c *serverConnection) checkPeerFormat() error {
	if c.peerFormat == model.NewestFormat {
		return nil
	}
	c.server.lastOutdatedCall.Store(&OutdatedCall{Time: time.Now(), Peer: c.transport.RemoteAddr()})
	if required := c.server.getRequiredFormat(); c.peerFormat < required {
		return model.Errorf(model.CodeUnavailable,
			"the cluster has format %d and this process implements format %d: upgrade photostore",
			required, c.peerFormat)
	}
	return nil
}
