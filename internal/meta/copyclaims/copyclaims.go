// Package copyclaims divides the rewrites of stale copies among the gateways. It performs no I/O, and its state may be
// lost at any time: the worst result is that two gateways rewrite one copy, of which the index accepts one.
package copyclaims

import (
	"iter"
	"maps"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	copiesPerClaim = 16
	// maxClaimCount bounds the load on the cluster, and with maxFailureCount the rows that a claim skips.
	maxClaimCount   = 32
	maxFailureCount = 4096
	claimTimeout    = 10 * wire.CopyClaimInterval
)

type claim struct {
	versions  []model.VersionID
	expiresAt time.Time
}

// Table is not safe for concurrent use.
type Table struct {
	claims map[uint64]claim
	// retryTimes has the versions whose last rewrite failed.
	retryTimes map[model.VersionID]time.Time
}

// NewTable returns a table without claims.
func NewTable() *Table {
	return &Table{claims: map[uint64]claim{}, retryTimes: map[model.VersionID]time.Time{}}
}

// CountFailures returns the number of copies that wait for another attempt.
func (t *Table) CountFailures(now time.Time) int {
	maps.DeleteFunc(t.retryTimes, func(_ model.VersionID, retryAt time.Time) bool { return !now.Before(retryAt) })
	return len(t.retryTimes)
}

// Claim answers request with the first of dueCopies that nobody has. A failed copy is withheld for retryDelay, so
// that an unreadable one does not hold up the others.
func (t *Table) Claim(
	request *wire.ClaimCopiesRequest, dueCopies iter.Seq[indexquery.StaleCopy], now time.Time, retryDelay time.Duration,
) (copies []indexquery.StaleCopy) {
	maps.DeleteFunc(t.claims, func(claimant uint64, other claim) bool {
		return claimant == request.Claimant || now.After(other.expiresAt)
	})
	if t.CountFailures(now) < maxFailureCount {
		for _, version := range request.Failed {
			t.retryTimes[version] = now.Add(retryDelay)
		}
	}
	versions := request.Renewed
	if len(versions) == 0 && len(t.claims) < maxClaimCount {
		copies = t.selectCopies(dueCopies)
		for _, selected := range copies {
			versions = append(versions, selected.Version)
		}
	}
	if len(versions) > 0 {
		t.claims[request.Claimant] = claim{versions: versions, expiresAt: now.Add(claimTimeout)}
	}
	return copies
}

func (t *Table) selectCopies(dueCopies iter.Seq[indexquery.StaleCopy]) (copies []indexquery.StaleCopy) {
	isClaimed := map[model.VersionID]bool{}
	for _, other := range t.claims {
		for _, version := range other.versions {
			isClaimed[version] = true
		}
	}
	for due := range dueCopies {
		if _, hasFailed := t.retryTimes[due.Version]; !hasFailed && !isClaimed[due.Version] {
			if copies = append(copies, due); len(copies) == copiesPerClaim {
				break
			}
		}
	}
	return copies
}
