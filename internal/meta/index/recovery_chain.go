package index

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// GetRecoveryChain returns the segments and checkpoints of the newest view. The caller must not modify them.
func (x *Index) GetRecoveryChain() *recoverylog.Chain { return &x.state.Load().RecoveryChain }

// GetNewestSegment returns recoverylog.FrameHeader.NewestSegment for a frame that follows the stored entry at
// previous. A segment is added only once the addition of its predecessor is stored.
func (x *Index) GetNewestSegment(previous model.LogIndex) recoverylog.SegmentRef {
	chain := x.GetRecoveryChain()
	if chain.NewestRecordedAt > previous {
		return chain.Former
	}
	return chain.Newest
}

// ListDataKeys returns the keys of the newest view. The caller must not modify them.
func (x *Index) ListDataKeys() []model.DataKey { return x.state.Load().DataKeys.Keys }
