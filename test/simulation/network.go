package simulation

import (
	"time"

	"photostore/internal/cluster/model"
)

const (
	minPacketDelay = 100 * time.Microsecond
	maxPacketDelay = 3 * time.Millisecond
	// maxLatePacketDelay exceeds the election timeout and the shortest grace period.
	maxLatePacketDelay = 1500 * time.Millisecond
)

var (
	errTimeout = model.Errorf(model.CodeOutcomeUnknown, "the call timed out")
	errRefused = model.Errorf(model.CodeUnavailable, "the connection was refused")
)

// host is a machine. Its name is also its address.
type host struct {
	name string
	// process is nil while the node is stopped.
	process *process
	// clockOffset is the error of the wall clock.
	clockOffset time.Duration
	// blockedUntil says until when the packets to each other host are dropped.
	blockedUntil map[*host]time.Duration
}

// network delays each packet independently, and so reorders them.
type network struct {
	hosts []*host
	// The rates are probabilities for each packet.
	lossRate, duplicationRate, lateRate float64
}

func (s *simulation) addHost(name string) *host {
	added := &host{name: name, blockedUntil: map[*host]time.Duration{}}
	s.hosts = append(s.hosts, added)
	return added
}

// sendPacket calls arrive zero, one or two times.
func (s *simulation) sendPacket(sender, receiver *host, arrive func()) {
	if sender.blockedUntil[receiver] > s.now || (sender != receiver && s.drawChance(s.lossRate)) {
		return
	}
	s.scheduleEvent(s.drawPacketDelay(), nil, arrive)
	if s.drawChance(s.duplicationRate) {
		s.scheduleEvent(s.drawPacketDelay(), nil, arrive)
	}
}

func (s *simulation) drawPacketDelay() time.Duration {
	if s.drawChance(s.lateRate) {
		return s.drawDuration(maxPacketDelay, maxLatePacketDelay)
	}
	return s.drawDuration(minPacketDelay, maxPacketDelay)
}

// sendMessage calls handle in whichever process runs on receiver when the message arrives, or
// refuse, unless nil, if none does.
func (p *process) sendMessage(receiver *host, handle, refuse func()) {
	p.sendPacket(p.host, receiver, func() {
		if receiver.process != nil {
			receiver.process.runAfter(0, handle)
		} else if refuse != nil {
			refuse()
		}
	})
}

type reply[Response any] struct {
	response Response
	err      error
}

// handler serves a call in the receiver's process, and calls respond at once or later.
type handler[Response any] func(respond func(Response, error))

// startCall calls complete once, in the caller's process.
func startCall[Response any](
	p *process, receiver *host, timeout time.Duration, handle handler[Response], complete func(reply[Response]),
) {
	isComplete := false
	completeOnce := func(received reply[Response]) {
		if !isComplete {
			isComplete = true
			complete(received)
		}
	}
	respond := func(response Response, err error) {
		p.sendPacket(receiver, p.host, func() {
			p.runAfter(0, func() { completeOnce(reply[Response]{response, err}) })
		})
	}
	var zero Response
	p.sendMessage(receiver, func() { handle(respond) }, func() { respond(zero, errRefused) })
	p.runAfter(timeout, func() { completeOnce(reply[Response]{err: errTimeout}) })
}

// callHost is startCall for a task.
func callHost[Response any](
	p *process, receiver *host, timeout time.Duration, handle handler[Response],
) (Response, error) {
	received := await(p, func(complete func(reply[Response])) { startCall(p, receiver, timeout, handle, complete) })
	return received.response, received.err
}

// callHostOnce is callHost for a request that must not be duplicated, as it would not be over TCP.
func callHostOnce[Response any](
	p *process, receiver *host, timeout time.Duration, handle handler[Response],
) (Response, error) {
	received := await(p, func(complete func(reply[Response])) {
		duplicationRate := p.duplicationRate
		p.duplicationRate = 0
		startCall(p, receiver, timeout, handle, complete)
		p.duplicationRate = duplicationRate
	})
	return received.response, received.err
}

func (s *scheduler) readTrueTime() time.Time {
	const startUnixSeconds = 1_800_000_000
	return time.Unix(startUnixSeconds, 0).Add(s.now)
}

func (p *process) readMonotonicClock() time.Time { return p.readTrueTime() }

func (p *process) readWallClock() time.Time { return p.readMonotonicClock().Add(p.host.clockOffset) }
