package metanode

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus"
	"photostore/internal/meta/index"
)

const replayLogInterval = 10 * time.Second

// newStageFunc replays a log in a second index. That can have the whole cache, because the node's own is empty.
func (n *node) newStageFunc(cacheBytes int64) consensus.StageFunc {
	return func(
		ctx context.Context, request *wire.RestoreRequest, scratchDirectory, stagedDirectory string,
	) (position model.AppliedPosition, response wire.RestoreResponse, err error) {
		progressLog := rate.Sometimes{Interval: replayLogInterval}
		source := archive.Source{Directory: request.Directory, OnProgress: func(replayedCount, totalCount uint64) {
			progressLog.Do(func() { n.logger.Info("replaying the log", "done", replayedCount, "entries", totalCount) })
		}}
		source.OnEarlyEnd = func(endedAt time.Time) { response.LogEndedAt = endedAt.UnixMilli() }
		if request.Until != nil {
			source.Until = time.UnixMicro(*request.Until)
		}
		if request.RecoveryKey != "" {
			if source.RecoveryKey, err = archive.ParseRecoveryKey(string(request.RecoveryKey)); err != nil {
				return position, response, err
			}
		}
		config := index.Config{Directory: scratchDirectory, CacheBytes: cacheBytes, Logger: n.logger}
		position, err = source.Stage(ctx, config, stagedDirectory)
		return position, response, err
	}
}
