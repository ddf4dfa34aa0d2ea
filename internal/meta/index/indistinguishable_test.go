package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// receivedRequest is all that a gateway learns about the origin of a request.
type receivedRequest struct {
	arrivedAt time.Time
	signing   metaclient.Signing
}

// In each pair a DELETE arrives at second 3 and a PUT at second 5. The abandoned PUT was sent at second 0 and must be
// refused. The live one is sent at second 5 and must commit. See journal/attempt-rule.md.
func TestAbandonedAndLiveWritesLookTheSame(t *testing.T) {
	t.Parallel()
	// sender has the address that the gateway sees, which may come from X-Forwarded-For.
	type sender struct {
		address     uint64
		clockOffset time.Duration
	}
	type history struct{ deleter, writer sender }
	for name, pair := range map[string]struct{ abandoned, live history }{
		"a fast clock, or one that is corrected after the DELETE": {
			abandoned: history{sender{1, 5 * time.Second}, sender{1, 5 * time.Second}},
			live:      history{sender{1, 5 * time.Second}, sender{1, 0}},
		},
		"a forged address, or a second host with a slow clock behind a proxy": {
			abandoned: history{sender{1, 0}, sender{2, 0}},
			live:      history{sender{1, 0}, sender{2, -5 * time.Second}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHistory := func(h history, putDelay time.Duration) [2]receivedRequest {
				c := newUnnumberedCase(t, model.Format6)
				signCall := func(s sender, age time.Duration) metaclient.Signing {
					c.signer, c.clockOffset = s.address, s.clockOffset-age
					return c.signCall()
				}
				c.passTime(3 * time.Second)
				deletion := receivedRequest{c.now, signCall(h.deleter, 0)}
				c.sendPromptly(c.buildDeletion(), deletion.signing)
				c.passTime(2 * time.Second)
				put := receivedRequest{c.now, signCall(h.writer, putDelay)}
				c.sendPromptly(c.buildIdenticalPut(), put.signing)
				require.True(t, c.hasPhoto())
				return [2]receivedRequest{deletion, put}
			}
			require.Equal(t, runHistory(pair.live, 0), runHistory(pair.abandoned, 5*time.Second))
		})
	}
}
