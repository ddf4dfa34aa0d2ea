package metanode

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

func buildMapRequest(change *ring.Change) *wire.CommitRequest {
	return &wire.CommitRequest{Batch: codec.Marshal(indexcmd.Batch{Commands: []indexcmd.Command{{MapChange: change}}})}
}

func buildConfirmRequest(partitionCount int) *wire.CommitRequest {
	confirm := &ring.Confirm{Node: 1, Incarnation: 1}
	for index := range partitionCount {
		confirm.Partitions = append(confirm.Partitions,
			ring.Confirmation{Partition: model.PartitionID(1000 + index), Epoch: 1000})
	}
	return buildMapRequest(&ring.Change{Confirm: confirm})
}

func TestOnlyConfirmationsWaitForConfirmations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var proposedCount atomic.Int64
		isApplied := make(chan struct{})
		handle := limitConfirmations(func(context.Context, *wire.CommitRequest) (*wire.CommitResponse, error) {
			proposedCount.Add(1)
			<-isApplied
			return &wire.CommitResponse{}, nil
		})
		startCommit := func(request *wire.CommitRequest) {
			go func() {
				_, err := handle(t.Context(), request)
				assert.NoError(t, err)
			}()
			synctest.Wait()
		}
		for range 100 {
			startCommit(buildConfirmRequest(655))
		}
		startCommit(buildConfirmRequest(20_000))
		require.EqualValues(t, 1, proposedCount.Load())

		startCommit(&wire.CommitRequest{ClientTime: 1})
		startCommit(buildMapRequest(&ring.Change{Loss: &ring.Loss{Node: 1}}))
		require.EqualValues(t, 3, proposedCount.Load())

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := handle(ctx, buildConfirmRequest(1))
		require.Equal(t, model.CodeOverloaded, model.CodeOf(err))

		close(isApplied)
		synctest.Wait()
		require.EqualValues(t, 103, proposedCount.Load())
	})
}
