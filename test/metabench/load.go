package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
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

	mutex     sync.Mutex
	latencies []time.Duration
	errors    []error
	// intervalStart is the time since which latencies and errors were collected.
	intervalStart time.Time
}

// run sends groups until ctx ends. An open loop times each group from its intended start.
func (s *stream) run(ctx context.Context, clients []*metaclient.Client) {
	var workers sync.WaitGroup
	var groupCount atomic.Int64
	start := time.Now()
	for worker := range s.workerCount {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
			for ctx.Err() == nil {
				intended := time.Now()
				if s.rate > 0 {
					offset := float64(groupCount.Add(1)) * float64(s.groupSize) / float64(s.rate)
					intended = start.Add(time.Duration(offset * float64(time.Second)))
					if wait.Sleep(ctx, time.Until(intended)) != nil {
						return
					}
				}
				err := s.operation(context.WithoutCancel(ctx), clients[worker%len(clients)], random)
				s.recordGroup(time.Since(intended), err)
			}
		})
	}
	workers.Wait()
}

func (s *stream) recordGroup(latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.errors = append(s.errors, err)
	} else {
		s.latencies = append(s.latencies, latency)
	}
}

// printSummary prints and forgets the groups that have ended since the last call.
func (s *stream) printSummary(label string) error {
	s.mutex.Lock()
	latencies, errors := s.latencies, s.errors
	duration := time.Since(s.intervalStart)
	s.latencies, s.errors, s.intervalStart = nil, nil, s.intervalStart.Add(duration)
	s.mutex.Unlock()
	slices.Sort(latencies)
	fmt.Printf("%-7s %4.0f s  %-7s %8.0f/s",
		label, duration.Seconds(), s.name, float64(len(latencies)*s.groupSize)/duration.Seconds())
	if count := len(latencies); count > 0 {
		fmt.Printf("  p50 %6.1f ms  p99 %6.1f ms  max %6.1f ms",
			latencies[count/2].Seconds()*1000, latencies[count*99/100].Seconds()*1000,
			latencies[count-1].Seconds()*1000)
	}
	fmt.Printf("  %d failed groups\n", len(errors))
	if len(errors) > 0 {
		return fmt.Errorf("the first failure of %s: %w", s.name, errors[0])
	}
	return nil
}

// buildCommits returns an operation of 80% new keys, 10% overwrites and 10% deletes.
func (d dataset) buildCommits(groupSize int, placement *indexcmd.Placement) operation {
	return func(ctx context.Context, client *metaclient.Client, random *rand.Rand) error {
		commands := make([]indexcmd.Command, groupSize)
		generation := client.GetState().Generation
		for i := range commands {
			position := random.IntN(d.objectCount)
			var key string
			switch random.IntN(10) {
			case 0:
				target := indexcmd.ObjectKey{Bucket: d.bucket, Key: d.getKey(position - position%deletableStride)}
				commands[i].DeleteObject = &indexcmd.DeleteObject{Target: target}
				continue
			case 1:
				key = d.getKey(position)
			default:
				key = formatKey(position/photosPerUser, random.Uint64(), random.Uint64())
			}
			blob := drawBlob(random, generation, model.PartitionID(random.IntN(model.MaxPartitionCount)))
			commands[i].PutObject = &indexcmd.PutObject{
				Bucket: d.bucket, Object: buildObject(key, blob), Placement: placement,
			}
		}
		results, err := client.CommitAll(ctx, commands)
		for _, result := range results {
			if result.Error != nil {
				return result.Error
			}
		}
		return err
	}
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
