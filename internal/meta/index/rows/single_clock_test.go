package rows

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoSequenceOfClockStepsAgesATimestampBeyondTheUptime(t *testing.T) {
	const day, startTime = 86_400_000, 1_800_000_000_000
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		clock, uptime := &SingleClock{Time: startTime, MaxTime: startTime}, int64(0)
		uptimeByTimestamp := map[int64]int64{}
		for range 100 {
			uptimeByTimestamp[clock.Time] = uptime
			elapsed := 1 + random.Int64N(5*day)
			reading := clock.Time + elapsed
			if random.IntN(3) == 0 {
				reading += random.Int64N(100*day) - 50*day
			}
			clock, uptime = clock.AddReading(reading, elapsed, reading), uptime+elapsed
			require.LessOrEqual(t, len(clock.Limits), maxAgeLimitCount)
			for timestamp, writtenAt := range uptimeByTimestamp {
				age, realAge := clock.getReferenceTime(timestamp)-timestamp, uptime-writtenAt
				if age > realAge+realAge/SingleClockGainDivisor {
					t.Fatalf("seed %d: the age is %d ms after %d ms of uptime", seed, age, realAge)
				}
			}
		}
	}
}
