// Package clustertime decides the cluster time with which the leader stamps each log entry. It does no I/O and reads no
// clock.
//
// The index never lets that time decrease, so one wrong reading could date every later write in the future. A time that
// is too early is worse, because lifecycle rules would expire a write too soon. The cluster time therefore runs on the
// leader's monotonic clock, and follows the wall clocks only on this evidence:
//
//  1. It steps forward as far as both the members' clocks and a client's have passed. A gateway has compared its clock
//     with the request's signature, and an admin command runs on the operator's host.
//  2. A new leader cannot know how long the cluster was stopped. It steps to the members' time if that is at most
//     model.MaxUnconfirmedClockStep away. Otherwise it refuses clients until one agrees with the members.
//  3. It follows the members alone within model.ClockTolerance, or once no client has written for unconfirmedStepDelay.
//  4. It never steps back. While it is ahead of the members and of the last client, it runs 0.1% slow.
//  5. While the members that answer disagree by more than model.MaxUnconfirmedClockStep, a client does not decide
//     between them, because it may share a host with either. Their last agreement decides, or clients are refused.
//
// The monotonic clock stands still while the machines are suspended, and the leader may learn of that only with its
// next poll. The index therefore trusts no stamp as the start of an age until then (rows.UnconfirmedWrites).
package clustertime

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// unconfirmedStepDelay lets the lifecycle rules of a cluster without writes resume after a long stop.
	unconfirmedStepDelay = time.Hour
	// maxClientLead bounds how much too early a write is dated while a majority of the members' clocks is slow. It
	// exceeds the error of a hardware clock in a wrong time zone.
	maxClientLead   = 24 * time.Hour
	slowdownDivisor = 1000
)

var errNoMemberClocks = model.Errorf(model.CodeNotLeader, "the leader has not read the members' clocks yet")

// Readings are what the leader knows when it proposes a batch.
type Readings struct {
	Term uint64
	// Monotonic is the leader's monotonic clock, from any origin.
	Monotonic time.Duration
	// Applied is the clock of the leader's index.
	Applied model.ClusterClock
	// Members is zero unless a majority has been read recently. It may be the result of Bounds.Narrow.
	Members Bounds
	// Client is the clock of a gateway that commits signed requests, or of an admin command. Otherwise it is zero.
	Client time.Time
}

// Stamper belongs to one member. Its zero value is ready, and it is not safe for concurrent use.
type Stamper struct {
	term       uint64
	resetIndex model.LogIndex
	// time is the cluster time at the reading advancedAt of the monotonic clock.
	time       time.Time
	advancedAt time.Duration
	// isSynchronized means that time has reached Members.Latest in this term, and has run on the monotonic clock since.
	isSynchronized bool
	// clientTime is the last Readings.Client, advanced like time.
	clientTime time.Time
	// confirmedAt is when the members or a client last agreed that time needs no step.
	confirmedAt time.Duration
}

// StampBatch returns the stamp of the next log entry. It fails only for a client's batch, which must not be proposed.
func (s *Stamper) StampBatch(readings Readings) (indexcmd.Stamp, error) {
	s.advanceTime(readings)
	members, client := readings.Members, readings.Client
	if members.IsZero() {
		if !client.IsZero() && (!s.isSynchronized || client.Sub(s.time) > model.ClockTolerance) {
			return indexcmd.Stamp{}, errNoMemberClocks
		}
		if !s.isSynchronized {
			return indexcmd.Stamp{ResetIndex: s.resetIndex}, nil
		}
		return s.getStamp(), nil
	}
	if s.isSynchronized {
		members, _ = members.Narrow(s.time)
	}
	if !client.IsZero() {
		if members.Latest.Sub(selectLater(s.time, members.Earliest)) > model.MaxUnconfirmedClockStep {
			return indexcmd.Stamp{}, model.Errorf(model.CodeUnavailable,
				"the clocks of the metadata nodes that answer show %s and %s; correct the wrong clocks, or start the "+
					"other metadata nodes", formatTime(members.Earliest), formatTime(members.Latest))
		}
		if client.Sub(selectLater(s.time, members.Latest)) > maxClientLead {
			return indexcmd.Stamp{}, newDisagreementError(members, client)
		}
		s.time, s.clientTime = selectLater(s.time, selectEarlier(members.Latest, client)), client
	}
	maxStep := model.MaxUnconfirmedClockStep
	if s.isSynchronized {
		maxStep = model.ClockTolerance
	}
	isNewCluster := readings.Applied.Time == 0 && !s.isSynchronized
	isUncontested := client.IsZero() && readings.Monotonic-s.confirmedAt >= unconfirmedStepDelay
	switch {
	case members.Earliest.Sub(s.time) <= maxStep || isNewCluster || isUncontested:
		s.time, s.confirmedAt = selectLater(s.time, members.Earliest), readings.Monotonic
		s.isSynchronized = s.isSynchronized || members.Latest.Sub(s.time) <= model.ClockTolerance
	case !client.IsZero():
		s.confirmedAt = readings.Monotonic
		if !s.isSynchronized {
			return indexcmd.Stamp{}, newDisagreementError(members, client)
		}
	}
	return s.getStamp(), nil
}

func newDisagreementError(members Bounds, client time.Time) error {
	return model.Errorf(model.CodeUnavailable,
		"the metadata nodes' clocks show %s, but the sender's shows %s; correct the wrong clocks",
		formatTime(members.Earliest), formatTime(client))
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

// ReadTime returns the cluster time, and the one after a write of a client that agrees with a new leader's members.
// It changes nothing.
func (s *Stamper) ReadTime(readings Readings) (current, next time.Time) {
	preview := *s
	preview.advanceTime(readings)
	current, next = preview.time, selectLater(preview.time, readings.Members.Earliest)
	if next.Sub(current) <= model.ClockTolerance {
		return next, next
	} else if preview.isSynchronized {
		return current, current
	}
	return current, next
}

func (s *Stamper) advanceTime(readings Readings) {
	applied, resetIndex := time.UnixMilli(readings.Applied.Time), readings.Applied.GetLastClockReset().Index
	if s.time.IsZero() || s.term != readings.Term || s.resetIndex != resetIndex {
		*s = Stamper{
			term: readings.Term, resetIndex: resetIndex, time: applied,
			advancedAt: readings.Monotonic, confirmedAt: readings.Monotonic,
		}
	}
	elapsed := max(0, readings.Monotonic-s.advancedAt)
	s.time, s.advancedAt = s.time.Add(elapsed), s.advancedAt+elapsed
	if !s.clientTime.IsZero() {
		s.clientTime = s.clientTime.Add(elapsed)
	}
	if !readings.Members.IsZero() {
		lead := s.time.Sub(selectLater(readings.Members.Latest, s.clientTime))
		s.time = s.time.Add(-min(max(0, lead), elapsed/slowdownDivisor))
	}
	// The previous leader's last entries may be applied only now.
	s.time = selectLater(s.time, applied)
}

func (s *Stamper) getStamp() indexcmd.Stamp {
	return indexcmd.Stamp{Time: s.time.UnixMilli(), ResetIndex: s.resetIndex}
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

func selectEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}
