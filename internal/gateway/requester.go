package gateway

import (
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/metaclient"
)

const (
	// maxUnblockedBodySize, with the largest header, fits the initial receive window of 64 KiB.
	maxUnblockedBodySize = 16 << 10
	// maxBufferedBytes bounds the bytes between a client and the gateway's reads, with one proxy between them.
	// Linux grows a send buffer to 4 MiB and a receive buffer to 32 MiB.
	maxBufferedBytes = 80 << 20
	readMarkBytes    = 4 << 20
	// maxKernelTick is the resolution of the ages in TCP_INFO, which can exceed the true age by that much.
	maxKernelTick = 10 * time.Millisecond
)

// requester is the client of one mutation. It implements metaclient.Requester.
//
// Sockets and proxies buffer megabytes, so the client may have finished sending long before the
// gateway reads the last byte. The delay therefore starts at the request's arrival in the kernel,
// and only two things move that start forward: the time for which the running gateway waited for the
// body, and a read that was followed by more than maxBufferedBytes, which the client had yet to send.
type requester struct {
	server *server
	socket *clientSocket
	// The request arrived between earliestArrival and arrivedAt. They differ by more than maxKernelTick
	// only if a stall may have kept the receive window full.
	arrivedAt, earliestArrival uptime
	// earlierPauses are those that the request did not wait for.
	earlierPauses pauseHistory
	clientWait    atomic.Int64
	// readMarks has the start of the read that passed each multiple of readMarkBytes.
	readBytes int64
	readMarks []uptime
	// sendingAt is an uptime at which the client had not finished sending, or zero.
	sendingAt atomic.Int64
}

// newRequester is called when the header of request has been read, at startedAt.
func (s *server) newRequester(client *clientSocket, request *http.Request, startedAt uptime) *requester {
	age, maxAge := client.measureRequestAge(request.ContentLength)
	pauses := s.pauses.beginRequest(startedAt, maxAge)
	created := &requester{
		server: s, socket: client, earlierPauses: pauses,
		// A stall after startedAt is part of age.
		earliestArrival: startedAt - age, arrivedAt: s.clock.getUptime() - max(0, age-maxKernelTick),
	}
	if pauses.hasStallBacklog(startedAt) {
		created.earliestArrival = min(created.earliestArrival, max(pauses.stallStart, startedAt-maxAge))
	}
	return created
}

// recordRead takes one read of the body from the client's socket.
func (r *requester) recordRead(byteCount int, startedAt, endedAt uptime) {
	r.clientWait.Add(int64(endedAt - startedAt))
	r.readBytes += int64(byteCount)
	for int64(len(r.readMarks)) < r.readBytes/readMarkBytes {
		r.readMarks = append(r.readMarks, startedAt)
		if index := len(r.readMarks) - 1 - maxBufferedBytes/readMarkBytes; index >= 0 {
			r.sendingAt.Store(int64(r.readMarks[index]))
		}
	}
}

func (r *requester) CheckConnected() error {
	if err := r.socket.checkConnected(); err != nil {
		r.server.metrics.droppedMutations.Inc()
		return err
	}
	return r.server.pauses.checkRequest(r.earlierPauses, r.server.clock.getUptime())
}

func (r *requester) GetTiming() metaclient.RequestTiming {
	clientWait := time.Duration(r.clientWait.Load())
	stallTime := r.server.pauses.recordProgress(r.server.clock.getUptime()).stallTime - r.earlierPauses.stallTime
	origin := r.server.clock.origin
	return metaclient.RequestTiming{
		ArrivedAt:  origin.Add(r.arrivedAt),
		DelayStart: origin.Add(max(r.earliestArrival+max(0, clientWait-stallTime), uptime(r.sendingAt.Load()))),
	}
}

// measureRequestAge returns how long ago the last bytes of a request arrived, whose header has just
// been read, and an upper bound on how long ago the client sent it.
//
// A large request may have waited for buffer space. It is only known to follow the last bytes that
// the gateway sent or, if there are none, the connection's start.
func (s *clientSocket) measureRequestAge(bodySize int64) (age, maxAge time.Duration) {
	info, err := s.getTCPInfo()
	if err != nil {
		return 0, math.MaxInt64
	}
	age = time.Duration(info.Last_data_recv) * time.Millisecond
	if bodySize >= 0 && bodySize <= maxUnblockedBodySize {
		return age, age
	}
	return age, max(age, time.Duration(info.Last_data_sent)*time.Millisecond)
}
