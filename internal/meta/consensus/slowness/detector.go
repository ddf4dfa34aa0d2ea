// Package slowness finds the members that are lastingly slower than a majority of their group, and decides when a
// leader hands over for that reason. It performs no I/O and has no clock.
//
// Every member times its own log writes and applies, and pings every other member. Each answer carries the
// measurements of its sender, so all members know about the same. A member's delay is its storage time plus the round
// trip in which enough others for a majority reach it. The others measure that round trip, because a process that
// is short of CPU time cannot time its own pauses.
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

	// A member is slow once its delay has exceeded slowFactor times that of a majority, plus slowMargin, in
	// slowWindowCount windows in a row.
	slowFactor      = 3
	slowMargin      = 30 * time.Millisecond
	slowWindowCount = 5

	// The successor of a slow leader has proved that the handover helped once it has had at most half of that
	// leader's delay for proofWindowCount windows in a row. Without the proof it leads for holdWindowCount windows.
	proofWindowCount = 6
	holdWindowCount  = int(10 * time.Minute / Window)
)

// Detector belongs to one member. Members are named by their addresses. It is not safe for concurrent use.
type Detector struct {
	address         string
	writes, applies series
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
	// slowCount is the number of windows in a row in which the member was slower than majorityDelay allows.
	slowCount     int
	majorityDelay time.Duration
}

func (m member) getDelay() time.Duration { return m.storage + m.roundTrip }

// hold keeps leadership from circulating if the work of a leader is what makes a member slow.
type hold struct {
	predecessor      string
	predecessorDelay time.Duration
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
		majority := d.listFastestMajority(voters, address)
		if majority == nil {
			continue
		}
		current.majorityDelay = d.members[majority[len(majority)-1]].getDelay()
		limit := slowFactor*current.majorityDelay + slowMargin
		switch {
		case current.getDelay() <= limit:
		case current.isStorageIdle && current.roundTrip <= limit:
			// One slow write must not count again in every idle window.
			current.slowCount = previous[address].slowCount
		default:
			current.slowCount = previous[address].slowCount + 1
		}
		d.members[address] = current
	}
	d.followLeader(leader)
	if leader != d.address || d.members[d.address].slowCount < slowWindowCount || d.isHolding() {
		return nil
	}
	return d.listFastestMajority(voters, d.address)
}

// collectReports starts a new window, and returns the latencies of this member and of those that have answered.
func (d *Detector) collectReports() map[string]wire.MemberLatencies {
	d.latencies = wire.MemberLatencies{
		IsStorageIdle: len(d.writes.samples)+len(d.applies.samples) == 0, RoundTrips: map[string]time.Duration{},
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
			}
		}
	}
	return members
}

// listFastestMajority returns nil if the measured voters other than excluded are no majority.
func (d *Detector) listFastestMajority(voters []string, excluded string) []string {
	others := slices.DeleteFunc(slices.Clone(voters), func(address string) bool {
		_, isMeasured := d.members[address]
		return !isMeasured || address == excluded
	})
	if len(others) <= len(voters)/2 {
		return nil
	}
	slices.SortStableFunc(others, func(a, b string) int {
		return cmp.Compare(d.members[a].getDelay(), d.members[b].getDelay())
	})
	return others[:len(voters)/2+1]
}

// followLeader starts, advances and ends the hold.
func (d *Detector) followLeader(leader string) {
	if leader != "" && leader != d.lastLeader {
		d.hold = hold{}
		if leader == d.address && d.lastLeaderState.slowCount > 0 {
			d.hold = hold{
				predecessor: d.lastLeader, predecessorDelay: d.lastLeaderState.getDelay(),
				remainingCount: holdWindowCount,
			}
		}
	}
	if leader != "" {
		d.lastLeader, d.lastLeaderState = leader, d.members[leader]
	}
	d.hold.remainingCount--
	d.hold.fastCount++
	if d.members[d.address].getDelay() > d.hold.predecessorDelay/2 {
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
	return fmt.Sprintf("it stores an entry in %d ms and answers in %d ms, and a majority does both in %d ms",
		slow.storage.Milliseconds(), slow.roundTrip.Milliseconds(), slow.majorityDelay.Milliseconds())
}
