// Package lognodes chooses the data nodes that store the tail of the recovery log. It performs no I/O and reads no
// clock. journal/log-nodes.md has the reasons for its rules.
package lognodes

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
)

const (
	// nodesPerReplica sizes the set. A larger one keeps a write quorum longer, and a cold start awaits more nodes.
	nodesPerReplica = 4
	// minDomainCount domains keep a write quorum when one of them fails.
	minDomainCount = 3
)

// Fitness orders the candidates, from the best to the worst.
type Fitness int

// The levels of fitness. A node changes between FitnessDoubtful and a better level by joining the set, and never
// becomes better by leaving it, so no two nodes replace each other in turn.
const (
	// FitnessGood is a working member of the set, or another node that has worked for some time.
	FitnessGood Fitness = iota
	// FitnessSlow is a slow member of the set.
	FitnessSlow
	// FitnessDoubtful is any other node that works now.
	FitnessDoubtful
	// FitnessAbsent is a member of the set that does not work, and is expected back.
	FitnessAbsent
	// FitnessUnstable works, but still counts as dead. It only fills the set up to the size that outlasts N-1 failures.
	FitnessUnstable
	// FitnessLeaving works, but is retiring. FitnessDead is a member of the set that is not expected back.
	// These only fill the set up to the replica count.
	FitnessLeaving
	FitnessDead
)

// Candidate is a data node that may be in the next set. Its Domain is ignored.
type Candidate struct {
	recoverylog.Node
	Path            ring.DomainPath
	Fitness         Fitness
	IsInSet         bool
	HasLogDirectory bool
}

func (c *Candidate) isFiller() bool { return c.Fitness >= FitnessUnstable }

// rank orders the candidates for one position in the set. The lowest is the best.
type rank [3 + int(ring.LevelCount)]int

// selection is a set under construction.
type selection struct {
	chosen, others []*Candidate
	// counts holds the number of chosen nodes in each domain.
	counts [ring.LevelCount]map[ring.DomainID]int
	// scarceLevel, unless it is ring.LevelCount, has three domains, or two zones, only if nodes that are not good
	// count. Their positions are then kept, because the quorums would otherwise fall to a narrower level.
	scarceLevel ring.Level
}

// Choose returns the next set. It keeps each member unless another candidate is strictly better, so it returns
// the same set again until the candidates change.
func Choose(candidates []Candidate, replicaCount int) recoverylog.NodeSet {
	s := &selection{scarceLevel: ring.LevelCount}
	for level := range s.counts {
		s.counts[level] = map[ring.DomainID]int{}
	}
	candidates = removeLostZone(candidates, replicaCount)
	var regular, good []*Candidate
	unstableCount := 0
	for index := range candidates {
		candidate := &candidates[index]
		if s.others = append(s.others, candidate); !candidate.isFiller() {
			regular = append(regular, candidate)
		}
		if candidate.Fitness == FitnessGood {
			good = append(good, candidate)
		}
		unstableCount += encodeFlag(candidate.Fitness == FitnessUnstable)
	}
	if level := findDomainLevel(regular); !hasEnoughDomains(good, level) {
		s.scarceLevel = level
	}
	if len(listZones(regular)) == 2 && len(listZones(good)) == 1 {
		s.scarceLevel = ring.LevelZone // A zone that has just returned gets its positions back at once.
	}
	filledSize := max(min(len(regular)+unstableCount, 2*replicaCount-1), replicaCount)
	size := min(max(len(regular), filledSize), nodesPerReplica*replicaCount, len(candidates))
	for _, candidate := range regular {
		if candidate.IsInSet && len(s.chosen) < size { // The set shrinks with the replica count.
			s.addCandidate(candidate)
		}
	}
	for len(s.chosen) < size {
		s.addCandidate(s.findBest(len(s.chosen) >= len(regular)))
	}
	// Every exchange lowers the sum of the members' ranks, so the loop ends.
	for unchangedCount := 0; unchangedCount < len(s.chosen) && len(regular) > size; {
		member := s.removeOldest()
		best := s.findBest(false)
		if unchangedCount++; s.compareRanks(best, member) < 0 {
			member, unchangedCount = best, 0
		}
		s.addCandidate(member)
	}
	return buildNodeSet(s.chosen, replicaCount)
}

// removeLostZone drops the absent nodes if they are all of one of two zones, and the other has replicaCount nodes that
// work. That zone alone is a write quorum, so no cold start could end while it stays in the set.
func removeLostZone(candidates []Candidate, replicaCount int) []Candidate {
	var regular, working []*Candidate
	for index := range candidates {
		if candidate := &candidates[index]; !candidate.isFiller() {
			if regular = append(regular, candidate); candidate.Fitness < FitnessAbsent {
				working = append(working, candidate)
			}
		}
	}
	workingZones := listZones(working)
	if len(listZones(regular)) != 2 || len(workingZones) != 1 || len(working) < replicaCount {
		return candidates
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool {
		return candidate.Fitness == FitnessAbsent && candidate.Path[ring.LevelZone] != workingZones[0]
	})
}

// listZones returns nil if a candidate has no zone.
func listZones(candidates []*Candidate) (zones []ring.DomainID) {
	for _, candidate := range candidates {
		if zone := candidate.Path[ring.LevelZone]; zone == ring.UnknownZone {
			return nil
		} else if !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}

func (s *selection) addCandidate(candidate *Candidate) {
	index := slices.Index(s.others, candidate)
	s.chosen, s.others = append(s.chosen, candidate), slices.Delete(s.others, index, index+1)
	for level, domain := range candidate.Path {
		s.counts[level][domain]++
	}
}

func (s *selection) removeOldest() *Candidate {
	member := s.chosen[0]
	s.chosen, s.others = s.chosen[1:], append(s.others, member)
	for level, domain := range member.Path {
		s.counts[level][domain]--
	}
	return member
}

// findBest breaks ties in favour of the present members, and then by the random IDs of the files.
func (s *selection) findBest(isFiller bool) (best *Candidate) {
	var bestRank rank
	for _, candidate := range s.others {
		if candidate.isFiller() != isFiller {
			continue
		}
		candidateRank := s.computeRank(candidate)
		if best == nil || cmp.Or(slices.Compare(candidateRank[:], bestRank[:]),
			encodeFlag(best.IsInSet)-encodeFlag(candidate.IsInSet), cmp.Compare(candidate.Tail, best.Tail)) < 0 {
			best, bestRank = candidate, candidateRank
		}
	}
	return best
}

func (s *selection) compareRanks(a, b *Candidate) int {
	first, second := s.computeRank(a), s.computeRank(b)
	return slices.Compare(first[:], second[:])
}

// computeRank prefers the fit, then the domains with few members from the widest level on, and then an SSD.
func (s *selection) computeRank(candidate *Candidate) (result rank) {
	if s.scarceLevel < ring.LevelCount && !candidate.isFiller() {
		result[0] = s.counts[s.scarceLevel][candidate.Path[s.scarceLevel]]
	}
	result[1] = int(candidate.Fitness)
	for level, domain := range candidate.Path {
		result[2+level] = s.counts[level][domain]
	}
	result[len(result)-1] = encodeFlag(!candidate.HasLogDirectory)
	return result
}

func encodeFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

func hasEnoughDomains(candidates []*Candidate, level ring.Level) bool {
	var domains []ring.DomainID
	for _, candidate := range candidates {
		domain := candidate.Path[level]
		if domain == ring.UnknownZone {
			return false
		}
		if len(domains) < minDomainCount && !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return len(domains) == minDomainCount
}

// findDomainLevel returns the widest level at which the candidates have minDomainCount domains, or else the narrowest.
func findDomainLevel(candidates []*Candidate) ring.Level {
	for level := range ring.LevelNode {
		if hasEnoughDomains(candidates, level) {
			return level
		}
	}
	return ring.LevelNode
}

// buildNodeSet gives equal sets for equal members.
func buildNodeSet(chosen []*Candidate, replicaCount int) recoverylog.NodeSet {
	slices.SortFunc(chosen, func(a, b *Candidate) int { return cmp.Compare(a.Tail, b.Tail) })
	level := findDomainLevel(chosen)
	var nodes []recoverylog.Node
	for _, candidate := range chosen {
		node := candidate.Node
		node.Domain = slices.IndexFunc(chosen, func(c *Candidate) bool {
			return c.Path[level] == candidate.Path[level]
		})
		nodes = append(nodes, node)
	}
	set := recoverylog.NewNodeSet(nodes, replicaCount)
	set.DomainLevel = level.String()
	return set
}
