package gateway

import (
	"net/http"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/gateway/proxy"
)

const (
	// maxBufferedBytes bounds the bytes between a client and the gateway's reads, with one proxy between them.
	// Linux grows a send buffer to 4 MiB and a receive buffer to 32 MiB.
	maxBufferedBytes = 80 << 20
	readMarkBytes    = 4 << 20
)

var lastConnectionID atomic.Uint64

// requester is the client of one mutation. It implements metaclient.Requester and proxy.Client.
//
// Sockets and proxies buffer megabytes, so the client may have finished sending long before the
// gateway reads the last byte. The delay therefore starts at the bound of the socket's receiveTimer,
// or at a read that was followed by more than maxBufferedBytes, which the client had yet to send.
type requester struct {
	server *server
	socket *clientSocket
	writer http.ResponseWriter
	// silentSince precedes the sending of the request, unless that was pipelined. isProven means that a round trip
	// to the TCP peer follows the request's end: a probe, or the confirmation by nginx, which its client never sees.
	silentSince uptime
	isProven    atomic.Bool
	// clientLink is the zero value unless a proxy has described it. hasAwaitedClose is its isProven.
	clientLink      proxy.ClientLink
	hasAwaitedClose atomic.Bool
	// The request's header arrived between earliestArrival and arrivedAt.
	earliestArrival, arrivedAt uptime
	// readMarks has the start of the read that passed each multiple of readMarkBytes.
	readBytes int64
	readMarks []uptime
	// sendingAt is an uptime at which the client had not finished sending, or zero.
	sendingAt atomic.Int64
	// watchedSocket is the connection whose close shows that the client has left. It is nil during the wait for
	// a proxy. The body has not ended then, so only the staging of blobs can commit.
	watchedSocket atomic.Pointer[clientSocket]
	// finalSendingAt, unless nil, replaces the bound of the receiveTimer, which the proxy's confirmations move on.
	finalSendingAt atomic.Pointer[uptime]
}

// newRequester is called when the header of a request has been read, at startedAt.
func (s *server) newRequester(writer http.ResponseWriter, client *clientSocket, startedAt uptime) *requester {
	s.suspensions.detectSuspension(startedAt)
	if client.connectionID == 0 {
		client.connectionID = lastConnectionID.Add(1)
	}
	var age time.Duration
	if info, err := client.getTCPInfo(); err == nil {
		age = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-maxKernelTick)
	}
	created := &requester{
		server: s, socket: client, writer: writer, silentSince: client.lastSentAt,
		earliestArrival: client.receive.getSendingAt(), arrivedAt: s.clock.getUptime() - age,
	}
	created.clientLink = readClientLink(client.request.Header, time.Now().Add(created.earliestArrival-startedAt))
	created.watchedSocket.Store(client)
	created.isProven.Store(client.request.Header[proxy.ConfirmUploadHeader] != nil)
	return created
}

// recordRead takes one read of the body from the client's socket.
func (r *requester) recordRead(byteCount int, startedAt uptime) {
	r.readBytes += int64(byteCount)
	for int64(len(r.readMarks)) < r.readBytes/readMarkBytes {
		r.readMarks = append(r.readMarks, startedAt)
		if index := len(r.readMarks) - 1 - maxBufferedBytes/readMarkBytes; index >= 0 {
			r.sendingAt.Store(int64(r.readMarks[index]))
		}
	}
}

func (r *requester) CheckConnected() error {
	if socket := r.watchedSocket.Load(); socket != nil {
		// A confirmation may have begun, and closed socket, since the first load.
		if err := socket.CheckConnected(); err != nil && r.watchedSocket.Load() == socket {
			r.server.metrics.droppedMutations.Inc()
			return err
		}
	}
	return r.server.suspensions.checkRequest(r.earliestArrival, r.server.clock.getUptime())
}

func (r *requester) GetTiming() metaclient.RequestTiming {
	origin, sendingAt := r.server.clock.origin, r.socket.receive.getSendingAt()
	if final := r.finalSendingAt.Load(); final != nil {
		sendingAt = *final
	}
	return metaclient.RequestTiming{
		Silence:      r.describeSilence(sendingAt),
		ArrivedAt:    origin.Add(r.arrivedAt),
		DelayStart:   origin.Add(max(sendingAt, uptime(r.sendingAt.Load()))),
		SendingAt:    origin.Add(uptime(r.sendingAt.Load())),
		ConnectionID: r.socket.connectionID,
	}
}

func (r *requester) BeginProxyWait() {
	r.finalSendingAt.Store(new(r.socket.receive.getSendingAt()))
	r.watchedSocket.Store(nil)
	r.socket.admission.Slot.BeginWait()
}

func (r *requester) EndProxyWait(watched proxy.Socket) {
	r.watchedSocket.Store(watched.(*clientSocket))
	r.socket.admission.Slot.EndWait()
}
