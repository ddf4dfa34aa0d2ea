package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

// The standard retry mode of the AWS SDKs waits for a random part of a backoff that doubles.
const (
	sdkAttemptCount   = 3
	sdkInitialBackoff = time.Second
)

// Attempts describes the attempts that ended in an interval. Their latencies exclude any wait in the client.
type Attempts struct {
	// Rate and PutRate count successes per second.
	Rate              float64 `json:"rate"`
	PutRate           float64 `json:"put_rate"`
	GetBytesPerSecond float64 `json:"get_bytes_per_second"`
	PutBytesPerSecond float64 `json:"put_bytes_per_second"`
	// Reads covers GET and HEAD, and Writes all other methods.
	Reads  Statistics `json:"reads"`
	Writes Statistics `json:"writes"`
	// FailedRequests counts the requests whose last attempt failed.
	FailedRequests int64 `json:"failed_requests"`
	// Errors quotes the first few failures other than status 503.
	Errors []string `json:"errors,omitempty"`
}

// sdkClient retries as many independent clients with an AWS SDK do, so without a retry quota, and records each
// attempt. A request holds one of the target's connections, except during its backoff.
type sdkClient struct {
	client      *client
	connections chan struct{}
	// Only the attempts that end from start to end are recorded.
	start, end time.Time

	mutex                        sync.Mutex
	reads, writes                Samples
	putCount, failedRequestCount int64
	errorSamples                 []string
	wrongAnswer                  error
}

func newSDKClient(wrapped *client, start, end time.Time) *sdkClient {
	return &sdkClient{
		client: wrapped, connections: make(chan struct{}, wrapped.target.Connections), start: start, end: end,
	}
}

func (c *sdkClient) acquireConnection() { c.connections <- struct{}{} }

func (c *sdkClient) releaseConnection() { <-c.connections }

// sendRequest begins with the endpoint that sequence selects. The caller has acquired a connection.
func (c *sdkClient) sendRequest(call *request, buffers *requestBuffers, sequence uint64) error {
	endpoints := c.client.endpoints
	for retry := uint64(0); ; retry++ {
		startedAt := time.Now()
		err := c.client.sendToEndpoint(endpoints[(sequence+retry)%uint64(len(endpoints))], call, buffers)
		isLast := err == nil || retry == sdkAttemptCount-1 || !isRetryable(err)
		if c.recordAttempt(call, startedAt, err, isLast); isLast {
			return err
		}
		c.releaseConnection()
		time.Sleep(rand.N(sdkInitialBackoff << retry))
		c.acquireConnection()
	}
}

func (c *sdkClient) recordAttempt(call *request, startedAt time.Time, err error, isLast bool) {
	now, samples := time.Now(), &c.writes
	if call.method == http.MethodGet || call.method == http.MethodHead {
		samples = &c.reads
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(err, errWrongAnswer) {
		c.wrongAnswer = err
	} else if samples == &c.reads && call.object.set != nil && hasStatus(err, http.StatusNotFound) {
		c.wrongAnswer = fmt.Errorf("%w: %v: %w", errWrongAnswer, call.object, err)
	}
	switch {
	case now.Before(c.start) || now.After(c.end):
		return
	case err == nil:
		samples.Succeeded++
		samples.Bytes += call.length
		samples.Latency.recordLatency(now.Sub(startedAt))
		if call.method == http.MethodPut {
			c.putCount++
			samples.Bytes += call.object.size
		}
		return
	case hasStatus(err, http.StatusServiceUnavailable):
		samples.Refused++
		samples.RefusalLatency.recordLatency(now.Sub(startedAt))
	default:
		c.errorSamples = appendErrorSamples(c.errorSamples, call.method+": "+err.Error())
	}
	samples.Failed++
	if isLast {
		c.failedRequestCount++
	}
}

// summarizeAttempts follows the last request. It fails if any answer was wrong.
func (c *sdkClient) summarizeAttempts() (Attempts, error) {
	seconds := min(time.Since(c.start), c.end.Sub(c.start)).Seconds()
	return Attempts{
		Rate: float64(c.reads.Succeeded+c.writes.Succeeded) / seconds, PutRate: float64(c.putCount) / seconds,
		GetBytesPerSecond: float64(c.reads.Bytes) / seconds, PutBytesPerSecond: float64(c.writes.Bytes) / seconds,
		Reads: c.reads.computeStatistics(), Writes: c.writes.computeStatistics(),
		FailedRequests: c.failedRequestCount, Errors: c.errorSamples,
	}, c.wrongAnswer
}
