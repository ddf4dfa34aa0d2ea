// Package slowness finds the members that are lastingly slower than a majority of their group, and decides when a
// leader hands over for that reason. It performs no I/O and has no clock.
//
// Every member times its own log writes and applies, and pings every other member. Each answer carries the
// measurements of its sender, so all members know about the same. A member's delay is its storage time plus the round
// trip in which enough others for a majority reach it. The others measure that round trip, because a process that
// is short of CPU time cannot time its own pauses.
//
// Short pauses leave most round trips unchanged, yet a commit passes the leader several times and meets one of them.
// So every member also measures the share of the time in which its host withholds the CPU.
//
// The comparison is relative, so a group whose members are all slow has no slow member. journal/slow-leader.md
// explains the constants.
package slowness

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"photostore/internal/cluster/wire"
)

const (
	// Window is the time between two calls of Detector.EndWindow.
	Window = 500 * time.Millisecond

	// A member is slow once it has been slower than each member of a majority in slowWindowCount windows in a row.
	// It is slower than another if its delay, or its withheld share, exceeds the other's times a factor plus a margin.
	slowFactor      = 3
	slowMargin      = 30 * time.Millisecond
	withheldFactor  = 2
	withheldMargin  = 0.2
	slowWindowCount = 5

	// The successor of a slow leader has proved that the handover helped once it has had at most half of that
	// leader's delay, or withheld share, for proofWindowCount windows in a row. Without the proof it leads for
	// holdWindowCount windows.
	proofWindowCount = 6
	holdWindowCount  = int(10 * time.Minute / Window)
)

// Detector belongs to one member. Members are named by their addresses. It is not safe for concurrent use.
type Detector struct {
	address         string
	writes, applies series
	wakeups         wakeupSeries
	// pings holds the peers that have answered in the current window.
	pings     map[string]*pingSeries
	latencies wire.MemberLatencies

	// members holds the voters that were measured in the last window.
	members map[string]member
	// lastLeader is the last known leader, and lastLeaderState what was measured of it while it led.
	lastLeader      string
	lastLeaderState member
	hold            hold
}

type pingSeries struct {
	series
	reply wire.MemberLatencies
}

type member struct {
	storage, roundTrip time.Duration
	isStorageIdle      bool
	// withheldShare is nil if the member does not report it.
	withheldShare *float64
	// slowCount is the number of windows in a row in which the member was slower than a majority.
	slowCount int
	// fasterMajority, the fastest first, is nil unless the member was slower than it in the last window.
	fasterMajority []string
	// isStarved means that the member's delay alone would not make it slower than a majority.
	isStarved bool
}

func (m member) getDelay() time.Duration { return m.storage + m.roundTrip }

// hasLongerDelay allows for a lack of CPU time that both members share. That lengthens the queues of the member with
// more work, which is whichever leads.
func (m member) hasLongerDelay(other member) bool {
	availableShare := 1.0
	if m.withheldShare != nil && other.withheldShare != nil {
		availableShare -= min(*m.withheldShare, *other.withheldShare)
	}
	return float64(m.getDelay())*availableShare*availableShare > float64(slowFactor*other.getDelay()+slowMargin)
}

// isSlower lets the delay decide if the two measures disagree, so that two members are never slower than each other.
func (m member) isSlower(other member) bool {
	return m.hasLongerDelay(other) || !other.hasLongerDelay(m) && m.withheldShare != nil &&
		other.withheldShare != nil && *m.withheldShare > withheldFactor**other.withheldShare+withheldMargin
}

// isTwiceAsFast compares the measure that has made slow a slow member.
func (m member) isTwiceAsFast(slow member) bool {
	if slow.isStarved {
		return m.withheldShare != nil && *m.withheldShare <= *slow.withheldShare/2
	}
	return m.getDelay() <= slow.getDelay()/2
}

// hold keeps leadership from circulating if the work of a leader is what makes a member slow.
type hold struct {
	predecessor      string
	predecessorState member
	remainingCount   int
	fastCount        int
}

// NewDetector returns the detector of the member at address.
func NewDetector(address string) *Detector {
	return &Detector{address: address, pings: map[string]*pingSeries{}}
}

// RecordWrite takes the duration of a synced write of log entries.
func (d *Detector) RecordWrite(duration time.Duration) { d.writes.addSample(duration) }

// RecordApply takes the duration of one run of applied entries.
func (d *Detector) RecordApply(duration time.Duration) { d.applies.addSample(duration) }

// RecordWakeup takes the time for which the host kept a thread waiting after a sleep of about WakeupInterval.
func (d *Detector) RecordWakeup(delay time.Duration) { d.wakeups.addSample(delay) }

// RecordPing takes an answered ping.
func (d *Detector) RecordPing(address string, roundTrip time.Duration, reply wire.MemberLatencies) {
	if d.pings[address] == nil {
		d.pings[address] = &pingSeries{}
	}
	d.pings[address].addSample(roundTrip)
	d.pings[address].reply = reply
}

// GetLatencies returns the answer to a ping, which the caller must not modify.
func (d *Detector) GetLatencies() wire.MemberLatencies { return d.latencies }

// EndWindow takes the voters and the leader, which may be empty. If this member should hand over, it returns a
// majority of the voters as successors, the fastest first.
func (d *Detector) EndWindow(voters []string, leader string) (successors []string) {
	previous, reports := d.members, d.collectReports()
	d.members = measureMembers(voters, reports)
	for address, current := range d.members {
		faster, majorityCount := d.listMembers(voters, current.isSlower), len(voters)/2+1
		if len(faster) < majorityCount {
			continue
		}
		current.fasterMajority, current.slowCount = faster[:majorityCount], previous[address].slowCount
		current.isStarved = len(d.listMembers(voters, current.hasLongerDelay)) < majorityCount
		// One slow write must not count again in every idle window.
		withoutStorage := current
		withoutStorage.storage = 0
		if !current.isStorageIdle || len(d.listMembers(voters, withoutStorage.isSlower)) >= majorityCount {
			current.slowCount++
		}
		d.members[address] = current
	}
	d.followLeader(leader)
	if leader != d.address || d.members[d.address].slowCount < slowWindowCount || d.isHolding() {
		return nil
	}
	return d.members[d.address].fasterMajority
}

// collectReports starts a new window, and returns the latencies of this member and of those that have answered.
func (d *Detector) collectReports() map[string]wire.MemberLatencies {
	d.latencies = wire.MemberLatencies{
		IsStorageIdle: len(d.writes.samples)+len(d.applies.samples) == 0, RoundTrips: map[string]time.Duration{},
		WithheldShare: d.wakeups.endWindow(),
	}
	d.latencies.Storage = d.writes.endWindow() + d.applies.endWindow()
	reports := map[string]wire.MemberLatencies{d.address: d.latencies}
	for address, pings := range d.pings {
		d.latencies.RoundTrips[address], reports[address] = pings.endWindow(), pings.reply
	}
	clear(d.pings)
	return reports
}

// measureMembers leaves out the voters that have not answered this member, or too few others.
func measureMembers(voters []string, reports map[string]wire.MemberLatencies) map[string]member {
	members, peerCount := map[string]member{}, len(voters)/2
	for _, address := range voters {
		var roundTrips []time.Duration
		for _, observer := range voters {
			if roundTrip, isMeasured := reports[observer].RoundTrips[address]; isMeasured {
				roundTrips = append(roundTrips, roundTrip)
			}
		}
		if report, hasReport := reports[address]; hasReport && peerCount > 0 && len(roundTrips) >= peerCount {
			slices.Sort(roundTrips)
			members[address] = member{
				storage: report.Storage, isStorageIdle: report.IsStorageIdle, roundTrip: roundTrips[peerCount-1],
				withheldShare: report.WithheldShare,
			}
		}
	}
	return members
}

// listMembers returns the measured voters that match, by ascending delay.
func (d *Detector) listMembers(voters []string, isMatch func(member) bool) []string {
	matches := slices.DeleteFunc(slices.Clone(voters), func(address string) bool {
		measured, isMeasured := d.members[address]
		return !isMeasured || !isMatch(measured)
	})
	slices.SortStableFunc(matches, func(a, b string) int {
		return cmp.Compare(d.members[a].getDelay(), d.members[b].getDelay())
	})
	return matches
}

// followLeader starts, advances and ends the hold.
func (d *Detector) followLeader(leader string) {
	if leader != "" && leader != d.lastLeader {
		d.hold = hold{}
		if leader == d.address && d.lastLeaderState.slowCount > 0 {
			d.hold = hold{
				predecessor: d.lastLeader, predecessorState: d.lastLeaderState,
				remainingCount: holdWindowCount,
			}
		}
	}
	if leader != "" {
		d.lastLeader, d.lastLeaderState = leader, d.members[leader]
	}
	d.hold.remainingCount--
	d.hold.fastCount++
	if !d.members[d.address].isTwiceAsFast(d.hold.predecessorState) {
		d.hold.fastCount = 0
	} else if d.hold.fastCount >= proofWindowCount {
		d.hold = hold{}
	}
}

// isHolding reports whether the slowness has moved from the former leader to this one.
func (d *Detector) isHolding() bool {
	predecessor, isMeasured := d.members[d.hold.predecessor]
	return d.hold.remainingCount > 0 && isMeasured && predecessor.slowCount < slowWindowCount
}

// DescribeSlowness returns the evidence that the member at address is slow, or "" if it is not.
func (d *Detector) DescribeSlowness(address string) string {
	slow := d.members[address]
	if slow.slowCount < slowWindowCount {
		return ""
	}
	if slow.isStarved {
		return fmt.Sprintf("it waits for a CPU %.0f%% of the time, over twice as long as a majority does",
			100**slow.withheldShare)
	}
	majorityDelay := d.members[slow.fasterMajority[len(slow.fasterMajority)-1]].getDelay()
	return fmt.Sprintf("it stores an entry in %d ms and answers in %d ms, and a majority does both in %d ms",
		slow.storage.Milliseconds(), slow.roundTrip.Milliseconds(), majorityDelay.Milliseconds())
}
