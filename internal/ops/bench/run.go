package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Load describes one timed run.
type Load struct {
	// Rate is the offered requests per second of an open loop with Poisson arrivals.
	Rate float64
	// Concurrency is the number of clients of a closed loop. It applies if Rate is zero.
	Concurrency int
	// Ramp spreads the first requests of those clients evenly over its duration.
	Ramp time.Duration
	// LinkRates, unless empty, is a size or a range of sizes. Each connection transfers that many
	// bytes a second, and the transfers that are in progress at the end are aborted and not counted.
	LinkRates string
	// Warmup precedes the measured Duration. Only wrong answers count during it.
	Warmup, Duration time.Duration
	// Start is when the measured part begins. The zero value means as soon as possible.
	Start time.Time
	// MaxQueueDelay is how long an open-loop request may wait for a connection before it fails
	// unsent. Zero means Target.Timeout.
	MaxQueueDelay time.Duration
	Limits        Limits
	// ServerPIDs are local processes whose CPU time the result reports.
	ServerPIDs []int
}

// Run sends the load. Cancelling ctx ends the run early; requests in flight complete, and the
// result covers what was sent.
func (g *Generator) Run(ctx context.Context, load Load) (*Result, error) {
	if load.Duration <= 0 || load.Warmup < 0 || !(load.Rate > 0 || (load.Rate == 0 && load.Concurrency > 0)) {
		return nil, fmt.Errorf("duration (%v) and either rate (%g) or concurrency (%d) must be positive, and warmup "+
			"(%v) must not be negative",
			load.Duration, load.Rate, load.Concurrency, load.Warmup)
	}
	if load.MaxQueueDelay < 0 {
		return nil, fmt.Errorf("the queue timeout (%v) must not be negative", load.MaxQueueDelay)
	}
	if err := g.prepareRun(ctx, load); err != nil {
		return nil, err
	}
	if now := time.Now(); load.Start.IsZero() {
		load.Start = now.Add(load.Warmup)
	} else if load.Start.Before(now) {
		return nil, fmt.Errorf("the start time passed %v ago", now.Sub(load.Start).Round(time.Millisecond))
	} else {
		// Attach a monotonic clock reading, and shorten the warmup to the time that is left.
		load.Start = now.Add(load.Start.Sub(now))
		load.Warmup = min(load.Warmup, load.Start.Sub(now))
	}
	if load.LinkRates != "" {
		rates, err := parseSizeRange(load.LinkRates)
		if err != nil {
			return nil, fmt.Errorf("link rates: %w", err)
		}
		g.setLinks(&linkProfile{bytesPerSecond: rates, endsAt: load.Start.Add(load.Duration)})
		defer g.setLinks(nil)
	}
	sleepUntil(ctx, load.Start.Add(-load.Warmup))

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	samples := newRecorder(g.workload.Workload, load)
	sendOne := func(next arrival) {
		queueDelay := time.Since(next.intendedStart)
		operation, byteCount, err := g.performOperation(next.operation)
		if errors.Is(err, errNothingToDelete) {
			stop()
			return
		} else if errors.Is(err, errLinkEnded) {
			return
		} else if err == nil {
			g.successCount.Add(1)
		}
		samples.recordRequest(operation, next.intendedStart, queueDelay, byteCount, err)
		if err != nil && load.LinkRates != "" {
			sleepUntil(ctx, time.Now().Add(linkFailureDelay))
		}
	}
	generatorCPU, serverCPU := sumCPUSeconds(os.Getpid()), sumCPUSeconds(load.ServerPIDs...)
	if load.Rate > 0 {
		g.runOpenLoop(ctx, load, sendOne, samples)
	} else {
		runClosedLoop(ctx, load, func(now time.Time) { sendOne(arrival{now, g.drawOperation()}) })
	}
	result := samples.result
	result.ElapsedSeconds = max(time.Since(load.Start).Seconds(), 0)
	result.GeneratorCPUSeconds = sumCPUSeconds(os.Getpid()) - generatorCPU
	result.ServerCPUSeconds = sumCPUSeconds(load.ServerPIDs...) - serverCPU
	return result, nil
}

// prepareRun does the work that would otherwise distort the first requests.
func (g *Generator) prepareRun(ctx context.Context, load Load) error {
	mix := g.workload.operations
	if mix.getShare(OperationList) > 0 {
		g.keySelector.getSortedKeys()
	}
	netDeleteShare := mix.getShare(OperationDelete) - mix.getShare(OperationPut)
	if netDeleteShare <= 0 {
		return nil
	}
	count := g.workload.Photos
	if load.Rate > 0 {
		const margin = 1.05
		count = minDeletableCount + int(margin*netDeleteShare*load.Rate*(load.Warmup+load.Duration).Seconds())
	}
	return g.prepareDeletes(ctx, count)
}

// runOpenLoop starts requests on a schedule that does not depend on the answers. A goroutine that
// finishes a request takes the next due one itself, so that the dispatcher does not limit the rate.
func (g *Generator) runOpenLoop(ctx context.Context, load Load, sendOne func(arrival), samples *recorder) {
	load.MaxQueueDelay = cmp.Or(load.MaxQueueDelay, g.client.target.Timeout)
	starts := newSchedule(load, g.workload)
	slots := make(chan struct{}, g.client.target.Connections)
	sendWhileDue := func(next arrival) {
		for isDue := true; isDue && ctx.Err() == nil; next, isDue = starts.takeDue() {
			sendOne(next)
		}
		<-slots
	}
	for end := load.Start.Add(load.Duration); ctx.Err() == nil; {
		slots <- struct{}{}
		next, isDue := starts.takeDue()
		if isDue {
			go sendWhileDue(next)
			continue
		}
		<-slots
		if sleepUntil(ctx, next.intendedStart); next.intendedStart.Equal(end) {
			break
		}
	}
	for range cap(slots) {
		slots <- struct{}{}
	}
	for dropped, count := range starts.droppedCounts {
		for range count {
			samples.recordDrop(dropped.operation, dropped.second)
		}
	}
}

func runClosedLoop(ctx context.Context, load Load, sendOne func(time.Time)) {
	end := load.Start.Add(load.Duration)
	var clients sync.WaitGroup
	for index := range load.Concurrency {
		clients.Go(func() {
			sleepUntil(ctx, load.Start.Add(load.Ramp*time.Duration(index)/time.Duration(load.Concurrency)-load.Warmup))
			for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
				sendOne(now)
			}
		})
	}
	clients.Wait()
}

// sumCPUSeconds returns the user and system time of those processes that exist.
func sumCPUSeconds(pids ...int) float64 {
	total := 0.0
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				total += stat.CPUTime()
			}
		}
	}
	return total
}
