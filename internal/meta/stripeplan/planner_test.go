package stripeplan

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
)

// fixture is a planner on a real map, and an index that is a few slices.
type fixture struct {
	*Planner
	t       *testing.T
	now     time.Time
	view    View
	queue   []indexquery.QueuedBlob
	stripes []indexquery.ListedStripe
	usage   planner.Usage
	// damagedAt is the time of the first damageStripe.
	damagedAt time.Time
}

func newFixture(t *testing.T, nodeCount, zoneCount int) *fixture {
	f := &fixture{Planner: New(), t: t, now: time.Unix(1e9, 0)}
	f.view = View{
		State:    indexquery.State{Format: model.Format6, Generation: 1000},
		Settings: model.NewSettings(0, 15*time.Minute),
		Map:      ringtest.NewMap(t, 1, 3, newRegistrations(1, nodeCount, zoneCount)), ReadQueue: f.readQueue,
		ReadGroupUsage: func() planner.Usage { return f.usage },
	}
	f.setSpareSpace(SpareSpace{BatchBytes: 1 << 40, TotalBytes: 1 << 40})
	return f
}

func newRegistrations(first, last, zoneCount int) []ring.Registration {
	registrations := ringtest.NewRegistrations(first, last)
	for index := range registrations {
		registrations[index].Host = registrations[index].Name
		registrations[index].Zone = fmt.Sprint("zone-", (first+index-1)%zoneCount)
	}
	return registrations
}

func compareBlobs(a, b model.BlobRef) int {
	return cmp.Or(cmp.Compare(a.Size, b.Size), a.ID.Compare(b.ID))
}

func (f *fixture) readQueue(query *indexquery.CodingQuery) (*indexquery.CodingPage, error) {
	page := &indexquery.CodingPage{
		Counts: indexquery.CodingCounts{QueuedBlobs: int64(len(f.queue)), Stripes: int64(len(f.stripes))},
	}
	slices.SortFunc(f.queue, func(a, b indexquery.QueuedBlob) int { return compareBlobs(a.Blob, b.Blob) })
	for _, queued := range f.queue {
		if compareBlobs(queued.Blob, query.From) >= 0 && len(page.Blobs) < query.Limit {
			page.Blobs = append(page.Blobs, queued)
		} else if compareBlobs(queued.Blob, query.From) >= 0 && page.Next == nil {
			page.Next = &queued.Blob
		}
	}
	for _, stripe := range f.stripes {
		page.OldestDamage = cmp.Or(page.OldestDamage, stripe.DamagedIn)
		if query.DamagedFrom != nil && stripe.DamagedIn != nil {
			page.DamagedStripes = append(page.DamagedStripes, stripe)
		}
		if query.GroupFrom != nil && query.GroupFrom.GetGroup() == stripe.ID.GetGroup() {
			page.GroupStripes = append(page.GroupStripes, stripe)
		}
	}
	if page.OldestDamage != nil {
		page.OldestDamageAge = f.now.Sub(f.damagedAt)
	}
	return page, nil
}

func (f *fixture) queueBlobs(count, size int, reason indexquery.QueueReason) (blobs []model.BlobRef) {
	for range count {
		blobs = append(blobs, newBlob(len(f.queue), size))
		f.queue = append(f.queue,
			indexquery.QueuedBlob{Blob: blobs[len(blobs)-1], Reason: reason, Since: f.view.State.Generation})
	}
	return blobs
}

func (f *fixture) damageStripe(size int) []model.BlobRef {
	survivors := f.queueBlobs(6, size, indexquery.ReasonRewrite)
	f.damagedAt = cmp.Or(f.damagedAt, f.now)
	f.stripes = append(f.stripes,
		indexquery.ListedStripe{LiveMembers: survivors, DamagedIn: new(f.view.State.Generation)})
	return survivors
}

func (f *fixture) passTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.view.State.Generation += model.Generation(duration / f.view.getGenerationDuration())
}

// runSteps applies the changes of the map, gives new slots their owners, and returns the first other command.
func (f *fixture) runSteps() *indexcmd.Command {
	for {
		command, err := f.Step(f.now, f.view)
		require.NoError(f.t, err)
		if command == nil || command.MapChange == nil {
			return command
		}
		f.view.Map = ringtest.ApplyChange(f.t, f.view.Map, *command.MapChange)
		f.placeSlots()
	}
}

func (f *fixture) placeSlots() {
	plan := planner.ComputeSlotPlan(f.view.Map, nil)
	var moves []ring.Move
	for group := range f.view.Map.Groups() {
		for position, owner := range plan.GetOwners(group.ID) {
			moves = append(moves, ringtest.NewMove(f.view.Map, group.Slots[position].ID, owner))
		}
	}
	f.view.Map = ringtest.ApplyMovesToEmpty(f.t, f.view.Map, moves...)
}

func (f *fixture) claimBlobs(node model.NodeID, unreadable ...model.BlobID) (blobs []model.BlobRef) {
	claim, err := f.Claim(f.now, f.view,
		&wire.ClaimStripesRequest{Node: node, MaxBytes: 64 << 20, UnreadableBlobs: unreadable})
	require.NoError(f.t, err)
	for _, member := range slices.Concat(claim.Stripes...) {
		blobs = append(blobs, member.Blob)
	}
	return blobs
}

func (f *fixture) flushQueue() *wire.FlushCodingResponse {
	response, err := f.Flush(f.now, f.view)
	require.NoError(f.t, err)
	return response
}

func TestGroupsAppearWithTheFirstStripe(t *testing.T) {
	f := newFixture(t, 15, 3)
	f.runSteps()
	require.Nil(t, f.GetStatus())
	require.True(t, f.flushQueue().IsDrained)
	f.passTime(time.Minute)

	blobs := f.queueBlobs(5, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	require.Zero(t, f.view.Map.GetGroupCount(), "five blobs wait for neighbours")
	require.Equal(t, "7+5", f.GetStatus().Code)

	f.passTime(maxWait + time.Minute)
	f.runSteps()
	require.Equal(t, 60, f.view.Map.GetGroupCount())
	require.Equal(t, blobs, f.claimBlobs(1))
}

func TestLeaseEndsWithTheNextClaimOrItsNode(t *testing.T) {
	for name, endLease := range map[string]func(*fixture){
		"next claim": func(f *fixture) { require.Empty(t, f.claimBlobs(1)) },
		"timeout":    func(f *fixture) { f.passTime(leaseDuration) },
		"restart": func(f *fixture) {
			registrations := newRegistrations(1, 1, 3)
			registrations[0].StartID++
			f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Register: registrations})
		},
	} {
		f := newFixture(t, 15, 3)
		blobs := f.queueBlobs(7, 1<<20, indexquery.ReasonTransition)
		f.runSteps()
		require.Equal(t, blobs, f.claimBlobs(1), name)
		f.runSteps()
		require.Empty(t, f.claimBlobs(2), name)
		require.False(t, f.flushQueue().IsDrained, name)
		endLease(f)
		f.runSteps()
		require.Equal(t, blobs, f.claimBlobs(2), name)
	}
}

func TestUnreadableBlobDoesNotHoldUpItsNeighbours(t *testing.T) {
	f := newFixture(t, 15, 3)
	survivors := f.damageStripe(1 << 20)
	f.flushQueue()
	f.runSteps()
	require.Equal(t, survivors, f.claimBlobs(1))
	require.Equal(t, survivors[1:], f.claimBlobs(1, survivors[0].ID))
	require.Equal(t, "1 blobs cannot be read", f.flushQueue().Obstacle)
}

func TestDueRewriteOvertakesALongQueue(t *testing.T) {
	f := newFixture(t, 15, 3)
	f.queueBlobs(3*queuePageSize, 1<<20, indexquery.ReasonTransition)
	survivors := f.damageStripe(4 << 20)
	f.passTime(maxWait + time.Minute)
	f.runSteps()
	require.Subset(t, f.claimBlobs(1), survivors)
}

func TestOnlyRewritesContinueInAClusterThatHasShrunk(t *testing.T) {
	f := newFixture(t, 7, 1)
	f.queueBlobs(4, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	require.Equal(t, "4+2", f.GetStatus().Code)
	f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Retire: []model.NodeID{7}})
	f.placeSlots()
	response := f.flushQueue()
	require.True(t, response.HasNoCode)
	require.Equal(t, "erasure coding needs at least 7 data nodes, and the cluster has 6", response.Obstacle)
	require.Empty(t, f.claimBlobs(1))

	survivors := f.damageStripe(1 << 20)
	require.False(t, f.flushQueue().HasNoCode)
	require.ElementsMatch(t, survivors, append(f.claimBlobs(1), f.claimBlobs(2)...))
}

func TestPauseMakesARewriteOverdue(t *testing.T) {
	f := newFixture(t, 15, 3)
	f.damageStripe(1 << 20)
	f.view.Settings.BackgroundPaused = true
	f.passTime(24 * time.Hour)
	require.Nil(t, f.runSteps())
	require.False(t, f.HasWork())
	require.False(t, f.GetStatus().IsRewriteOverdue)
	f.passTime(time.Hour)
	f.runSteps()
	require.True(t, f.GetStatus().IsRewriteOverdue)
	require.Equal(t, "background traffic is paused", f.GetStatus().Obstacle)
}

func TestAgeOfDamageDoesNotDependOnTheGracePeriod(t *testing.T) {
	f := newFixture(t, 15, 3)
	f.damageStripe(1 << 20)
	f.passTime(time.Hour)
	f.view.Settings.GCGrace = 24 * time.Hour
	f.runSteps()
	require.EqualValues(t, time.Hour.Seconds(), f.GetStatus().OldestDamageSeconds)
	require.False(t, f.GetStatus().IsRewriteOverdue)

	f.passTime(48 * time.Hour)
	f.view.Settings.GCGrace = 15 * time.Minute
	f.runSteps()
	require.True(t, f.GetStatus().IsRewriteOverdue)
}

func TestStripesOfACodeThatSurvivesNoZoneAreQueued(t *testing.T) {
	f := newFixture(t, 11, 1)
	members := f.queueBlobs(7, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	require.Equal(t, "7+3", f.GetStatus().Code)
	f.queue, f.usage = nil, planner.Usage{3: {Count: 1, Bytes: 1 << 20}}
	f.stripes = []indexquery.ListedStripe{{ID: model.NewStripeID(1, 3, [8]byte{}), LiveMembers: members}}
	f.passTime(usageInterval)
	require.Nil(t, f.runSteps())

	f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Register: newRegistrations(12, 26, 3)})
	require.Equal(t, members[:1], f.runSteps().Maintenance.QueueBlobs)
	require.Equal(t, ringtest.ZoneCode, f.view.Map.GetGroup(model.GroupID(f.view.Map.GetGroupCount()-1)).Code)
}

func TestRewriteDoesNotWaitWhileAGroupIsUnreadable(t *testing.T) {
	f := newFixture(t, 15, 3)
	f.queueBlobs(7, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	f.queue = nil
	survivors := f.damageStripe(1 << 20)
	f.queueBlobs(2, 4<<20, indexquery.ReasonTransition)
	f.runSteps()
	require.Empty(t, f.claimBlobs(1))

	for _, slot := range f.view.Map.GetGroup(0).Slots[:6] {
		loss := &ring.Loss{Node: slot.Owners[0].Node, Partitions: []model.PartitionID{slot.ID}}
		f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Loss: loss})
	}
	f.runSteps()
	f.runSteps()
	require.Equal(t, survivors, f.claimBlobs(1))
	require.Empty(t, f.claimBlobs(2), "the transitions still wait for neighbours")
}

func TestSurvivorsGetAStripeEachOnTooFewNodesForAFullOne(t *testing.T) {
	f := newFixture(t, 7, 1)
	f.queueBlobs(4, 1<<20, indexquery.ReasonTransition)
	f.runSteps()
	f.queue = nil
	var deaths ring.Change
	for id := range model.NodeID(3) {
		deaths.Health = append(deaths.Health,
			ring.HealthChange{Node: id + 1, Incarnation: 1, Health: ring.Health{IsDown: true, IsDead: true}})
	}
	f.view.Map = ringtest.ApplyChange(t, f.view.Map, deaths)
	plan, moves := planner.ComputeSlotPlan(f.view.Map, nil), []ring.Move{}
	for group := range f.view.Map.Groups() {
		for position, owner := range plan.GetOwners(group.ID) {
			moves = append(moves, ringtest.NewMove(f.view.Map, group.Slots[position].ID, owner))
		}
	}
	f.view.Map = ringtest.ApplyChange(t, f.view.Map, ring.Change{Moves: moves})
	survivors := f.damageStripe(1 << 20)
	f.runSteps()
	for _, survivor := range survivors {
		require.Equal(t, []model.BlobRef{survivor}, f.claimBlobs(4))
	}
}
