package controller

import (
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// Domain is the zone, rack or host of a data node with Labels.
type Domain struct {
	Level  ring.Level
	Labels ring.Labels
}

// ExplainMajorityLoss returns why the metadata nodes outside domains have no majority, or "". As for
// statusapi.DomainLoss, a member that lacks a label may be in any domain. isPermanent means that they would have none
// if every member were healthy either. oldestFormat is the lowest wire.MemberReport.Format of the members.
func ExplainMajorityLoss(
	status *statusapi.Status, domains []Domain, oldestFormat model.Format,
) (reason string, isPermanent bool) {
	voters, liveVoters := listVoters(status)
	var stoppedNames, unlabelledNames, faultyNames []string
	for _, voter := range voters {
		index := slices.IndexFunc(domains,
			func(domain Domain) bool { return voter.MayShareDomain(domain.Labels, domain.Level) })
		if voter.IsFaulty() {
			faultyNames = append(faultyNames, voter.Name)
		} else if index >= 0 {
			stoppedNames = append(stoppedNames, voter.Name)
			if voter.Get(domains[index].Level) == "" {
				unlabelledNames = append(unlabelledNames, voter.Name)
			}
		}
	}
	if len(stoppedNames) == 0 || len(stoppedNames) <= countSpareVoters(len(liveVoters), len(voters)) {
		return "", false
	}
	reason = fmt.Sprintf("without %s the metadata nodes have no majority", formatNames(stoppedNames))
	if len(faultyNames) > 0 {
		reason += "; down or faulty: " + formatNames(faultyNames)
	}
	if len(unlabelledNames) > 0 {
		reason += "; counted because their host, rack or zone is unknown: " + formatNames(unlabelledNames)
	}
	// A new leader has yet to learn the labels, and a learner is about to vote.
	areLabelsFinal := !slices.ContainsFunc(liveVoters,
		func(voter statusapi.MetaNodeStatus) bool { return voter.Host == "" })
	if !areLabelsFinal && oldestFormat < model.Format5 {
		areLabelsFinal = true
		reason += "; release 0.4.0 reports no host of a member, so upgrade the metadata nodes first"
	}
	memberCount := len(status.MetaNodes)
	return reason, areLabelsFinal && len(stoppedNames) > countSpareVoters(memberCount, memberCount)
}
