package objects

import (
	"context"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// renewalPollInterval is a quarter of the shortest grace period.
const renewalPollInterval = 250 * time.Millisecond

// startRenewals postpones the expiry of upload once in each generation, until ctx ends or stop is called. A transfer
// may therefore wait longer than the grace period for its source, for memory or for a data node. stop is idempotent.
func (s *Store) startRenewals(ctx context.Context, upload indexcmd.UploadRef) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	renewedGeneration := s.index.GetState().Generation
	var worker sync.WaitGroup
	worker.Go(func() {
		for wait.Sleep(ctx, renewalPollInterval) == nil {
			// The client of an admin command learns the generation only from the responses to its own requests.
			if s.stateRefreshes.Allow() {
				_, _, _ = s.index.Query(ctx, indexquery.Query{LastID: true, IgnoresClosure: true})
			}
			generation := s.index.GetState().Generation
			if generation == renewedGeneration {
				continue
			}
			// If the upload no longer exists, the next command of the transfer reports that.
			renewal := indexcmd.Command{StageBlob: &indexcmd.StageBlob{Upload: upload}}
			if _, err := s.index.CommitFor(ctx, metaclient.NoRequester, renewal); !model.IsTransient(err) {
				renewedGeneration = generation
			}
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}
