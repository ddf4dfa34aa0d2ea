package quorumread

import (
	"sync"
	"time"
)

const (
	// A member pays for each message, whatever it holds, and every gateway sends to every member. So
	// many gateways share maxRoundsPerSecond and maxCommitsPerSecond, and send larger batches.
	// journal/quorum-reads.md has the measurements.
	maxRoundsPerSecond  = 8000
	maxCommitsPerSecond = 4000
	// Fewer than minPacedClients are not paced: their intervals would be below a timer's resolution.
	minPacedClients = 8
	// maxPacedClients bounds the latency that pacing adds.
	maxPacedClients = 64

	clientCountInterval = time.Second
)

// Pacing is the least time between two batches of one gateway that are not full.
type Pacing struct{ RoundInterval, CommitInterval time.Duration }

// ComputePacing takes Response.ClientCount.
func ComputePacing(clientCount int) Pacing {
	if clientCount < minPacedClients {
		return Pacing{}
	}
	share := time.Duration(min(clientCount, maxPacedClients)) * time.Second
	return Pacing{RoundInterval: share / maxRoundsPerSecond, CommitInterval: share / maxCommitsPerSecond}
}

// ClientCounter counts the gateways that send rounds to a member. It is safe for concurrent use.
type ClientCounter struct {
	mutex         sync.Mutex
	clients       map[uint64]struct{}
	startedAt     time.Time
	previousCount int
}

// RecordClient takes Request.Client, and returns the number of clients of the last second or two.
func (c *ClientCounter) RecordClient(now time.Time, client uint64) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if age := now.Sub(c.startedAt); age >= clientCountInterval {
		c.previousCount, c.clients, c.startedAt = len(c.clients), map[uint64]struct{}{}, now
	}
	c.clients[client] = struct{}{}
	return max(c.previousCount, len(c.clients))
}
