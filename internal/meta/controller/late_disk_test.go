package controller_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/datanode"
	"photostore/internal/data/reconcile"
	"photostore/internal/ops/salvage"
)

type stateTracker struct{ state indexquery.State }

func (s *stateTracker) GetState() indexquery.State { return s.state }

func (s *stateTracker) ObserveState(state indexquery.State) { s.state = state }

// openDiskWithBlob returns the membership of a new process whose disk has joined the cluster at state.
func openDiskWithBlob(t *testing.T, state indexquery.State, nodeNumber int) *datanode.Membership {
	store, err := blobstore.Open(blobstore.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	reconciler, err := reconcile.New(reconcile.Config{Store: store, Clock: time.Now})
	require.NoError(t, err)
	require.NoError(t, reconciler.JoinCluster(state, partitionCount))
	data, result := []byte("photo"), make(chan error, 1)
	ref := model.BlobRef{ID: model.BlobID{15: 1}, Size: uint32(len(data)), CRC: model.ComputeCRC(data)}
	store.PutAsync(blobstore.Blob{Ref: ref, Data: data}, func(err error) { result <- err })
	require.NoError(t, <-result)
	return datanode.NewMembership(datanode.MembershipConfig{
		Registration: ringtest.NewRegistration(nodeNumber), Store: store, Reconciler: reconciler,
		States: &stateTracker{}, Logger: slog.New(slog.DiscardHandler),
	})
}

func TestLateDiskWithoutARegistrationReplyNeedsSalvage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	membership := openDiskWithBlob(t, f.view.State, 4)
	f.view.State.Lineage++
	_, err := f.controller.HandleHeartbeat(f.view, membership.BuildRequest()) // The reply is lost.
	require.NoError(t, err)
	f.runStep()
	sendHeartbeat := func() {
		reply, err := f.controller.HandleHeartbeat(f.view, membership.BuildRequest())
		require.NoError(t, err)
		require.NoError(t, membership.ApplyReply(reply))
	}
	sendHeartbeat()
	require.NoError(t, membership.CheckRegistered())
	var violation error
	if !salvage.IsNeeded(f.getStatus()) {
		violation = errors.New("data-4 has registered with an unsearched disk, but the status requests no salvage")
	}
	sendHeartbeat()
	require.True(t, salvage.IsNeeded(f.getStatus()))
	require.NoError(t, violation)
}
