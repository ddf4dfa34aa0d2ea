package harness

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/bench"
	"photostore/internal/ops/devcluster"
)

// The race detector slows the servers about tenfold. On a busy machine, the usual open loop would overload them, and
// they would rightly refuse requests. With these bounds the load slows down instead.
const (
	maxRaceRate        = 100
	maxRaceConnections = 16
)

// LoadOptions describe background load. The zero value is 300 requests a second of gets, ranges,
// puts and deletes of small objects, through every gateway, without retries.
type LoadOptions struct {
	// Rate is the requests a second of an open loop. Concurrency selects a closed loop in its place.
	Rate        float64
	Concurrency int
	// Mix, Keys, Sizes and Photos are as in bench.Workload.
	Mix, Keys, Sizes string
	Photos           int
	// Retries is as in bench.Target. Set it in a test that stops gateways.
	Retries int
	// Endpoints replace the gateways' URLs, for example with that of a load balancer.
	Endpoints []string
}

// Load is verified traffic on the bucket "load".
type Load struct {
	t         testing.TB
	generator *bench.Generator
	stop      func() (*bench.Result, error)
}

// StartLoad preloads objects, and then sends requests until the load is stopped or the test ends.
func (c *Cluster) StartLoad(options LoadOptions) *Load {
	c.t.Helper()
	layout := c.GetLayout()
	if options.Endpoints == nil {
		options.Endpoints = layout.ListAddresses(RoleGateway, "http://")
	}
	connectionCount := 256
	if hasRaceDetector() {
		connectionCount = maxRaceConnections
	}
	seed := rand.Uint64()
	c.t.Logf("the seed of the load is %d", seed)
	generator, err := bench.NewGenerator(bench.Target{
		Endpoints: options.Endpoints, Bucket: "load", Region: devcluster.Region,
		AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey,
		Connections: max(connectionCount, options.Concurrency), Timeout: 30 * time.Second, Retries: options.Retries,
	}, bench.Workload{
		Mix: cmp.Or(options.Mix, "get:10,range:2,put:6,delete:2"), Keys: cmp.Or(options.Keys, "newest,uniform"),
		Sizes:  cmp.Or(options.Sizes, bench.DefaultSizes),
		Photos: cmp.Or(options.Photos, 200), Skew: 0.99, Seed: seed,
	})
	require.NoError(c.t, err)
	c.t.Cleanup(generator.Close)
	require.NoError(c.t, generator.Preload(c.t.Context(), bench.Shard{Count: 1}))

	run := bench.Load{
		Concurrency: options.Concurrency, Duration: time.Hour,
		Limits: bench.Limits{Read: bench.DefaultReadLimit, Write: bench.DefaultWriteLimit},
	}
	if options.Concurrency == 0 {
		run.Rate = cmp.Or(options.Rate, 300)
		if hasRaceDetector() {
			run.Rate, run.MaxQueueDelay = min(run.Rate, maxRaceRate), run.Duration
		}
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var result *bench.Result
	var running sync.WaitGroup
	running.Go(func() { result, err = generator.Run(ctx, run) })
	return &Load{t: c.t, generator: generator, stop: func() (*bench.Result, error) {
		cancel()
		running.Wait()
		return result, err
	}}
}

// WaitForRequests returns once count more requests have succeeded.
func (l *Load) WaitForRequests(count int64) {
	l.t.Helper()
	expected := l.generator.GetSuccessCount() + count
	WaitUntil(l.t, func() error {
		if missing := expected - l.generator.GetSuccessCount(); missing > 0 {
			return fmt.Errorf("only %d of %d requests have succeeded", count-missing, count)
		}
		return nil
	})
}

// Stop waits for the requests in flight, and requires that no answer was wrong. Requests may have failed.
func (l *Load) Stop() *bench.Result {
	l.t.Helper()
	result, err := l.stop()
	require.NoError(l.t, err)
	require.Empty(l.t, result.WrongAnswers)
	return result
}

// ReadBack requires, of a stopped load, that every acknowledged object reads back and that every
// acknowledged delete holds. It retries errors for a few seconds, and never a wrong answer.
func (l *Load) ReadBack() {
	l.t.Helper()
	_, err := l.generator.ReadBack(l.t.Context(), bench.Shard{Count: 1})
	require.NoError(l.t, err)
}

// StopAndVerify stops the load, requires that no request failed, and reads everything back.
func (l *Load) StopAndVerify() bench.Summary {
	l.t.Helper()
	result := l.Stop()
	summary := result.Summarize()
	require.Zero(l.t, summary.Failed, "failed requests, of which the first are %q", result.Errors)
	require.Positive(l.t, summary.Succeeded)
	l.ReadBack()
	return summary
}
