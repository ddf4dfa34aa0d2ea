package rpc

import (
	"errors"
	"net"
	"strings"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

// upgradeAdvice ends the refusal of an outdated process. IsFormatRefusal of earlier releases depends on this text.
const upgradeAdvice = ": upgrade photostore"

// IsFormatRefusal reports whether err says that the cluster's format is newer than this process, which is permanent.
func IsFormatRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), upgradeAdvice)
}

// unknownMethodText is in the refusal of a method from a later release, for which no release has an error code.
const unknownMethodText = "does not serve the method"

// IsUnknownMethod reports whether err says that the server lacks the method.
func IsUnknownMethod(err error) bool {
	return err != nil && strings.Contains(err.Error(), unknownMethodText)
}

// OutdatedCall describes a call from a process that does not implement model.NewestFormat.
type OutdatedCall struct {
	Time time.Time
	Peer net.Addr
}

// RequireFormat makes the server refuse the calls of processes that do not implement the format
// that getFormat returns. It is called before Serve.
func (s *Server) RequireFormat(getFormat func() model.Format) { s.getRequiredFormat = getFormat }

// RestrictOutdatedCalls makes the server refuse an outdated process's call of method with the error of check, which
// must not block. It is called before Serve.
func (s *Server) RestrictOutdatedCalls(method string, check func() error) {
	s.outdatedCallChecks[method] = check
}

// RefusedCall describes a call that the server has refused for the Format of its Peer.
type RefusedCall struct {
	Peer   net.Addr
	Format model.Format
	// request is nil unless it can be read, and comes from a holder of the cluster secret.
	request *stream.IncomingFrame
}

// ObserveFormatRefusals passes each such call to observe, which must neither block nor retain it. It is called before
// Serve.
func (s *Server) ObserveFormatRefusals(observe func(RefusedCall)) { s.onFormatRefusal = observe }

// DecodeRefusedRequest returns nil unless call has a valid request of this method.
func (m Method[Request, Response]) DecodeRefusedRequest(call RefusedCall) *Request {
	request := new(Request)
	if call.request == nil || string(call.request.Method) != m.Name ||
		stream.DecodeMessage(call.request.Message, request) != nil {
		return nil
	}
	return request
}

// GetLastOutdatedCall returns the zero value if there was no such call.
func (s *Server) GetLastOutdatedCall() OutdatedCall {
	if call := s.lastOutdatedCall.Load(); call != nil {
		return *call
	}
	return OutdatedCall{}
}

// checkPeerFormat records a call from an outdated process, and refuses it if RequireFormat or
// RestrictOutdatedCalls says so.
func (c *serverConnection) checkPeerFormat(frame *stream.IncomingFrame) error {
	if c.peer.format == model.NewestFormat {
		return nil
	}
	c.server.lastOutdatedCall.Store(&OutdatedCall{Time: time.Now(), Peer: c.transport.RemoteAddr()})
	if required := c.server.getRequiredFormat(); c.peer.format < required {
		refused := RefusedCall{Peer: c.transport.RemoteAddr(), Format: c.peer.format}
		if !c.peer.isReadOnly {
			refused.request = new(*frame)
		}
		c.server.onFormatRefusal(refused)
		return model.Errorf(model.CodeUnavailable,
			"the cluster has format %d and this process implements format %d"+upgradeAdvice,
			required, c.peer.format)
	}
	if check := c.server.outdatedCallChecks[string(frame.Method)]; check != nil {
		return check()
	}
	return nil
}

// refuseRetiredRelease tells a process below model.OldestServedFormat why it is not served. It never returns nil.
func (c *serverConnection) refuseRetiredRelease() error {
	refusal := model.Errorf(model.CodeUnavailable,
		"this process implements format %d, and %s serves only formats %d to %d"+upgradeAdvice,
		c.peer.format, c.transport.LocalAddr(), model.OldestServedFormat, model.NewestFormat)
	c.server.retiredReleaseLog.Do(func() {
		c.server.logger.Warn("refused a process whose release cannot run beside this one",
			"peer", c.transport.RemoteAddr(), "format", c.peer.format)
	})
	return errors.Join(refusal, c.stream.RefuseCalls(c.peer.format, refusal))
}
