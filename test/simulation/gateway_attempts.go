package simulation

import (
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// concurrencyWindow is the time after a signature within which its client may still wait for that request.
const concurrencyWindow = 3 * time.Second

// deleteBehindProxy sends a DELETE that a proxy holds until its client has moved on. The gateway then sees a new
// request on an open connection, so only the attempt rule can refuse it (I6).
func (g *gateway) deleteBehindProxy(key string) {
	signing := metaclient.Signing{Signer: g.random.Uint64(), SignedAt: g.readMonotonicClock().Truncate(time.Second)}
	sentAt, isNumbered := g.now, g.drawChance(0.5)
	successor := signing
	if isNumbered {
		signing.Call, signing.AttemptNumber = g.random.Uint64()|1, 1
		successor.Call, successor.AttemptNumber = signing.Call, 2
	} else {
		g.sleep(concurrencyWindow)
		successor.SignedAt = g.readMonotonicClock().Truncate(time.Second)
	}
	later := g.beginMutation(key)
	later.signing = successor
	_ = g.commitDeletion(later, model.LatestVersion) // The oracle records the outcome.
	if g.drawChance(0.5) {
		_ = g.putObject(key, 1)
	}
	held := g.beginMutation(key)
	held.signing, held.successor, held.invokedAt = signing, later, sentAt
	_ = g.commitDeletion(held, model.LatestVersion)
}
