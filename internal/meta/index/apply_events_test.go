package index

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
)

const allEvents model.EventSet = math.MaxUint32

func buildDestinationUpdate(update indexcmd.UpdateDestination) indexcmd.Command {
	return indexcmd.Command{UpdateDestination: &update}
}

func (f *fixture) addDestination(name string, maxBacklog uint64) {
	destination := &model.Destination{Name: name, MaxBacklog: maxBacklog, Webhook: &model.Webhook{Secret: "first"}}
	f.requireCommit(buildDestinationUpdate(indexcmd.UpdateDestination{Name: name, Store: destination}))
}

func buildNotifications(bucket model.BucketID, rules ...model.NotificationRule) indexcmd.Command {
	return indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: bucket, DocumentKind: model.DocumentNotification, Notifications: rules,
	}}
}

// createBucketWithEvents returns a bucket that sends every event to the new destination "all".
func (f *fixture) createBucketWithEvents(maxBacklog uint64) model.BucketID {
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.addDestination("all", maxBacklog)
	f.requireCommit(buildNotifications(bucket, model.NotificationRule{Destination: "all", Events: allEvents}))
	return bucket
}

func (f *fixture) readBacklog(name string) (queue change.Queue, events []change.QueuedEvent) {
	require.NoError(f, f.ReadView(func(v *query.View) {
		queue = v.EventQueues[v.FindDestination(name)]
		events = v.ReadEvents(queue.ID, queue.Head, math.MaxInt)
	}))
	require.Len(f, events, int(queue.Tail-queue.Head))
	return queue, events
}

func (f *fixture) listBacklog(name string) (descriptions []string) {
	_, events := f.readBacklog(name)
	for _, event := range events {
		descriptions = append(descriptions, fmt.Sprint(event.RuleID, " ", event.Type, " ", event.Key))
	}
	return descriptions
}

func (f *fixture) acknowledgeEvents(queue change.Queue, head uint64) {
	f.requireCommit(indexcmd.Command{AcknowledgeEvents: &indexcmd.AcknowledgeEvents{
		Queue: queue.ID, Head: head, DeliveredUntil: f.now.UnixMilli(),
	}})
}

// A receiver that applies the events in their order must know the versions of each key in their order.
func TestEventsReproduceTheVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucketWithEvents(100)
	// versions has the events that have added the existing versions, newest first.
	var versions []change.Event
	seenTypes := map[model.EventType]bool{}
	runVersionWorkload(f, bucket, func(result indexcmd.BatchResult) {
		queue, events := f.readBacklog("all")
		if result.Results[0].Error != nil && result.Results[1].Error != nil {
			require.Empty(t, events, "a refused command has no event")
		}
		for position, event := range events {
			require.Equal(t, position, event.Position)
			require.Equal(t, result.Index, event.Entry.Index)
			seenTypes[event.Type] = true
			if event.Version == 0 {
				event.Version = model.NullVersion
			}
			if event.Type > model.EventExpiryMarker {
				continue
			}
			versions = slices.DeleteFunc(versions,
				func(other change.Event) bool { return other.Key == event.Key && other.Version == event.Version })
			if event.Type != model.EventDelete && event.Type != model.EventExpiry {
				versions = slices.Insert(versions, 0, event.Event)
			}
		}
		expected, actual := map[string][]string{}, map[string][]string{}
		for _, v := range f.listKeyVersions(bucket, "") {
			if v.IsNullVersion {
				v.Version = model.NullVersion
			}
			expected[v.Key] = append(expected[v.Key], fmt.Sprint(v.Version, v.IsDeleteMarker, v.Size, v.MD5))
		}
		for _, v := range versions {
			actual[v.Key] = append(actual[v.Key], fmt.Sprint(v.Version, v.IsDeleteMarker, v.Size, v.MD5))
		}
		require.Equal(t, expected, actual)
		f.acknowledgeEvents(queue, queue.Tail)
	})
	for _, eventType := range []model.EventType{
		model.EventPut, model.EventCopy, model.EventCompleteUpload, model.EventDelete, model.EventDeleteMarker,
		model.EventExpiry, model.EventExpiryMarker, model.EventPutTags, model.EventPutACL,
	} {
		require.True(t, seenTypes[eventType], eventType)
	}
}

func TestRulesAtTheCommitSelectTheDestinations(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	created := model.SelectEvents("s3:ObjectCreated:*")
	configure := buildNotifications(bucket,
		model.NotificationRule{ID: "jpg", Destination: "a", Events: created, Prefix: "in/", Suffix: ".jpg"},
		model.NotificationRule{ID: "any", Destination: "b", Events: allEvents},
		model.NotificationRule{ID: "in", Destination: "a", Events: created, Prefix: "in/"})
	f.addDestination("a", 100)
	f.requireRejection(model.CodeInvalidArgument, configure)
	f.addDestination("b", 100)
	f.applyBatch(f.buildBatch(f.buildPut(bucket, "in/early.jpg")))
	f.requireCommit(configure)
	for _, key := range []string{"in/1.jpg", "in/2.png", "out/3.jpg"} {
		f.requireCommit(f.buildPut(bucket, key))
	}
	f.requireCommit(buildDelete(bucket, "in/1.jpg", model.LatestVersion))
	f.requireCommit(buildDelete(bucket, "in/missing.jpg", model.LatestVersion))
	f.requireCommit(buildNotifications(bucket))
	f.requireCommit(f.buildPut(bucket, "in/late.jpg"))

	require.Equal(t, []string{"jpg ObjectCreated:Put in/1.jpg", "in ObjectCreated:Put in/2.png"}, f.listBacklog("a"))
	require.Equal(t, []string{
		"any ObjectCreated:Put in/1.jpg", "any ObjectCreated:Put in/2.png", "any ObjectCreated:Put out/3.jpg",
		"any ObjectRemoved:Delete in/1.jpg",
	}, f.listBacklog("b"))
}

func TestTransitionHasOneEventWithItsClass(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	target := indexcmd.ObjectKey{Bucket: f.createBucketWithEvents(10), Key: "photo"}
	version := f.requireCommit(f.buildPut(target.Bucket, target.Key)).Version
	class, _ := model.ParseStorageClass("STANDARD_IA")
	for range 2 {
		f.requireCommit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
			TransitionVersion: &indexcmd.TransitionVersion{
				Target: target, Version: version, Class: class, KnownIndex: f.GetState().Index,
			},
		}})
	}
	require.Equal(t, []string{" ObjectCreated:Put photo", " LifecycleTransition photo"}, f.listBacklog("all"))
	_, events := f.readBacklog("all")
	require.Equal(t, class, events[1].StorageClass)
}

func TestOverflowDropsTheOldestEventsAndRecordsTheLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket, start := f.createBucketWithEvents(3), f.now.UnixMilli()
	f.advanceTime(time.Second, time.Second)
	f.commitMany(5, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	queue, events := f.readBacklog("all")
	require.Equal(t, formatKey(2), events[0].Key)
	loss := change.Loss{Count: 2, Since: start, Until: start + 1000}
	require.Equal(t, []change.Loss{loss, loss}, []change.Loss{queue.UnreportedLoss, queue.UnclearedLoss})

	// The notice of the first loss does not cover the second, and a late acknowledgement revives nothing.
	f.requireCommit(buildDestinationUpdate(indexcmd.UpdateDestination{Name: "all", DiscardCount: 1}))
	acknowledgement := &indexcmd.AcknowledgeEvents{Queue: queue.ID, Head: 1, ReportedLoss: loss}
	f.requireCommit(indexcmd.Command{AcknowledgeEvents: acknowledgement})
	queue, events = f.readBacklog("all")
	require.Len(t, events, 2)
	require.EqualValues(t, 3, queue.UnreportedLoss.Count)

	acknowledgement.ReportedLoss = queue.UnreportedLoss
	f.requireCommit(indexcmd.Command{AcknowledgeEvents: acknowledgement})
	queue, _ = f.readBacklog("all")
	require.Equal(t, []change.Loss{{}, loss}, []change.Loss{queue.UnreportedLoss, queue.UnclearedLoss})
	f.requireCommit(buildDestinationUpdate(indexcmd.UpdateDestination{Name: "all", ClearLoss: true}))
	queue, _ = f.readBacklog("all")
	require.Zero(t, queue.UnclearedLoss)
}

func TestRestoreOfABackupKeepsTheBacklogAndRecordsALoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucketWithEvents(10)
	f.requireCommit(f.buildPut(bucket, "before"))
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))
	f.requireCommit(f.buildPut(bucket, "after"))
	queue, events := f.readBacklog("all")
	require.Less(t, events[0].Entry.Lineage, events[1].Entry.Lineage)
	require.True(t, queue.UnreportedLoss.IsRestore && queue.UnclearedLoss.IsRestore)
	require.Equal(t, events[0].Entry.Time, queue.UnreportedLoss.Since)
}

func TestConfirmationOfARolledBackLogReusesNoIDAndNoSequencer(t *testing.T) {
	t.Parallel()
	// putOnBranch returns the event of a put that follows the same prefix of the log in every call.
	putOnBranch := func(earlierPutCount int, command indexcmd.AbandonLogNodes) (change.Queue, change.QueuedEvent) {
		f := newFixture(t, 1)
		bucket := f.createBucketWithEvents(100)
		f.requireCommit(indexcmd.Command{AbandonLogNodes: &command})
		for range earlierPutCount + 1 {
			f.requireCommit(f.buildPut(bucket, "photo"))
		}
		queue, events := f.readBacklog("all")
		last := events[len(events)-1]
		last.Version = model.VersionID(f.query(indexquery.Query{LastID: true}).LastID)
		return queue, last
	}
	queue, lost := putOnBranch(20, indexcmd.AbandonLogNodes{WallTime: 1 << 40})
	require.Zero(t, queue.UnreportedLoss, "a confirmation in a running group loses nothing")
	for _, wallTime := range []int64{1 << 41, 1<<41 + 1000} {
		queue, event := putOnBranch(0, indexcmd.AbandonLogNodes{MayHaveLostChanges: true, WallTime: wallTime})
		require.True(t, queue.UnreportedLoss.IsRestore && queue.UnclearedLoss.IsRestore)
		require.Greater(t, event.Entry.Lineage, lost.Entry.Lineage)
		require.Greater(t, event.Version, lost.Version)
		lost = event
	}
}

func TestStoredEventsHoldBackTheErasure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket, start := f.createBucketWithEvents(10), f.now.UnixMilli()
	readOldest := func() int64 {
		f.advanceTime(time.Minute, time.Second)
		return f.query(indexquery.Query{OldestCompletion: true}).OldestChange
	}
	f.commitMany(2, func(i int) indexcmd.Command { return f.buildPut(bucket, formatKey(i)) })
	require.Equal(t, start, readOldest())
	queue, _ := f.readBacklog("all")
	f.acknowledgeEvents(queue, 1)
	require.Equal(t, start, readOldest(), "both events share a row")
	f.acknowledgeEvents(queue, 2)
	require.Zero(t, readOldest())
	require.NoError(t, f.ReadView(func(v *query.View) { require.Empty(t, v.ReadEvents(queue.ID, 0, 1)) }))
}

func TestDestinationIsReplacedAndRemovedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucketWithEvents(10)
	f.requireCommit(f.buildPut(bucket, "photo"))
	update := indexcmd.UpdateDestination{
		Name: "all", Store: &model.Destination{Name: "all", MaxBacklog: 10, Webhook: &model.Webhook{URL: "new"}},
	}
	f.requireRejection(model.CodeInvalidArgument, buildDestinationUpdate(update))
	update.IsForced = true
	f.requireCommit(buildDestinationUpdate(update))
	require.Equal(t, &model.Webhook{URL: "new", Secret: "first"}, f.state.Load().Destinations[0].Webhook)
	queue, events := f.readBacklog("all")
	require.Len(t, events, 1)

	removal := indexcmd.UpdateDestination{Name: "all", Remove: true}
	require.ErrorContains(t, f.commit(buildDestinationUpdate(removal)).Error, `the bucket "photos"`)
	f.requireCommit(buildNotifications(bucket))
	require.ErrorContains(t, f.commit(buildDestinationUpdate(removal)).Error, "a backlog of 1 events")
	removal.IsForced = true
	f.requireCommit(buildDestinationUpdate(removal))
	require.NoError(t, f.ReadView(func(v *query.View) { require.Empty(t, v.ReadEvents(queue.ID, 0, 1)) }))
	f.acknowledgeEvents(queue, 1)

	former := newFixtureWithFormat(t, 1, model.Format5)
	former.requireRejection(model.CodeInvalidRequest, buildDestinationUpdate(update))
}
