package indexquery

import (
	"slices"

	"photostore/internal/cluster/model"
)

// RestoreChain has the points of the last restore and of the interrupted restores that it continues, oldest first.
// It is never empty. The zero point stands for an adoption, or for no restore.
type RestoreChain []RestorePoint

// GetChain takes model.Settings.InterruptedRestoreCount.
func (h *RestoreHistory) GetChain(interruptedCount int) RestoreChain {
	if first := len(h.Points) - 1 - interruptedCount; first >= 0 {
		return h.Points[first:]
	}
	return slices.Concat([]RestorePoint{{}}, h.Points)
}

// HasKind reports whether any restore of the chain has kind.
func (c RestoreChain) HasKind(kind model.RestoreKind) bool {
	return slices.ContainsFunc(c, func(point RestorePoint) bool { return point.Kind == kind })
}
