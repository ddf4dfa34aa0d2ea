package index

import "photostore/internal/cluster/model"

// ListGateways returns the gateways that have reported and are not forgotten. The caller must not modify them.
func (x *Index) ListGateways() []model.GatewayID { return x.state.Load().Gateways }

// ListDigests returns the count and the bytes of each partition's blobs, or nil if the index is closed.
// It waits for the execution in progress, and may be ahead of the newest view.
func (x *Index) ListDigests() (digests []model.Digest) {
	_ = x.useDatabase(func() error { // The only error is errClosed.
		x.executionLock.Lock()
		defer x.executionLock.Unlock()
		digests = x.applyCaches.ListDigests()
		return nil
	})
	return digests
}

// ListGroupDigests is ListDigests for the mean slot of each stripe group.
func (x *Index) ListGroupDigests() (digests []model.Digest) {
	_ = x.useDatabase(func() error { // The only error is errClosed.
		x.executionLock.Lock()
		defer x.executionLock.Unlock()
		digests = x.applyCaches.ListGroupDigests(x.GetMap())
		return nil
	})
	return digests
}

// ListMirrors returns the newest report of each mirror, in the present cluster time.
func (x *Index) ListMirrors() (reports []model.MirrorReport) {
	state := x.state.Load()
	for _, report := range state.Mirrors {
		reports = append(reports, report.ApplyClockResets(state.ClockResets))
	}
	return reports
}
