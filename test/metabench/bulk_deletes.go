package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// deleteRange deletes the last d.bulkDeleteCount keys in order, with clientCount requests in progress.
func (d dataset) deleteRange(ctx context.Context, client *metaclient.Client, clientCount int) error {
	start := time.Now()
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(clientCount)
	for first := d.objectCount - d.bulkDeleteCount; first < d.objectCount; first += model.MaxListCount {
		requests.Go(func() error {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			commands := make([]indexcmd.Command, min(model.MaxListCount, d.objectCount-first))
			for i := range commands {
				commands[i] = d.buildSignedCommand(random)
				target := indexcmd.ObjectKey{Bucket: d.bucket, Key: d.getKey(first + i)}
				commands[i].DeleteObject = &indexcmd.DeleteObject{Target: target}
			}
			return commitAll(ctx, client, commands)
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	fmt.Printf("deleted %d keys, %.0f/s\n", d.bulkDeleteCount, float64(d.bulkDeleteCount)/time.Since(start).Seconds())
	return nil
}

// listDeletedRange lists a page that crosses all deleted keys, once a second for duration.
func (d dataset) listDeletedRange(ctx context.Context, client *metaclient.Client, duration time.Duration) error {
	// The other commits may add keys to the users before the range, and to the one that it begins in.
	firstDeleted := d.objectCount - d.bulkDeleteCount
	query := indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{Range: indexquery.ListRange{
		Bucket: d.bucket, After: d.getKey(min(firstDeleted+photosPerUser, d.objectCount-1)), Limit: model.MaxListCount,
	}}}
	var milliseconds []int64
	for end := time.Now().Add(duration); time.Now().Before(end); {
		start := time.Now()
		result, _, err := client.Query(ctx, query)
		if err != nil {
			return err
		} else if objects := result.Objects.Objects; len(objects) > 0 {
			return fmt.Errorf("wrong answer: the listing has the deleted key %q", objects[0].Key)
		}
		milliseconds = append(milliseconds, time.Since(start).Milliseconds())
		if err := wait.Sleep(ctx, time.Until(start.Add(time.Second))); err != nil {
			return err
		}
	}
	fmt.Println("listings of the deleted range, one a second, in ms:", milliseconds)
	return nil
}
