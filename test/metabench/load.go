package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// operation sends one group of requests and checks the answers.
type operation func(ctx context.Context, client *metaclient.Client, random *rand.Rand) error

// stream sends one kind of operation.
type stream struct {
	name string
	// rate is in requests a second. A negative rate is a closed loop.
	rate        int
	groupSize   int
	workerCount int
	operation   operation

	mutex    sync.Mutex
	interval interval
}

// interval holds the groups that have ended since start.
type interval struct {
	start time.Time
	// latencies is indexed by the second in which a group ended.
	latencies [][]time.Duration
	// startDelays is the part of each latency that passed before the generator sent the group.
	startDelays []time.Duration
	errors      []error
}

// run sends groups until ctx ends. An open loop times each group from its intended start.
//
// One goroutine keeps the schedule of each client. A timer for each group would cost more than its lookup.
func (s *stream) run(ctx context.Context, clients []*metaclient.Client) {
	var groups errgroup.Group
	groups.SetLimit(s.workerCount)
	var schedulers sync.WaitGroup
	start := time.Now()
	for first := range clients {
		schedulers.Go(func() { s.scheduleGroups(ctx, &groups, start, clients, first) })
	}
	schedulers.Wait()
	_ = groups.Wait() // Each group records its own error.
}

// scheduleGroups starts the groups of the client at index first.
func (s *stream) scheduleGroups(
	ctx context.Context, groups *errgroup.Group, start time.Time, clients []*metaclient.Client, first int,
) {
	requestCtx := context.WithoutCancel(ctx)
	for number := first; ctx.Err() == nil; number += len(clients) {
		intended := start.Add(time.Duration(float64(number*s.groupSize) / float64(s.rate) * float64(time.Second)))
		if s.rate > 0 {
			time.Sleep(time.Until(intended))
		}
		groups.Go(func() error {
			sentAt := time.Now()
			timedFrom := intended
			if s.rate < 0 {
				timedFrom = sentAt
			}
			random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
			err := s.operation(requestCtx, clients[first], random)
			s.recordGroup(timedFrom, sentAt.Sub(timedFrom), err)
			return nil
		})
	}
}

func (s *stream) recordGroup(intended time.Time, startDelay time.Duration, err error) {
	end := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := &s.interval
	if err != nil {
		current.errors = append(current.errors, err)
		return
	}
	second := max(0, int(end.Sub(current.start)/time.Second))
	for len(current.latencies) <= second {
		current.latencies = append(current.latencies, nil)
	}
	current.latencies[second] = append(current.latencies[second], end.Sub(intended))
	current.startDelays = append(current.startDelays, startDelay)
}

// takeInterval ends the current interval.
func (s *stream) takeInterval() interval {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ended := s.interval
	s.interval = interval{start: time.Now()}
	return ended
}

// computePercentile returns milliseconds, or zero without a sample. It sorts samples.
func computePercentile(samples []time.Duration, percent int) float64 {
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[min(len(samples)*percent/100, len(samples)-1)].Seconds() * 1000
}

// printSummary returns the first failure of the interval.
func (s *stream) printSummary(label string, ended interval, duration time.Duration) error {
	var worstSecond float64
	// The last element covers only a part of a second.
	for _, samples := range ended.latencies[:min(len(ended.latencies), int(duration/time.Second))] {
		worstSecond = max(worstSecond, computePercentile(samples, 99))
	}
	latencies := slices.Concat(ended.latencies...)
	fmt.Printf("%-7s %4.0f s  %-7s %8.0f/s  p50 %6.1f ms  p99 %6.1f ms  max %6.1f ms  "+
		"p99 of the worst second %6.1f ms  p99 of the generator's delay %5.1f ms  %d failed groups\n",
		label, duration.Seconds(), s.name, float64(len(latencies)*s.groupSize)/duration.Seconds(),
		computePercentile(latencies, 50), computePercentile(latencies, 99), computePercentile(latencies, 100),
		worstSecond, computePercentile(ended.startDelays, 99), len(ended.errors))
	if len(ended.errors) > 0 {
		return fmt.Errorf("the first failure of %s: %w", s.name, ended.errors[0])
	}
	return nil
}

// buildCommits returns an operation of 80% new keys, 10% overwrites and 10% deletes.
func (d dataset) buildCommits(groupSize int, placement *indexcmd.PlacementProof) operation {
	return func(ctx context.Context, client *metaclient.Client, random *rand.Rand) error {
		commands := make([]indexcmd.Command, groupSize)
		generation := client.GetState().Generation
		for i := range commands {
			commands[i] = d.buildSignedCommand(random)
			position := random.IntN(d.objectCount - d.bulkDeleteCount)
			var key string
			switch random.IntN(10) {
			case 0:
				target := indexcmd.ObjectKey{Bucket: d.bucket, Key: d.getKey(position - position%deletableStride)}
				commands[i].DeleteObject = &indexcmd.DeleteObject{Target: target}
				continue
			case 1:
				key = d.getKey(position)
			default:
				key = d.formatKey(position/photosPerUser, random.Uint64(), random.Uint64())
			}
			blob := drawBlob(random, generation, model.PartitionID(random.IntN(model.MaxPartitionCount)))
			commands[i].PutObject = &indexcmd.PutObject{
				Bucket: d.bucket, Object: d.buildObject(key, blob), Placement: placement,
			}
		}
		return commitAll(ctx, client, commands)
	}
}

// buildSignedCommand returns the fields that a gateway sets for the first attempt of an SDK's request.
func (d dataset) buildSignedCommand(random *rand.Rand) indexcmd.Command {
	return indexcmd.Command{AccessKey: d.accessKey, Attempt: &indexcmd.Attempt{
		Scopes: []uint64{random.Uint64()}, SignedAt: uint32(time.Now().Unix()), Fingerprint: random.Uint32(),
		Call: random.Uint64(), Number: 1,
	}}
}

func commitAll(ctx context.Context, client *metaclient.Client, commands []indexcmd.Command) error {
	results, err := client.CommitAll(ctx, commands)
	for _, result := range results {
		if result.Error != nil {
			return result.Error
		}
	}
	return err
}

// buildLookup returns an operation that resolves one key as a gateway does.
func (d dataset) buildLookup(uniformPercent int) operation {
	return func(ctx context.Context, client *metaclient.Client, random *rand.Rand) error {
		position := d.drawPosition(random, random.IntN(100) < uniformPercent)
		key := d.getKey(position)
		resolution, err := client.Resolve(ctx, "", bucketName, key, model.LatestVersion)
		if err != nil {
			return err
		}
		return d.verifyObject(position, key, resolution.Object)
	}
}

// listPage lists a full page from a random key in the first half of the bucket.
func (d dataset) listPage(ctx context.Context, client *metaclient.Client, random *rand.Rand) error {
	listRange := indexquery.ListRange{
		Bucket: d.bucket, After: d.getKey(random.IntN(d.objectCount / 2)), Limit: model.MaxListCount,
	}
	result, _, err := client.Query(ctx, indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{Range: listRange}})
	if err == nil && len(result.Objects.Objects) != model.MaxListCount {
		return fmt.Errorf("the page after %q has %d keys, expected %d",
			listRange.After, len(result.Objects.Objects), model.MaxListCount)
	}
	return err
}

// setExpiryRule starts a lifecycle scan of the bucket.
func (d dataset) setExpiryRule(ctx context.Context, client *metaclient.Client, dayCount int) error {
	_, err := client.Commit(ctx, indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
		Bucket: d.bucket, SetLifecycle: true,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: dayCount}},
	}})
	return err
}
