package quorumread

import (
	"maps"
	"math"
	"slices"
	"time"

	"photostore/internal/base/average"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/model"
)

const (
	// A member is slow if its latency, or its present silence, exceeds slowFactor times the
	// majority's latency plus slowMargin.
	slowFactor = 2
	slowMargin = 2 * time.Millisecond
	// A member is behind if it lacks an entry that a majority had applied one to two lagIntervals ago.
	lagInterval = 50 * time.Millisecond
	// maxPendingCalls bounds the requests that a frozen member finds when it resumes.
	maxPendingCalls = 32

	// minHedgeDelay is the least time for which a member's answers are awaited after a majority has responded.
	minHedgeDelay = 3 * time.Millisecond
	// A hedge beyond the budget waits lateHedgeFactor times as long. A hedge reads keys that its member has
	// not cached, so hedges without a limit keep a group overloaded whose index is on disk.
	lateHedgeFactor = 4
)

// Tracker decides which members keep up. A wrong decision costs time, never correctness. Its
// times are readings of one monotonic clock. It is not safe for concurrent use.
type Tracker struct {
	members map[string]*memberRecord
	// majorityIndexes holds what a majority had applied at the last two samples, the older first.
	majorityIndexes [2]model.LogIndex
	sampledAt       time.Duration
	// majorityLatency is the mean latency within which a majority responds.
	majorityLatency time.Duration
	// medianLatency is that of the serving members. It is lower if they are a bare majority.
	medianLatency time.Duration
	hedgeBudget   hedge.Budget
}

type memberRecord struct {
	latency      average.Latency
	applied      model.LogIndex
	isServing    bool
	share        float64
	pendingCount int
	// silentSince is the later of the last response and the start of the oldest pending call.
	silentSince time.Duration
}

// GetMajorityLatency returns the usual time of a round, as of the last ListMembers.
func (t *Tracker) GetMajorityLatency() time.Duration { return t.majorityLatency }

// ScheduleHedge is called once for each round, whose majority took majorityTime to respond. It returns
// how much longer the other members are awaited.
func (t *Tracker) ScheduleHedge(majorityTime time.Duration) time.Duration {
	t.hedgeBudget.RecordRequest()
	delay := max(majorityTime, minHedgeDelay)
	if !t.hedgeBudget.AllowsHedge() {
		delay *= lateHedgeFactor
	}
	return delay
}

// RecordHedge records that a round was hedged.
func (t *Tracker) RecordHedge() { t.hedgeBudget.RecordHedge() }

func (t *Tracker) getRecord(address string) *memberRecord {
	if t.members[address] == nil {
		if t.members == nil {
			t.members = map[string]*memberRecord{}
		}
		t.members[address] = &memberRecord{share: 1}
	}
	return t.members[address]
}

// ListMembers returns the arguments of StartRound for the members at addresses.
func (t *Tracker) ListMembers(now time.Duration, addresses []string) (members []Member, knownIndex model.LogIndex) {
	isSampleDue := now-t.sampledAt >= lagInterval && len(addresses) > 0
	if isSampleDue {
		t.sampleMajority(now, addresses)
	}
	slowLatency := slowFactor*t.majorityLatency + slowMargin
	members, knownIndex = make([]Member, len(addresses)), math.MaxUint64
	var largestShare float64
	for index, address := range addresses {
		record := t.getRecord(address)
		isSilent := record.pendingCount > 0 && now-record.silentSince > slowLatency
		isSkipped := record.pendingCount >= maxPendingCalls
		keepsUp := record.isServing && !isSilent && !isSkipped &&
			record.latency.Get() <= slowLatency && record.applied >= t.majorityIndexes[0]
		if isSampleDue {
			record.adjustShare(keepsUp, t.medianLatency)
		}
		members[index] = Member{Address: address, IsSkipped: isSkipped, IsCongested: record.share < minHedgedShare}
		if keepsUp {
			members[index].Share, largestShare = record.share, max(largestShare, record.share)
			knownIndex = min(knownIndex, record.applied)
		}
	}
	for index := range members {
		if member := &members[index]; largestShare > 0 {
			member.Share /= largestShare
		} else if !member.IsSkipped {
			member.Share = 1
		}
	}
	if largestShare == 0 {
		knownIndex = 0
	}
	return members, knownIndex
}

func (t *Tracker) sampleMajority(now time.Duration, addresses []string) {
	maps.DeleteFunc(t.members, func(address string, record *memberRecord) bool {
		return record.pendingCount == 0 && !slices.Contains(addresses, address)
	})
	var latencies []time.Duration
	var indexes []model.LogIndex
	for _, address := range addresses {
		record := t.getRecord(address)
		indexes = append(indexes, record.applied)
		if record.isServing {
			latencies = append(latencies, record.latency.Get())
		}
	}
	slices.Sort(latencies)
	slices.Sort(indexes)
	if len(latencies) > 0 {
		t.majorityLatency = latencies[min(len(addresses)/2, len(latencies)-1)]
		t.medianLatency = latencies[len(latencies)/2]
	}
	t.majorityIndexes, t.sampledAt = [2]model.LogIndex{t.majorityIndexes[1], indexes[(len(indexes)-1)/2]}, now
}

// BeginCall records a request to address.
func (t *Tracker) BeginCall(now time.Duration, address string) {
	record := t.getRecord(address)
	if record.pendingCount == 0 {
		record.silentSince = now
	}
	record.pendingCount++
}

// EndCall records the end of a call that began at startedAt. response is nil if it failed.
func (t *Tracker) EndCall(now, startedAt time.Duration, address string, response *Response) {
	record := t.getRecord(address)
	record.pendingCount--
	record.silentSince, record.isServing = now, response != nil
	if response != nil {
		record.latency.AddSample(now - startedAt)
		record.applied = response.Applied.Index
	}
}
