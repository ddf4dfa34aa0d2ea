package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSchedulingDelayDuringAReadIsNotTheClientsTime(t *testing.T) {
	var timer receiveTimer
	// Each read finds the socket empty. The window fills at once, and the goroutine runs 50 ms later.
	for now := uptime(0); now < 5*time.Second; now += 50 * time.Millisecond {
		info := unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Bytes_received: timer.readBytes}
		require.False(t, timer.recordSample(now, now, &info))
		info.Bytes_received, info.Last_data_recv = info.Bytes_received+64<<10, 48
		require.True(t, timer.recordSample(now, now+50*time.Millisecond, &info))
		timer.readBytes = info.Bytes_received
	}
	require.Zero(t, timer.getSendingAt())
}

func TestBytesOfAWindowProbeDoNotDateARequest(t *testing.T) {
	var timer receiveTimer
	timer.beginConnection(3*time.Second, &unix.TCPInfo{Last_data_sent: 2000})
	require.True(t, timer.recordSample(3*time.Second, 3*time.Second,
		&unix.TCPInfo{Bytes_received: 100_000, Last_data_recv: 600}))
	require.Equal(t, time.Second-maxKernelTick, timer.getSendingAt())
}

func TestBytesAfterARequestDoNotDateIt(t *testing.T) {
	// The gateway last saw the socket empty at 1 s, and resumes at 5 s. The newest bytes arrived at 4 s.
	dateRequest := func(segmentCount uint32) uptime {
		timer := receiveTimer{isBetweenRequests: true}
		info := unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Data_segs_in: 7}
		require.False(t, timer.recordSample(time.Second, time.Second, &info))
		info.Bytes_received, info.Last_data_recv, info.Data_segs_in = 500, 1000, 7+segmentCount
		require.True(t, timer.recordSample(time.Second, 5*time.Second, &info))
		return timer.getSendingAt()
	}
	require.Equal(t, 4*time.Second, dateRequest(1))
	require.Equal(t, time.Second, dateRequest(2), "the second segment may be a TLS alert or the next request")
}

func TestPacedUploadIsTheClientsTime(t *testing.T) {
	for burstBytes, interval := range map[uint64]time.Duration{
		32 << 10: 3 * time.Millisecond, 1 << 20: 15 * time.Millisecond,
	} {
		var timer receiveTimer
		info := unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Rcv_ssthresh: 128 << 10}
		for now := uptime(0); now < 3*time.Second; now += interval {
			require.False(t, timer.recordSample(now, now, &info))
			info.Bytes_received += burstBytes
			require.True(t, timer.recordSample(now, now+interval, &info))
			timer.readBytes = info.Bytes_received
		}
		require.Equal(t, 3*time.Second, timer.getSendingAt(), "bursts of %d bytes", burstBytes)
	}
}

// dateLastRequest lets the gateway find two more segments every 200 ms, and never an empty socket.
func dateLastRequest(t *testing.T, firstSampleBytes uint64) uptime {
	var timer receiveTimer
	info := unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Bytes_received: firstSampleBytes}
	for now := 200 * time.Millisecond; now <= 2*time.Second; now += 200 * time.Millisecond {
		timer.isBetweenRequests = true
		info.Bytes_received, info.Data_segs_in = info.Bytes_received+1000, info.Data_segs_in+2
		require.True(t, timer.recordSample(now, now, &info))
		timer.readBytes = info.Bytes_received
	}
	return timer.getSendingAt()
}

func TestPipelinedRequestsAreDatedUnlessTheWindowWasFull(t *testing.T) {
	require.Equal(t, 1800*time.Millisecond, dateLastRequest(t, 0))
	require.Zero(t, dateLastRequest(t, 1<<20), "the later requests may have waited for the receive window")
}

func TestDelayedHandshakeDoesNotDateARequestAfterIdleTime(t *testing.T) {
	// The connection starts at 0 s, and its handshake ends at 3 s.
	dateRequest := func(lastEmptyAt uptime) uptime {
		timer := receiveTimer{isAfterHandshake: true}
		info := unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED}
		require.False(t, timer.recordSample(3*time.Second, lastEmptyAt, &info))
		info.Bytes_received, info.Data_segs_in = 500, 1
		require.True(t, timer.recordSample(3*time.Second, lastEmptyAt, &info))
		return timer.getSendingAt()
	}
	require.Equal(t, 7*time.Second, dateRequest(7*time.Second))
	require.Equal(t, 600*time.Millisecond, dateRequest(3600*time.Millisecond))
}
