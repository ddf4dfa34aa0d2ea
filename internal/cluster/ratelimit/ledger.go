// Package ratelimit holds the limits of an access key across gateways, without a call for each request. It does no I/O.
//
// The metadata leader keeps one token bucket for each limit in a Ledger, in memory. A gateway admits requests from its
// own Bucket, which is a share of that one. Every ReportInterval it reports what it has used, and the answer replaces
// its bucket. Whatever the gateways use too much between reports becomes a debt of the key, so the long-term rate is
// exact. Without a leader, each gateway continues at its last share. journal/rate-limits.md has the alternatives.
package ratelimit

import (
	"sync"
	"time"

	"photostore/internal/base/average"
)

const (
	// ReportInterval separates the reports of a gateway.
	ReportInterval = 250 * time.Millisecond
	// BurstDuration is the time whose tokens an idle key can save.
	BurstDuration = time.Second
	// IdleTimeout is how long the bucket of an unused key is kept once it is full.
	IdleTimeout = 10 * time.Minute
	// activityTimeout is how long a gateway takes part in the division of a limit after a report.
	activityTimeout = 4 * ReportInterval
	// minSpareShare is the least part of a limit that is divided evenly, so that the use at any gateway can grow.
	minSpareShare = 0.25
	// amountWeight smooths the use of a gateway. Shares that follow each report oscillate, and do not add up to 1.
	amountWeight = 0.25
)

// Resource is something that a limit counts.
type Resource int

// The resources.
const (
	Requests Resource = iota
	Bytes
	ResourceCount
)

// Usage is what one access key has used at one gateway since that gateway's last report.
type Usage struct {
	AccessKeyID string `cbor:"1,keyasint"`
	// Limits are per second. Zero means no limit.
	Limits  [ResourceCount]int64 `cbor:"2,keyasint"`
	Amounts [ResourceCount]int64 `cbor:"3,keyasint"`
}

// Report has the keys that have sent a gateway requests, admitted or not.
type Report struct {
	// Gateway is drawn at random by each process.
	Gateway uint64  `cbor:"1,keyasint"`
	Usages  []Usage `cbor:"2,keyasint"`
}

// Grant is a gateway's part of one limit.
type Grant struct {
	_ struct{} `cbor:",toarray"`
	// Share is above 0 and at most 1. Tokens is that share of the key's balance, which is negative for a debt.
	Share, Tokens float64
}

// Reply has an element for each of Report.Usages.
type Reply struct {
	Grants [][ResourceCount]Grant `cbor:"1,keyasint"`
}

// Bucket is a token bucket whose balance can be negative. The zero value is full.
type Bucket struct {
	Tokens    float64
	UpdatedAt time.Time
}

// Refill advances the bucket to now at the given rate per second.
func (b *Bucket) Refill(rate float64, now time.Time) {
	if now.After(b.UpdatedAt) {
		b.Tokens, b.UpdatedAt = b.Tokens+rate*now.Sub(b.UpdatedAt).Seconds(), now
	}
	b.Tokens = min(b.Tokens, rate*BurstDuration.Seconds())
}

// Ledger is the leader's record of all limited keys. Its zero value is empty, and it is safe for concurrent use.
type Ledger struct {
	mutex    sync.Mutex
	accounts map[accountID]*account
	prunedAt time.Time
}

// accountID includes the limits, so that new limits start without a debt even while a gateway reports a long transfer
// under the former ones.
type accountID struct {
	accessKeyID string
	limits      [ResourceCount]int64
}

type account struct {
	limits  [ResourceCount]int64
	buckets [ResourceCount]Bucket
	// gateways has the last report of each active gateway.
	gateways map[uint64]gatewayUsage
}

type gatewayUsage struct {
	// means has the moving average of the amounts in a report.
	means      [ResourceCount]float64
	reportedAt time.Time
}

// SettleReport charges the usage in report, and returns the gateway's new grants.
func (l *Ledger) SettleReport(report *Report, now time.Time) *Reply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pruneAccounts(now)
	reply := &Reply{Grants: make([][ResourceCount]Grant, len(report.Usages))}
	for index, usage := range report.Usages {
		id := accountID{usage.AccessKeyID, usage.Limits}
		charged := l.accounts[id]
		if charged == nil {
			charged = &account{limits: usage.Limits, gateways: map[uint64]gatewayUsage{}}
			l.accounts[id] = charged
		}
		reply.Grants[index] = charged.settleUsage(report.Gateway, usage.Amounts, now)
	}
	return reply
}

// settleUsage gives a gateway what it uses and an even part of the rest, scaled so that the shares add up to 1.
// Gateways that all want more therefore converge to equal shares.
func (a *account) settleUsage(
	reporter uint64, amounts [ResourceCount]int64, now time.Time,
) (grants [ResourceCount]Grant) {
	own := a.gateways[reporter]
	own.reportedAt = now
	for resource, amount := range amounts {
		own.means[resource] = average.Move(own.means[resource], float64(amount), amountWeight)
	}
	a.gateways[reporter] = own
	var totals [ResourceCount]float64
	for gateway, usage := range a.gateways {
		if now.Sub(usage.reportedAt) > activityTimeout {
			delete(a.gateways, gateway)
			continue
		}
		for resource, amount := range usage.means {
			totals[resource] += amount
		}
	}
	for resource, limit := range a.limits {
		if limit <= 0 {
			continue
		}
		bucket := &a.buckets[resource]
		bucket.Refill(float64(limit), now)
		bucket.Tokens -= float64(amounts[resource])
		budget, total := float64(limit)*ReportInterval.Seconds(), totals[resource]
		spare := max(budget-total, minSpareShare*max(budget, total))
		share := (own.means[resource] + spare/float64(len(a.gateways))) / (total + spare)
		grants[resource] = Grant{Share: share, Tokens: share * bucket.Tokens}
	}
	return grants
}

func (l *Ledger) pruneAccounts(now time.Time) {
	if l.accounts == nil {
		l.accounts = map[accountID]*account{}
	}
	if now.Sub(l.prunedAt) < IdleTimeout {
		return
	}
	l.prunedAt = now
	for id, pruned := range l.accounts {
		isIdle := true
		for resource, bucket := range pruned.buckets {
			isIdle = isIdle && bucket.IsIdle(float64(pruned.limits[resource]), now)
		}
		if isIdle {
			delete(l.accounts, id)
		}
	}
}

// IsIdle reports whether the bucket has been unused, and free of debt, for IdleTimeout.
func (b Bucket) IsIdle(rate float64, now time.Time) bool {
	return rate <= 0 || (now.Sub(b.UpdatedAt)-IdleTimeout).Seconds() > max(0, -b.Tokens/rate)
}
