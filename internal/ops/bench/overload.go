package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// normalLoadFactor is the share of the capacity that is offered before and after an overload.
	normalLoadFactor = 0.5
	// The latency at that load is measured for normalDuration: before the overload, and from recoveryDelay
	// after its excess has drained.
	normalDuration = 3 * time.Second
	recoveryDelay  = 2 * time.Second
	// maxDrainFactor times the duration of an overload, and its factor, bound the wait for its excess to drain.
	maxDrainFactor = 4
	probeInterval  = 20 * time.Millisecond
)

// OverloadReport describes a store at its capacity and at multiples of it.
type OverloadReport struct {
	Capacity  Attempts   `json:"capacity"`
	Overloads []Overload `json:"overloads"`
}

// Overload describes one period in which Factor times the capacity was offered.
type Overload struct {
	Factor float64 `json:"factor"`
	// Load covers the attempts that ended during the period.
	Load Attempts `json:"load"`
	// Probe covers those of a separate client that read the smallest object until the excess had drained.
	Probe Attempts `json:"probe"`
	// DrainSeconds runs from the end of the period until its requests have ended and the clients have no backlog.
	DrainSeconds float64 `json:"drain_seconds"`
	// Before and After cover normal load. After is empty if the excess did not drain.
	Before Summary `json:"before"`
	After  Summary `json:"after"`
}

// MeasureOverloads takes the rate of the closed loop that load describes as the capacity. It then offers each
// of factors times that rate for load.Duration, from clients that retry as the AWS SDKs do and drop no request.
// printProgress gets the report whenever it has grown.
func (g *Generator) MeasureOverloads(
	ctx context.Context, load Load, factors []float64, printProgress func(*OverloadReport),
) (*OverloadReport, error) {
	if load.Concurrency <= 0 || load.Duration <= 0 {
		return nil, fmt.Errorf("concurrency (%d) and duration (%v) must be positive", load.Concurrency, load.Duration)
	}
	defer func() { g.client.sdk = nil }()
	load.Start = time.Now().Add(load.Warmup)
	g.client.sdk = newSDKClient(g.client, load.Start, load.Start.Add(load.Duration))
	runClosedLoop(ctx, load, func(time.Time) {
		g.client.sdk.acquireConnection()
		defer g.client.sdk.releaseConnection()
		_, _, _ = g.performOperation(g.drawOperation()) // The client records the outcome.
	})
	capacity, err := g.client.sdk.summarizeAttempts()
	if err != nil || capacity.Rate == 0 {
		return nil, errors.Join(errors.New("the closed loop found no capacity"), err)
	}
	report := &OverloadReport{Capacity: capacity}
	for _, factor := range factors {
		printProgress(report)
		run := overloadRun{generator: g, load: load, capacity: capacity.Rate, factor: factor}
		overload, err := run.measureOverload(ctx)
		if err != nil {
			return nil, err
		}
		report.Overloads = append(report.Overloads, overload)
	}
	printProgress(report)
	return report, nil
}

// overloadRun sends normal load, an overload from load.Start on, and normal load again.
type overloadRun struct {
	generator        *Generator
	load             Load
	capacity, factor float64
	requests         sync.WaitGroup
	// nextStart is the next intended start. The clients' backlog is its distance from the clock.
	nextStart time.Time
}

func (r *overloadRun) measureOverload(ctx context.Context) (Overload, error) {
	loadClient := r.generator.client
	probeClient, err := newClient(loadClient.target, maxTransferSize)
	if err != nil {
		return Overload{}, err
	}
	defer probeClient.closeConnections()
	r.nextStart = time.Now()
	r.load.Start = r.nextStart.Add(r.load.Warmup + normalDuration)
	end := r.load.Start.Add(r.load.Duration)
	deadline := end.Add(loadClient.target.Timeout + time.Duration(maxDrainFactor*r.factor*float64(r.load.Duration)))
	loadClient.sdk = newSDKClient(loadClient, r.load.Start, end)
	probeClient.sdk = newSDKClient(probeClient, r.load.Start, deadline)
	probeCtx, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	r.requests.Go(func() { r.sendProbes(probeCtx, probeClient) })

	before := r.measureNormalLoad(ctx, r.load.Warmup)
	var excess sync.WaitGroup
	for r.nextStart.Before(end) && time.Now().Before(deadline) && ctx.Err() == nil {
		r.sendNextRequest(ctx, r.factor, &excess, nil)
	}
	hasDrained := r.waitForDrain(ctx, &excess, deadline)
	stopProbes()
	result, after := Overload{Factor: r.factor, DrainSeconds: time.Since(end).Seconds()}, &Result{}
	if hasDrained {
		after = r.measureNormalLoad(ctx, recoveryDelay)
	}
	r.requests.Wait()
	result.Before, result.After = before.Summarize(), after.Summarize()
	var probeErr error
	result.Load, err = loadClient.sdk.summarizeAttempts()
	result.Probe, probeErr = probeClient.sdk.summarizeAttempts()
	return result, errors.Join(err, probeErr, ctx.Err())
}

// sendNextRequest waits for the next intended start and for a connection. samples may be nil.
func (r *overloadRun) sendNextRequest(ctx context.Context, factor float64, group *sync.WaitGroup, samples *recorder) {
	intendedStart, sdk := r.nextStart, r.generator.client.sdk
	r.nextStart = intendedStart.Add(time.Duration(rand.ExpFloat64() / factor / r.capacity * float64(time.Second)))
	sleepUntil(ctx, intendedStart)
	sdk.acquireConnection()
	group.Go(func() {
		defer sdk.releaseConnection()
		operation, byteCount, err := r.generator.performOperation(r.generator.drawOperation())
		if samples != nil {
			samples.recordRequest(operation, intendedStart, 0, byteCount, err)
		}
	})
}

// measureNormalLoad returns a result that is complete once r.requests have ended.
func (r *overloadRun) measureNormalLoad(ctx context.Context, delay time.Duration) *Result {
	start := r.nextStart.Add(delay)
	samples := newRecorder(r.generator.workload.Workload, Load{Start: start, Limits: r.load.Limits})
	samples.result.ElapsedSeconds = normalDuration.Seconds()
	for r.nextStart.Sub(start) < normalDuration && ctx.Err() == nil {
		r.sendNextRequest(ctx, normalLoadFactor, &r.requests, samples)
	}
	return samples.result
}

// waitForDrain sends normal load until excess has ended and the backlog is gone, or until deadline.
func (r *overloadRun) waitForDrain(ctx context.Context, excess *sync.WaitGroup, deadline time.Time) (hasDrained bool) {
	excessEnd := make(chan struct{}, 1)
	r.requests.Go(func() {
		excess.Wait()
		excessEnd <- struct{}{}
	})
	for now := time.Now(); now.Before(deadline) && ctx.Err() == nil; now = time.Now() {
		if len(excessEnd) > 0 && r.nextStart.After(now) {
			return true
		}
		r.sendNextRequest(ctx, normalLoadFactor, &r.requests, nil)
	}
	return false
}

// sendProbes reads the smallest of the first preloaded objects, which a store's cache then holds.
func (r *overloadRun) sendProbes(ctx context.Context, probeClient *client) {
	const candidateCount = 100
	keys := r.generator.keySelector
	smallest := keys.preloaded.getObject(0)
	for index := range min(keys.preloadedCount, candidateCount) {
		if candidate := keys.preloaded.getObject(index); candidate.size < smallest.size {
			smallest = candidate
		}
	}
	for ; ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(probeInterval)) {
		probeClient.sdk.acquireConnection()
		r.requests.Go(func() {
			defer probeClient.sdk.releaseConnection()
			call := newDownload(smallest)
			_ = probeClient.sendRequest(&call) // The client records the outcome.
		})
	}
}
