package harness

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/history"
)

const maxPrintedFailures = 3

// Recording is load whose requests and answers are kept, for the check of package history.
type Recording struct {
	*history.Recorder
	t          testing.TB
	groupCount int
	// Stop ends the load, and returns when no request is in flight.
	Stop func()
}

// StartRecording sends requests through every gateway until Stop or the end of the test. It fills
// in the addresses, the access key and an empty bucket of config.
func (c *Cluster) StartRecording(config history.Config) *Recording {
	c.t.Helper()
	layout := c.GetLayout()
	config.Addresses, config.Bucket = layout.ListAddresses(RoleGateway, ""), cmp.Or(config.Bucket, "history")
	config.AccessKeyID, config.SecretAccessKey = layout.AccessKeyID, layout.SecretAccessKey
	recorder, err := history.NewRecorder(config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var load sync.WaitGroup
	load.Go(func() { recorder.RunLoad(ctx) })
	recording := &Recording{Recorder: recorder, t: c.t, groupCount: config.ConcurrentGroupCount, Stop: func() {
		cancel()
		load.Wait()
	}}
	c.t.Cleanup(recording.Stop)
	return recording
}

// WaitForService waits for more downloads and uploads than can have been in flight.
func (r *Recording) WaitForService() {
	r.t.Helper()
	expected := int64(4 * r.groupCount)
	firstReadCount, firstWriteCount := r.CountSuccesses()
	WaitUntil(r.t, func() error {
		readCount, writeCount := r.CountSuccesses()
		readCount, writeCount = readCount-firstReadCount, writeCount-firstWriteCount
		if min(readCount, writeCount) < expected {
			return fmt.Errorf("%d downloads and %d uploads succeeded, expected %d of each",
				readCount, writeCount, expected)
		}
		return nil
	})
}

// CheckHistory reads everything back after Stop, and fails the test if the history breaks a promise.
func (r *Recording) CheckHistory() ([]*history.Group, history.Report) {
	ctx, cancel := context.WithTimeout(r.t.Context(), Timeout)
	defer cancel()
	groups := r.ReadBack(ctx)
	report := history.Check(groups)
	for _, failure := range report.Failures[:min(len(report.Failures), maxPrintedFailures)] {
		r.t.Error(failure)
	}
	return groups, report
}
