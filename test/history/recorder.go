package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// requestTimeout exceeds the 5 s within which the store answers without a metadata majority.
	requestTimeout = 6 * time.Second
	// minProxyTimeout exceeds the 250 ms within which the store cannot know that a proxy's client has left.
	minProxyTimeout = 350 * time.Millisecond
	// errorBackoff keeps a client from spinning on a closed port.
	errorBackoff = 20 * time.Millisecond
	// contendedClientCount clients share a contended group, until it has contendedOperationLimit operations.
	contendedClientCount    = 4
	contendedOperationLimit = 120
	// freshOperationLimit is low so that most objects in these groups are never overwritten.
	freshOperationLimit = 6
)

// Config describes the store and the load.
type Config struct {
	// Addresses are the HOST:PORT of each HTTP endpoint. Each request goes to a random one.
	Addresses                    []string
	AccessKeyID, SecretAccessKey string
	// Bucket must not exist. It is also the prefix of the names of the other buckets.
	Bucket string
	Seed   uint64
	// ConcurrentGroupCount is the number of groups in progress. Half are contended.
	ConcurrentGroupCount int
	// OmitsAttributesAndBuckets leaves out the groups that change attributes or their own bucket.
	OmitsAttributesAndBuckets bool
	OmitsMultipartUploads     bool
	// HasLargeObjects gives a part of the puts beside changes of attributes more than one blob.
	HasLargeObjects bool
	// HasCodedObjects gives a part of the puts a size and a storage class for erasure coding. One more client then
	// returns to finished groups, whose objects have had time to enter stripes.
	HasCodedObjects bool
	// HasProxy makes some clients leave the connection open when they give up, as a proxy can (I6).
	HasProxy bool
}

// Recorder runs the load and keeps its history.
type Recorder struct {
	config Config
	origin time.Time
	// readCount counts the gets that returned a body, and writeCount the acknowledged puts.
	readCount, writeCount atomic.Int64

	mutex              sync.Mutex
	groups             []*liveGroup
	newestSuccessStart time.Duration

	// restoredGroups is what the last CheckRestore read.
	restoredGroups []restoredGroup
}

// NewRecorder creates the buckets.
func NewRecorder(config Config) (*Recorder, error) {
	r := &Recorder{config: config, origin: time.Now()}
	sender := newClient(&r.config)
	defer sender.closeConnections()
	versioning := []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	for _, message := range []request{
		{method: http.MethodPut, path: "/" + r.getBucket(false)},
		{method: http.MethodPut, path: "/" + r.getBucket(true)},
		{method: http.MethodPut, path: "/" + r.getBucket(true) + "?versioning=", body: versioning},
	} {
		answer, err := sender.sendRequest(0, message, time.Minute)
		if err != nil {
			return nil, fmt.Errorf("PUT %s: %w", message.path, err)
		}
		if answer.status != http.StatusOK {
			return nil, fmt.Errorf("PUT %s: status %d: %s", message.path, answer.status, parseError(answer.body))
		}
	}
	return r, nil
}

func (r *Recorder) getBucket(isVersioned bool) string {
	if isVersioned {
		return r.config.Bucket + "-versioned"
	}
	return r.config.Bucket
}

// GetOrigin returns the time from which the operations' times count.
func (r *Recorder) GetOrigin() time.Time { return r.origin }

// CountSuccesses returns how many objects have been downloaded and uploaded so far.
func (r *Recorder) CountSuccesses() (readCount, writeCount int64) {
	return r.readCount.Load(), r.writeCount.Load()
}

// GetNewestSuccessStart returns the latest Start of the operations that have got a definite answer.
func (r *Recorder) GetNewestSuccessStart() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.newestSuccessStart
}

func (r *Recorder) countSuccess(operation *Operation) {
	switch {
	case operation.Kind == kindPut && operation.Outcome == outcomeSucceeded:
		r.writeCount.Add(1)
	case operation.Kind == kindGet && operation.Value != absent:
		r.readCount.Add(1)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.newestSuccessStart = max(r.newestSuccessStart, operation.Start)
}

// RunLoad sends requests until ctx ends, and returns when those in flight have ended.
func (r *Recorder) RunLoad(ctx context.Context) {
	var streams sync.WaitGroup
	for stream := range r.config.ConcurrentGroupCount {
		streams.Go(func() { r.runStream(ctx, stream) })
	}
	if r.config.HasCodedObjects {
		streams.Go(func() { r.revisitGroups(ctx) })
	}
	streams.Wait()
}

// revisitGroups adds single operations to the finished groups.
func (r *Recorder) revisitGroups(ctx context.Context) {
	visitor := r.newWorker(uint64(r.config.ConcurrentGroupCount))
	defer visitor.client.closeConnections()
	for ctx.Err() == nil {
		r.mutex.Lock()
		groups := r.groups
		r.mutex.Unlock()
		if len(groups) > 0 {
			if group := groups[visitor.random.IntN(len(groups))]; group.hasRoom(2 * contendedOperationLimit) {
				visitor.runRandomOperation(group)
				continue
			}
		}
		time.Sleep(errorBackoff)
	}
}

// runStream runs one group after another.
func (r *Recorder) runStream(ctx context.Context, stream int) {
	clientCount, operationLimit := 1, freshOperationLimit
	if stream%2 == 0 {
		clientCount, operationLimit = contendedClientCount, contendedOperationLimit
	}
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(stream)))
	workers := make([]*worker, clientCount)
	for index := range workers {
		workers[index] = r.newWorker(random.Uint64())
		defer workers[index].client.closeConnections()
	}
	for number := 0; ctx.Err() == nil; number++ {
		group := r.drawGroup(random, stream, number, clientCount > 1)
		var running sync.WaitGroup
		for _, member := range workers {
			running.Go(func() {
				for ctx.Err() == nil && group.hasRoom(operationLimit) {
					member.runRandomOperation(group)
				}
			})
		}
		running.Wait()
		r.mutex.Lock()
		r.groups = append(r.groups, group)
		r.mutex.Unlock()
	}
}

func (r *Recorder) drawGroup(random *rand.Rand, stream, number int, isContended bool) *liveGroup {
	group := Group{Prefix: fmt.Sprintf("%d/%d/", stream, number), IsVersioned: random.IntN(3) == 0}
	group.KeyCount = 1 + random.IntN(maxKeyCount)
	bucket := r.getBucket(group.IsVersioned)
	if isContended && !group.IsVersioned && !r.config.OmitsAttributesAndBuckets {
		switch draw := random.IntN(8); {
		case draw < 3:
			group.HasAttributes = true
		case draw < 4:
			group.HasOwnBucket, group.KeyCount = true, 1
			bucket = fmt.Sprintf("%s-%d-%d", bucket, stream, number)
		}
	}
	return &liveGroup{bucket: bucket, hasLargeObjects: group.HasAttributes && r.config.HasLargeObjects, Group: group}
}

// ReadBack lists every group and reads every object and version that is listed, retrying errors until
// ctx ends. Call it once, after RunLoad. The reads become part of the history, which it returns, so a
// lost or resurrected object makes its group non-linearizable.
func (r *Recorder) ReadBack(ctx context.Context) []*Group {
	var nextIndex atomic.Int64
	var readers sync.WaitGroup
	groups := make([]*Group, len(r.groups))
	for stream := range r.config.ConcurrentGroupCount * contendedClientCount {
		readers.Go(func() {
			reader := r.newWorker(uint64(stream))
			defer reader.client.closeConnections()
			for index := int(nextIndex.Add(1) - 1); index < len(groups); index = int(nextIndex.Add(1) - 1) {
				r.groups[index].IsReadBack = reader.readBackGroup(ctx, r.groups[index])
				groups[index] = &r.groups[index].Group
			}
		})
	}
	readers.Wait()
	return groups
}
