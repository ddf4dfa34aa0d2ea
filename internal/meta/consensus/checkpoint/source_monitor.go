package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/wire"
)

const (
	// minProgressBytes in each Receiver.CallTimeout keep a transfer with a source that reports a stalled disk.
	minProgressBytes = 32 << 20
	// sourceProbeCount probes in each Receiver.CallTimeout find a stall, which ends with each completed write.
	sourceProbeCount = 40
)

// ErrSlowSource ends a transfer if Receiver.AbortsSlowTransfer is set.
var ErrSlowSource = errors.New("the source's disk is too slow")

// monitorSource returns ErrSlowSource after a CallTimeout in which the member at address has reported a stalled
// disk and receivedBytes has grown by less than minProgressBytes. A slow link alone is no reason to change the source.
func (r Receiver) monitorSource(ctx context.Context, address string, receivedBytes *atomic.Int64) error {
	for {
		hasStalled := false
		for range sourceProbeCount {
			if err := wait.Sleep(ctx, r.CallTimeout/sourceProbeCount); err != nil {
				return err
			}
			report, err := wire.MethodRaftProbe.Call(ctx, r.Client, address, &wire.MemberReport{})
			hasStalled = hasStalled || err == nil && report.IsStalled
		}
		if byteCount := receivedBytes.Swap(0); hasStalled && byteCount < minProgressBytes {
			return fmt.Errorf("%w: the member at %s reports a stall, and sent %d bytes in %v",
				ErrSlowSource, address, byteCount, r.CallTimeout)
		}
	}
}
