package gateway

import (
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/httpserver"
)

// nginx has no health checks: it sends new uploads for as long as the port is open. But an upload in progress
// needs that port for its confirmation. So a draining gateway closes its listeners, and reopens them only
// from the redirects of the uploads that have ended until their confirmations. It also serves the writes that
// arrive in that interval, because nginx cannot resend a streamed body.
const (
	// An attempt of pauseConfirmations blocks uploads for up to pauseAttemptTimeout.
	pauseAttemptTimeout = 200 * time.Millisecond
	pauseRetryDelay     = time.Second
	pauseTimeout        = 5 * time.Second
)

var errConfirmationsStopped = model.Errorf(model.CodeUnavailable,
	"the gateway is stopping, so the proxy cannot confirm that its client is connected")

// beginConfirmation waits for open listeners and counts a pending upload. It returns false if they stay closed.
func (s *server) beginConfirmation() bool {
	s.blockedUploadCount.Add(1)
	s.confirmationMutex.RLock()
	defer s.confirmationMutex.RUnlock()
	s.blockedUploadCount.Add(-1)
	if !s.areConfirmationsStopped {
		s.sockets.pendingUploadCount.Add(1)
	}
	return !s.areConfirmationsStopped
}

// pauseConfirmations locks confirmationMutex once no confirmation is pending, or after timeout.
func (s *server) pauseConfirmations(timeout time.Duration) {
	deadline := time.Now().Add(timeout - pauseAttemptTimeout)
	for {
		s.confirmationMutex.Lock()
		attemptDeadline := time.Now().Add(pauseAttemptTimeout)
		for s.sockets.pendingUploadCount.Load() > 0 && time.Now().Before(attemptDeadline) {
			time.Sleep(100 * time.Microsecond)
		}
		if s.sockets.pendingUploadCount.Load() == 0 || time.Now().After(deadline) {
			return
		}
		s.confirmationMutex.Unlock()
		time.Sleep(min(pauseRetryDelay, time.Until(deadline)))
	}
}

// drainUploads follows pauseConfirmations. It returns with closed listeners when no upload needs a confirmation,
// or after drainTimeout. An upload that ends later is refused.
func (s *server) drainUploads(httpServer *httpserver.Server) {
	deadline := time.Now().Add(s.drainTimeout)
	s.closeListeners()
	for s.waitForBlockedUpload(deadline) {
		if err := s.reopenListeners(httpServer); err != nil {
			s.config.Logger.Warn("refusing the uploads that need a confirmation", "error", err)
			s.closeListeners()
			break
		}
		// Every blocked upload gets its read lock before the next Lock returns.
		s.confirmationMutex.Unlock()
		s.pauseConfirmations(min(pauseTimeout, time.Until(deadline)))
		s.closeListeners()
	}
	s.areConfirmationsStopped = true
	s.confirmationMutex.Unlock()
}

// waitForBlockedUpload returns false at deadline, or if no proxied upload is in progress and the open connections
// have had idleDrainDelay to send one.
func (s *server) waitForBlockedUpload(deadline time.Time) bool {
	idleDeadline := time.Now().Add(idleDrainDelay)
	for s.proxiedUploadCount.Load() > 0 || (s.sockets.countSockets() > 0 && time.Now().Before(idleDeadline)) {
		time.Sleep(scanInterval)
		if time.Now().After(deadline) {
			return false
		}
		if s.blockedUploadCount.Load() > 0 {
			return true
		}
	}
	return false
}

// reopenListeners replaces the closed listeners. After an error, s.listeners has those that it has opened.
func (s *server) reopenListeners(httpServer *httpserver.Server) error {
	s.sockets.areListenersReopened.Store(true)
	closedListeners := s.listeners
	s.listeners = nil
	for _, closed := range closedListeners {
		listener, err := s.openListener(closed.Addr().String())
		if err != nil {
			return err
		}
		if _, isPlaintext := closed.(trackingListener); !isPlaintext {
			listener = s.newTLSListener(listener)
		}
		s.listeners = append(s.listeners, listener)
		go httpServer.Serve(listener)
	}
	return nil
}
