package notify

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/index"
	"photostore/internal/meta/notify/notifytest"
)

const (
	testTimeout = 2 * time.Minute
	// testBucket is the first ID that an index assigns.
	testBucket model.BucketID = 1
)

// fixture is a real index with one bucket, whose every event goes to every destination.
type fixture struct {
	*testing.T
	*Runner
	index       *index.Index
	commitMutex sync.Mutex
	rules       []model.NotificationRule
	// storedIndex is the end of the recovery log, and refusedCount counts the waits for a later entry.
	storedIndex, refusedCount atomic.Uint64
}

func newFixture(t *testing.T) *fixture {
	opened, err := index.Open(index.Config{Directory: "/index", FS: vfs.NewMem(), CacheBytes: 16 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	f := &fixture{T: t, index: opened}
	f.storedIndex.Store(math.MaxUint64)
	f.Runner = NewRunner(opened, func(_ context.Context, applied model.LogIndex) error {
		if uint64(applied) <= f.storedIndex.Load() {
			return nil
		}
		f.refusedCount.Add(1)
		return fmt.Errorf("the entry %d is not stored", applied)
	}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	f.commit(indexcmd.Command{Initialize: &indexcmd.Initialize{
		Format: model.NewestFormat, PartitionCount: 1, ReplicaCount: 1,
		Settings:  model.Settings{GCGrace: time.Hour, UploadExpiry: time.Hour},
		AccessKey: model.AccessKey{ID: "root", Secret: "secret"},
	}})
	f.commit(indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos"}})
	return f
}

func (f *fixture) commit(commands ...indexcmd.Command) {
	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	state, now := f.index.GetState(), time.Now().UnixMilli()
	proposal := model.Proposal{Index: state.Index + 1, Data: codec.Marshal(indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: 1, Lineage: state.Lineage, KnownIndex: state.Index,
		Time: now, Stamp: &indexcmd.Stamp{Time: now}, Commands: commands,
	})}
	encoded, err := f.index.Apply([]model.Proposal{proposal}, model.AppliedPosition{Index: proposal.Index})
	var result indexcmd.BatchResult
	if assert.NoError(f, err) && assert.NoError(f, codec.Unmarshal(encoded[0], &result)) {
		assert.Nil(f, result.Error)
		for _, commandResult := range result.Results {
			assert.Nil(f, commandResult.Error)
		}
	}
}

// startTerm runs the deliveries until stop is called or the test ends.
func (f *fixture) startTerm() (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var term sync.WaitGroup
	term.Go(func() {
		f.Runner.Run(ctx, func(_ context.Context, commands []indexcmd.Command) bool {
			f.commit(commands...)
			return true
		})
	})
	f.Cleanup(term.Wait)
	return func() {
		cancel()
		term.Wait()
	}
}

func (f *fixture) addDestination(destination model.Destination) {
	require.NoError(f, ValidateDestination(&destination))
	f.rules = append(f.rules, model.NotificationRule{ID: "rule", Destination: destination.Name, Events: math.MaxUint32})
	creation := &indexcmd.UpdateDestination{Name: destination.Name, Store: &destination}
	f.commit(indexcmd.Command{UpdateDestination: creation},
		indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
			Bucket: testBucket, DocumentKind: model.DocumentNotification, Notifications: f.rules,
		}})
}

func buildWebhook(name, url string) model.Destination {
	return model.Destination{Name: name, MaxBacklog: 1 << 20, Webhook: &model.Webhook{
		URL: url, Secret: notifytest.Secret, BatchSize: 20, ConnectionCount: 4,
	}}
}

// serveReceiver returns the URL.
func (f *fixture) serveReceiver(receiver *notifytest.Receiver) string {
	server := httptest.NewServer(receiver)
	f.Cleanup(server.Close)
	return server.URL
}

// putObjects commits count empty objects under 10 keys, in one log entry.
func (f *fixture) putObjects(count int) {
	commands := make([]indexcmd.Command, count)
	for position := range commands {
		object := model.Object{Key: fmt.Sprint("key-", position%10)}
		commands[position].PutObject = &indexcmd.PutObject{Bucket: testBucket, Object: object}
	}
	f.commit(commands...)
}

func (f *fixture) waitForStatus(
	position int, isReached func(statusapi.EventDestination) bool,
) (status statusapi.EventDestination) {
	f.Helper()
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		statuses, err := f.ListDestinations()
		require.NoError(t, err)
		status = statuses[position]
		require.True(t, isReached(status), "%+v", status)
	}, testTimeout, 10*time.Millisecond)
	return status
}

func isDrained(status statusapi.EventDestination) bool { return status.Backlog == 0 }

func isFailing(status statusapi.EventDestination) bool { return status.LastError != "" }

func (f *fixture) requireEvents(receiver *notifytest.Receiver, count int) {
	f.Helper()
	events, violation := receiver.ListEvents()
	require.NoError(f, violation)
	require.Equal(f, count, len(events))
}
