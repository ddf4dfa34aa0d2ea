package quorumread

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Outcome ends one lookup of a Round.
type Outcome struct {
	// Position is the lookup's index in the round.
	Position int
	// Result and State are nil unless the answer is confirmed. The lookup then needs ReadIndex.
	Result *indexquery.ResolveResult
	State  *indexquery.State
}

// Call is a request for the member at Address. Its end is passed to Round.RecordResponse.
type Call struct {
	Address string
	Request Request
	// positions has the index in the round of each of Request.Lookups.
	positions   []int
	response    *Response
	hasEnded    bool
	isCongested bool
}

// Round decides a set of lookups that have all begun. Each gets exactly one Outcome.
type Round struct {
	lookups []indexquery.ResolveQuery
	witness model.Witness
	// probeCalls has one call for each member. answerCalls also has the hedge, if there is one.
	probeCalls, answerCalls []*Call
	isDecided               []bool
	undecidedCount          int
	hasHedged               bool
	hedgeAddress            string
	isHedgeMemberSuitable   bool
}

// Member is the destination of one request of a Round.
type Member struct {
	Address string
	// Share is the fraction of its keys that the member answers for. It is zero while the member is
	// silent, behind or exempt.
	Share float64
	// IsCongested is set for a member that cannot serve its own keys, and so should get no hedge.
	IsCongested bool
	// IsSkipped is set for a member that gets no request at all.
	IsSkipped bool
}

// StartRound returns the round and the calls to send. members has the same order in every gateway,
// and at least one has a share. knownIndex is one that those members have likely applied.
func StartRound(
	lookups []indexquery.ResolveQuery, members []Member, witness model.Witness, knownIndex model.LogIndex,
) (*Round, []*Call) {
	round := &Round{
		lookups: lookups, witness: witness, isDecided: make([]bool, len(lookups)), undecidedCount: len(lookups),
	}
	slots := make([]Slot, len(lookups))
	calls := make([]Call, len(members))
	for index, member := range members {
		calls[index] = Call{
			Address: member.Address, Request: Request{Witness: witness, Slots: slots, KnownIndex: knownIndex},
			isCongested: member.IsCongested,
		}
		if !member.IsSkipped {
			round.probeCalls = append(round.probeCalls, &calls[index])
		}
	}
	for position, lookup := range lookups {
		slots[position] = ComputeSlot(lookup.Key)
		call := &calls[selectMember(members, slots[position])]
		if call.positions == nil {
			call.positions = make([]int, 0, len(lookups)-position)
		}
		call.positions = append(call.positions, position)
	}
	for _, call := range round.probeCalls {
		call.copyLookups(lookups)
	}
	round.answerCalls = slices.Clip(round.probeCalls)
	return round, round.probeCalls
}

// copyLookups fills Request.Lookups from the round's lookups.
func (c *Call) copyLookups(lookups []indexquery.ResolveQuery) {
	c.Request.Lookups = slices.Grow(c.Request.Lookups, len(c.positions))
	for _, position := range c.positions {
		c.Request.Lookups = append(c.Request.Lookups, lookups[position])
	}
}

// IsFinished reports whether every lookup has its outcome.
func (r *Round) IsFinished() bool { return r.undecidedCount == 0 }

// HasMajority reports whether a majority of the voters have responded.
func (r *Round) HasMajority() bool {
	return slices.ContainsFunc(r.probeCalls, func(call *Call) bool {
		return call.response != nil && len(r.listProbes(call.response)) > len(call.response.Voters)/2
	})
}

// RecordResponse takes the end of a call, with a nil response if it failed, and returns the lookups
// that this decides.
func (r *Round) RecordResponse(ended *Call, response *Response) (outcomes []Outcome) {
	ended.hasEnded = true
	if response != nil && len(response.Results) == len(ended.positions) {
		ended.response = response
		isSuitable := response.Applied.Index >= ended.Request.KnownIndex && !ended.isCongested
		if r.hedgeAddress == "" || (isSuitable && !r.isHedgeMemberSuitable) {
			r.hedgeAddress, r.isHedgeMemberSuitable = ended.Address, isSuitable
		}
	}
	for _, call := range r.answerCalls {
		if call.response != nil && !r.IsFinished() {
			outcomes = r.appendDecisions(outcomes, call)
		}
	}
	isWaiting := slices.ContainsFunc(r.answerCalls, func(call *Call) bool { return !call.hasEnded })
	if !isWaiting && !r.canHedge() {
		outcomes = append(outcomes, r.Abandon()...)
	}
	return outcomes
}

// appendDecisions judges the answers of call by the probes that have arrived. Once a majority has,
// an answer that it does not confirm is given up: a further probe would rarely change that.
func (r *Round) appendDecisions(outcomes []Outcome, call *Call) []Outcome {
	answer := call.response
	probes, majority := r.listProbes(answer), len(answer.Voters)/2+1
	holdsWitness := slices.ContainsFunc(probes, func(probe *Probe) bool { return probe.HoldsWitness })
	if len(probes) < majority || !holdsWitness {
		return outcomes
	}
	for offset, position := range call.positions {
		if r.isDecided[position] {
			continue
		}
		confirmationCount := 0
		for _, probe := range probes {
			if probe.getLastChange(position) <= answer.Applied.Index {
				confirmationCount++
			}
		}
		outcomes = slices.Grow(outcomes, len(call.positions)-offset)
		outcome := Outcome{Position: position}
		if confirmationCount >= majority && !slices.Contains(answer.Unstored, offset) {
			outcome.Result, outcome.State = &answer.Results[offset], &answer.State
		}
		outcomes = append(outcomes, r.decide(outcome))
	}
	return outcomes
}

// listProbes returns one probe for each of the answer's voters whose log can be compared with it.
func (r *Round) listProbes(answer *Response) (probes []*Probe) {
	for _, voter := range answer.Voters {
		index := slices.IndexFunc(r.probeCalls, func(call *Call) bool {
			return call.response != nil && call.response.MemberID == voter
		})
		if index < 0 {
			continue
		}
		sender := r.probeCalls[index].response
		if sender.Applied.Group == answer.Applied.Group && sender.Applied.Term == answer.Applied.Term {
			probes = append(probes, &sender.Probe)
		}
	}
	return probes
}

func (r *Round) decide(outcome Outcome) Outcome {
	r.isDecided[outcome.Position] = true
	r.undecidedCount--
	return outcome
}

// NeedsHedge reports whether a member has failed to answer lookups that another could answer now.
func (r *Round) NeedsHedge() bool {
	hasFailed := func(call *Call) bool { return call.hasEnded && call.response == nil && len(call.positions) > 0 }
	isAnyWaiting := slices.ContainsFunc(r.probeCalls, func(call *Call) bool { return !call.hasEnded })
	return r.canHedge() && (!isAnyWaiting || slices.ContainsFunc(r.probeCalls, hasFailed))
}

func (r *Round) canHedge() bool { return !r.IsFinished() && !r.hasHedged && r.HasMajority() }

// Hedge asks the fastest member that is neither behind nor congested for the undecided lookups. The probes
// remain valid for its answers. It returns nil if there is nothing to ask, or no majority has responded.
func (r *Round) Hedge() *Call {
	if !r.canHedge() {
		return nil
	}
	hedge := &Call{Address: r.hedgeAddress, Request: Request{Witness: r.witness}}
	for position, isDecided := range r.isDecided {
		if !isDecided {
			hedge.positions = append(hedge.positions, position)
		}
	}
	hedge.copyLookups(r.lookups)
	r.hasHedged, r.answerCalls = true, append(r.answerCalls, hedge)
	return hedge
}

// Abandon leaves the undecided lookups to ReadIndex.
func (r *Round) Abandon() (outcomes []Outcome) {
	for position, isDecided := range r.isDecided {
		if !isDecided {
			outcomes = append(outcomes, r.decide(Outcome{Position: position}))
		}
	}
	return outcomes
}
