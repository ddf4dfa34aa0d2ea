package faults_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"

	"photostore/test/harness"
)

const (
	probeClientsPerGateway = 2
	probeInterval          = 20 * time.Millisecond
	maxPrintedErrors       = 5
)

// service is what the promises guarantee during a fault.
type service int

const (
	// serviceFull means that no request fails, except through a gateway that has a fault itself.
	serviceFull service = iota
	// serviceWithoutDownloads allows a download to fail, because every replica may be out of reach.
	serviceWithoutDownloads
	// serviceNone allows any request to fail.
	serviceNone
)

// probe sends requests without retries or short timeouts, so that each error is one that a user would see.
type probe struct {
	mutex        sync.Mutex
	requestCount int
	errors       []error
	maxLatency   time.Duration
}

func (p *probe) sendRequest(description string, send func() error) (isSuccessful bool) {
	start := time.Now()
	err := send()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount, p.maxLatency = p.requestCount+1, max(p.maxLatency, time.Since(start))
	if err != nil {
		p.errors = append(p.errors,
			fmt.Errorf("%s at %s for %v: %w", description, start.Format("15:04:05.000"), time.Since(start), err))
	}
	return err == nil
}

// startProbe returns the function that ends the probe and requires the promised service (P6).
func (r *run) startProbe(promised service, faultyNodes []string) (stopAndCheck func()) {
	if promised == serviceNone {
		return func() {}
	}
	var p probe
	var clients sync.WaitGroup
	ctx, cancel := context.WithCancel(r.t.Context())
	r.t.Cleanup(clients.Wait)
	for _, gateway := range r.cluster.ListNames(harness.RoleGateway) {
		if slices.Contains(faultyNodes, gateway) {
			continue
		}
		bucket := r.cluster.OpenBucket(oldObjectBucket, gateway)
		for range probeClientsPerGateway {
			r.probeClientCount++
			prefix := fmt.Sprintf("probe/%d/", r.probeClientCount)
			clients.Go(func() {
				for number := 0; ctx.Err() == nil; number++ {
					r.sendProbeRequests(&p, bucket, gateway,
						prefix+strconv.Itoa(number), number%oldObjectCount, promised)
					time.Sleep(probeInterval)
				}
			})
		}
	}
	return func() {
		cancel()
		clients.Wait()
		r.logEvent("probe: requests=%d errors=%d max_latency=%v",
			p.requestCount, len(p.errors), p.maxLatency.Round(time.Millisecond))
		assert.NoError(r.t, errors.Join(p.errors[:min(len(p.errors), maxPrintedErrors)]...),
			"%d requests failed although the store must serve", len(p.errors))
		if *maxLatencyFlag > 0 {
			assert.LessOrEqual(r.t, p.maxLatency, *maxLatencyFlag, "the longest request")
		}
	}
}

func (r *run) sendProbeRequests(p *probe, bucket *harness.Bucket, gateway, key string, oldIndex int, promised service) {
	ctx := r.t.Context()
	download := func(key string, expected []byte) {
		if promised == serviceWithoutDownloads {
			return
		}
		p.sendRequest("GET through "+gateway, func() error {
			content, err := bucket.GetObject(ctx, key)
			if err == nil && !bytes.Equal(content, expected) {
				return fmt.Errorf("%s has other content than was written", key)
			}
			return err
		})
	}
	download(strconv.Itoa(oldIndex), r.oldObjects[oldIndex])
	if !p.sendRequest("PUT through "+gateway, func() error { return bucket.PutObject(ctx, key, []byte(key)) }) {
		return
	}
	download(key, []byte(key))
	p.sendRequest("LIST through "+gateway, func() error {
		_, err := bucket.Client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket.Name, Prefix: &key})
		return err
	})
	p.sendRequest("DELETE through "+gateway, func() error { return bucket.DeleteObject(ctx, key) })
}
