package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

// measureFeedAtFloodStart returns the p99 of a feed of reads during the first seconds of 256 uploads of 8 MiB.
func measureFeedAtFloodStart(t *testing.T, bodyTime time.Duration) time.Duration {
	feed := &keyTraffic{name: "feed", cost: RequestCost}
	runClusterModel(t, func(_ *testing.T, cluster *clusterModel) {
		const duration = 8 * time.Second
		flood := &keyTraffic{name: "flood", cost: UploadedByteCost * (8 << 20), isWrite: true, bodyTime: bodyTime}
		cluster.startFeed(feed, 500, duration+time.Second)
		time.Sleep(time.Second)
		cluster.startFlood(flood, 256, duration)
		cluster.senders.Wait()
	})
	return feed.getP99()
}

// The window grows while the bodies arrive, because their work has not delayed the feed yet.
func TestKnownBugStartOfAnUploadFloodDelaysAnotherKey(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureFeedAtFloodStart(t, 0), readLatencyLimit)
	var violation error
	if p99 := measureFeedAtFloodStart(t, 500*time.Millisecond); p99 > readLatencyLimit {
		violation = fmt.Errorf("the feed has a p99 of %s, expected at most %s", p99, readLatencyLimit)
	}
	knownbug.ExpectFailure(t, violation)
}

// The refusals are paced, so the queue stays long, and its oldest waiters are served once the arrivals fall.
func TestKnownBugSaturatedGateServesSomeRequestsLate(t *testing.T) {
	t.Parallel()
	_, admitted := measureSaturatedGate(t, loadPhase{0.9, 4 * time.Second})
	require.Less(t, admitted[len(admitted)-1], testTargetDelay)
	_, admitted = measureSaturatedGate(t, loadPhase{2.5, 6 * time.Second}, loadPhase{0.5, 2 * time.Second})
	var violation error
	if longest := admitted[len(admitted)-1]; longest > time.Second {
		violation = fmt.Errorf("a request was admitted after %s, expected at most 1s", longest)
	}
	knownbug.ExpectFailure(t, violation)
}
