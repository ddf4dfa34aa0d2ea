package simulation

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
)

// A stale quorum read needs a lookup of one key, from one member, with the probes of one majority, at
// one moment. The gateways rarely draw all four. So the oracle also audits: it looks for a member whose
// view of a key is out of date, and runs the production Round with that member's answer and every subset
// of the probes. Each such round is a possible one, because any packet may be lost. None may confirm
// the answer. An audit takes no simulated time and changes no member.

const (
	auditInterval  = 100 * time.Millisecond
	maxAuditedKeys = 4
)

// startAudits audits after each change of a key or of the configuration, and periodically.
func (s *simulation) startAudits() {
	s.oracle.hasAudits = true
	s.operator.repeatEvery(auditInterval, func() {
		s.auditLaggingMembers()
		s.auditProbe(drawElement(&s.scheduler, s.metaNodes...), formatKey(s.random.IntN(s.keyCount)))
	})
}

// observeChange follows a change to the model of keys or of the configuration.
func (o *oracle) observeChange() {
	o.lastChangeIndex = o.lastIndex
	if o.hasAudits {
		o.scheduleEvent(0, nil, o.auditLaggingMembers)
	}
}

// findLastChange returns the index of the last change up to logIndex that a lookup of key must reflect.
func (o *oracle) findLastChange(key string, logIndex model.LogIndex) (changeIndex model.LogIndex) {
	for _, config := range slices.Backward(o.configs) {
		if config.index <= logIndex {
			changeIndex = config.index
			break
		}
	}
	return max(changeIndex, o.findKeyState(key, logIndex).index)
}

// auditLaggingMembers audits, for each member, the keys that have changed since its applied index.
func (s *simulation) auditLaggingMembers() {
	if s.oracle.isHistoryAbandoned {
		return
	}
	for _, node := range s.metaNodes {
		if node.running == nil {
			continue
		}
		// A gateway may have seen no more than this member has.
		witness := node.running.core.GetStatus().Witness
		if s.oracle.mayLoseGroup {
			witness = node.running.commits.DescribeState(node.running.index.GetState()).Witness
		}
		appliedIndex := node.running.index.GetPosition().Index
		if appliedIndex >= s.oracle.lastChangeIndex {
			continue
		}
		var lookups []indexquery.ResolveQuery
		for number := 0; number < s.keyCount && len(lookups) < maxAuditedKeys; number++ {
			if key := formatKey(number); s.oracle.findLastChange(key, s.oracle.lastIndex) > appliedIndex {
				lookups = append(lookups, indexquery.ResolveQuery{Bucket: bucketName, Key: key})
			}
		}
		s.runAllRounds(node, lookups, witness, func(outcome quorumread.Outcome) {
			key := lookups[outcome.Position].Key
			reportViolation(
				"P2: a round can confirm the answer of %s for %s at log index %d, although it changed at %d",
				node.name, key, outcome.State.Index, s.oracle.findLastChange(key, s.oracle.lastIndex))
		})
	}
}

// auditAcknowledgedKey requires that no round of a gateway with witness denies key. It needs no model,
// and so also serves after a disaster.
func (s *simulation) auditAcknowledgedKey(key string, witness model.Witness) {
	for _, node := range s.metaNodes {
		s.runAllRounds(node, []indexquery.ResolveQuery{{Bucket: bucketName, Key: key}}, witness,
			func(outcome quorumread.Outcome) {
				if outcome.Result.Object == nil {
					reportViolation(
						"P2: a round can confirm the answer of %s that the acknowledged key %s does not exist",
						node.name, key)
				}
			})
	}
}

// runAllRounds passes each answer of answerer that some subset of the probes confirms to handleConfirmed.
// The answerer is listed twice, as a member with two addresses would be.
func (s *simulation) runAllRounds(
	answerer *metaNode, lookups []indexquery.ResolveQuery,
	witness model.Witness, handleConfirmed func(quorumread.Outcome),
) {
	if answerer.running == nil || len(lookups) == 0 {
		return
	}
	nodes, members := []*metaNode{answerer}, []quorumread.Member{{Address: answerer.name, Share: 1}}
	for _, node := range s.metaNodes {
		if node.running != nil {
			nodes, members = append(nodes, node), append(members, quorumread.Member{Address: node.name})
		}
	}
	// Any known index is valid. One that the answerer has not applied must prevent every confirmation.
	knownIndex := drawElement(&s.scheduler, 0, 0, answerer.running.index.GetPosition().Index, s.oracle.lastIndex)
	_, calls := quorumread.StartRound(lookups, members, witness, knownIndex)
	responses := make([]*quorumread.Response, len(calls))
	for index, call := range calls {
		member := nodes[index].running
		answer := member.answerFromStorage
		if s.oracle.mayLoseGroup && s.oracle.hasAudits {
			// Only the commit core silences a group that was rolled back. Elsewhere the probes alone must suffice.
			answer = member.answerQuorumRead
		}
		// A refusal is a nil response.
		responses[index], _ = answer(&call.Request, member.index.LookUp)
		if responses[0] == nil {
			return
		}
	}
	s.countPath(pathAudit)
	for subset := 1; subset < 1<<len(calls); subset += 2 {
		round, calls := quorumread.StartRound(lookups, members, witness, knownIndex)
		for index, call := range calls {
			if subset&(1<<index) == 0 {
				continue
			}
			for _, outcome := range round.RecordResponse(call, responses[index]) {
				if outcome.Result != nil {
					handleConfirmed(outcome)
				}
			}
		}
	}
}

// auditProbe requires that a probe bounds the last change that its sender has applied. That is more
// than a current answer needs, since other voters may report the change too.
func (s *simulation) auditProbe(node *metaNode, key string) {
	if node.running == nil {
		return
	}
	request := &quorumread.Request{Slots: []quorumread.Slot{quorumread.ComputeSlot(key)}}
	response, err := node.running.answerFromStorage(request, node.running.index.LookUp)
	if err != nil || !s.oracle.getEntry(response.Applied.GetEntryID()).isFinal {
		return
	}
	bound := response.Probe.BaseIndex
	for _, change := range response.Probe.Changes {
		bound = max(bound, change.Index)
	}
	if changeIndex := s.oracle.findLastChange(key, response.Applied.Index); bound < changeIndex {
		reportViolation("the probe of %s bounds the changes to %s by log index %d; expected at least %d",
			node.name, key, bound, changeIndex)
	}
}
