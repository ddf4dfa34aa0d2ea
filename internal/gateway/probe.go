package gateway

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/wait"
	"photostore/internal/gateway/httpserver"
)

const (
	// A peer on Linux delays its acknowledgement by 40 ms.
	minProbePollInterval, maxProbePollInterval = time.Millisecond, 10 * time.Millisecond
	// maxHandshakeTime bounds the time for which Linux retransmits a SYN-ACK.
	maxHandshakeTime = 2 * time.Minute
)

// probeClient is metaclient.Silence.Probe. An open socket acknowledges new data, and a closed one answers with a reset.
func (r *requester) probeClient(ctx context.Context) (roundTrip time.Duration, _ error) {
	r.socket.admission.Slot.BeginWait()
	defer r.socket.admission.Slot.EndWait()
	httpserver.SendFirstByte(r.writer)
	err := r.socket.FlushSpool()
	for interval := minProbePollInterval; err == nil; interval = min(2*interval, maxProbePollInterval) {
		info, infoErr := r.socket.getTCPInfo()
		// A reset also empties the send queue, so this check comes second.
		if err := r.CheckConnected(); err != nil {
			return 0, err
		}
		if infoErr == nil && info.Unacked+info.Notsent_bytes == 0 {
			r.isProven.Store(true)
			return getMinRoundTrip(info), nil
		}
		err = wait.Sleep(ctx, interval)
	}
	return 0, err
}

// getMinRoundTrip returns zero if the kernel has no sample. Unlike a measured duration, it includes no pause or loss.
func getMinRoundTrip(info *unix.TCPInfo) time.Duration {
	if info.Min_rtt == math.MaxUint32 {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
