package statusapi

// IsFaulty reports whether the member does not count toward a majority.
func (m MetaNodeStatus) IsFaulty() bool { return !m.IsUp || m.Problem != "" }

// ListMetadataFaults returns each reason why the index has less redundancy than configured. Any of them rules out
// SafetySafe.
func (s *Status) ListMetadataFaults() (faults []string) {
	if s.LogNodes.IsDegraded() {
		faults = append(faults, "a log node is down")
	}
	if s.HasRecoveryGap {
		faults = append(faults, "the recovery log has a gap")
	}
	if s.LacksLogCopies {
		faults = append(faults, "the recovery log lacks copies of its newest entries")
	}
	for _, member := range s.MetaNodes {
		switch {
		case !member.IsUp:
			faults = append(faults, "metadata node "+member.Name+" is down")
		case member.Problem != "":
			faults = append(faults, "metadata node "+member.Name+" cannot be relied on")
		case member.Role == "learner":
			faults = append(faults, "metadata node "+member.Name+" is catching up")
		}
	}
	return faults
}
