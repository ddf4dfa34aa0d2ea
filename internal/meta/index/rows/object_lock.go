package rows

import "photostore/internal/cluster/model"

// GetRetentionClock returns the times by which the index decides whether a version is locked.
func (h *Header) GetRetentionClock() model.RetentionClock {
	return model.RetentionClock{Time: h.Time, Uptime: h.Uptime.Milliseconds()}
}
