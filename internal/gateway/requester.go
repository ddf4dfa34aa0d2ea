package gateway

import (
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/metaclient"
)

// maxUnblockedBodySize, with the largest header, fits the initial receive window of 64 KiB.
const maxUnblockedBodySize = 16 << 10

// requester is the client of one mutation. It implements metaclient.Requester.
//
// Sockets and proxies buffer megabytes, so the client may have finished sending long before the
// gateway reads the last byte. The delay therefore starts at the request's arrival in the kernel,
// and only the time for which the running gateway waited for the body moves that start forward.
type requester struct {
	server *server
	socket *clientSocket
	// arrivedAt and earliestArrival differ only if a stall may have kept the receive window full.
	arrivedAt, earliestArrival uptime
	// earlierPauses are those that the request did not wait for.
	earlierPauses pauseHistory
	clientWait    atomic.Int64
}

// newRequester is called when the header of request has been read, at startedAt.
func (s *server) newRequester(client *clientSocket, request *http.Request, startedAt uptime) *requester {
	age, maxAge := client.measureRequestAge(request.ContentLength)
	pauses := s.pauses.beginRequest(startedAt, maxAge)
	created := &requester{server: s, socket: client, earlierPauses: pauses, arrivedAt: startedAt - age}
	created.earliestArrival = created.arrivedAt
	if pauses.hasStallBacklog(startedAt) {
		created.earliestArrival = min(created.arrivedAt, max(pauses.stallStart, startedAt-maxAge))
	}
	return created
}

// recordClientWait adds the time that one read of the body was blocked on the client's socket.
func (r *requester) recordClientWait(duration time.Duration) { r.clientWait.Add(int64(duration)) }

func (r *requester) CheckConnected() error {
	err := r.socket.checkConnected()
	if err == nil {
		err = r.server.pauses.checkRequest(r.earlierPauses, r.server.clock.getUptime())
	}
	if err != nil {
		r.server.metrics.droppedMutations.Inc()
	}
	return err
}

func (r *requester) GetTiming() metaclient.RequestTiming {
	clientWait := time.Duration(r.clientWait.Load())
	stallTime := r.server.pauses.recordProgress(r.server.clock.getUptime()).stallTime - r.earlierPauses.stallTime
	origin := r.server.clock.origin
	return metaclient.RequestTiming{
		ArrivedAt:  origin.Add(r.arrivedAt),
		DelayStart: origin.Add(r.earliestArrival + max(0, clientWait-stallTime)),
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
