package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ratelimit"
)

// Limiter applies the limits that an operator has set for access keys. Package ratelimit explains how they hold across
// gateways. A key without a limit costs nothing here.
type Limiter struct {
	gateway        uint64
	recordRefusals func(queueName string, count int)
	// allowances maps an access key ID to its *allowance.
	allowances sync.Map
}

// allowance is this gateway's part of one access key's limits.
type allowance struct {
	limits [ratelimit.ResourceCount]int64

	mutex   sync.Mutex
	shares  [ratelimit.ResourceCount]float64
	buckets [ratelimit.ResourceCount]ratelimit.Bucket
	// unreported is the use since the last report, and isActive means that there was a request or a transfer.
	unreported [ratelimit.ResourceCount]int64
	isActive   bool
}

// NewLimiter returns a Limiter that reports each refusal to recordRefusals.
func NewLimiter(recordRefusals func(queueName string, count int)) *Limiter {
	return &Limiter{gateway: rand.Uint64(), recordRefusals: recordRefusals}
}

// ApplyLimits admits the request of ctx once for accessKey, whose signature has been verified, or fails with
// model.CodeOverloaded. The request's bytes then count against that key.
func (l *Limiter) ApplyLimits(ctx context.Context, accessKey *model.AccessKey) error {
	if accessKey.Limits == (model.RateLimits{}) {
		return nil
	}
	request := getRequest(ctx)
	if request == nil || request.allowance != nil {
		return nil
	}
	charged := l.getAllowance(accessKey)
	if err := charged.admitRequest(time.Now()); err != nil {
		l.recordRefusals(accessKey.ID, 1)
		request.charge.isRefused, request.isLimited = true, true
		return err
	}
	request.allowance = charged
	return nil
}

func (l *Limiter) getAllowance(accessKey *model.AccessKey) *allowance {
	limits := [...]int64{
		ratelimit.Requests: accessKey.Limits.RequestsPerSecond, ratelimit.Bytes: accessKey.Limits.BytesPerSecond,
	}
	for {
		found, isKnown := l.allowances.Load(accessKey.ID)
		if !isKnown {
			found, _ = l.allowances.LoadOrStore(accessKey.ID, &allowance{limits: limits, shares: [...]float64{1, 1}})
		}
		if current := found.(*allowance); current.limits == limits {
			return current
		}
		l.allowances.CompareAndDelete(accessKey.ID, found)
	}
}

func (a *allowance) getRate(resource ratelimit.Resource) float64 {
	return float64(a.limits[resource]) * a.shares[resource]
}

// admitRequest needs only a positive balance, because a share can be less than one request, and the size of a response
// is not known yet.
func (a *allowance) admitRequest(now time.Time) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isActive = true
	for resource, unit := range [...]string{ratelimit.Requests: "requests", ratelimit.Bytes: "bytes"} {
		a.buckets[resource].Refill(a.getRate(ratelimit.Resource(resource)), now)
		if a.limits[resource] > 0 && a.buckets[resource].Tokens <= 0 {
			return model.Errorf(model.CodeOverloaded,
				"the access key has reached its limit of %d %s a second", a.limits[resource], unit)
		}
	}
	a.buckets[ratelimit.Requests].Tokens--
	a.unreported[ratelimit.Requests]++
	return nil
}

func (a *allowance) chargeBytes(count int64, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.buckets[ratelimit.Bytes].Refill(a.getRate(ratelimit.Bytes), now)
	a.buckets[ratelimit.Bytes].Tokens -= float64(count)
	a.unreported[ratelimit.Bytes] += count
	a.isActive = true
}

// HasExceededLimit reports whether ApplyLimits has refused the last request.
func (r *Request) HasExceededLimit() bool { return r.isLimited }

// CountBytes charges bytes as they pass the socket, so that a long transfer counts before it ends.
func (r *Request) CountBytes(count int) {
	if r.allowance != nil && count > 0 {
		r.allowance.chargeBytes(int64(count), time.Now())
		r.countedBytes += int64(count)
	}
}

// SettleBytes takes the size of both bodies, of which buffers have hidden some from CountBytes, and ends the counting.
func (r *Request) SettleBytes(bodyBytes int64) {
	r.CountBytes(int(bodyBytes - r.countedBytes))
	r.allowance, r.countedBytes = nil, 0
}

// ReportUsage is called every ratelimit.ReportInterval, from one goroutine. It calls send only if a key with a limit
// has been active. After a failure each key keeps its share, and the leader never learns of that usage.
func (l *Limiter) ReportUsage(getTime func() time.Time, send func(*ratelimit.Report) (*ratelimit.Reply, error)) {
	report := &ratelimit.Report{Gateway: l.gateway}
	var reported []*allowance
	for id, value := range l.allowances.Range {
		current := value.(*allowance)
		if amounts, isActive, isIdle := current.takeUsage(getTime()); isActive {
			report.Usages = append(report.Usages,
				ratelimit.Usage{AccessKeyID: id.(string), Limits: current.limits, Amounts: amounts})
			reported = append(reported, current)
		} else if isIdle {
			l.allowances.CompareAndDelete(id, value)
		}
	}
	if len(reported) == 0 {
		return
	}
	if reply, err := send(report); err == nil && len(reply.Grants) == len(reported) {
		for index, current := range reported {
			current.applyGrants(reply.Grants[index], getTime())
		}
	}
}

func (a *allowance) takeUsage(now time.Time) (amounts [ratelimit.ResourceCount]int64, isActive, isIdle bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	amounts, isActive, isIdle = a.unreported, a.isActive, true
	a.unreported, a.isActive = [ratelimit.ResourceCount]int64{}, false
	for resource, bucket := range a.buckets {
		isIdle = isIdle && bucket.IsIdle(a.getRate(ratelimit.Resource(resource)), now)
	}
	return amounts, isActive, isIdle
}

func (a *allowance) applyGrants(grants [ratelimit.ResourceCount]ratelimit.Grant, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for resource, grant := range grants {
		a.shares[resource] = grant.Share
		a.buckets[resource] = ratelimit.Bucket{Tokens: grant.Tokens - float64(a.unreported[resource]), UpdatedAt: now}
	}
}
