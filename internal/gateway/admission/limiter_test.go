package admission

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ratelimit"
)

// limitedFleet runs the limiters of several gateways and the leader's ledger on a simulated clock.
type limitedFleet struct {
	key      model.AccessKey
	limiters []*Limiter
	// ledger is nil while there is no leader.
	ledger *ratelimit.Ledger
	now    time.Time
	random *rand.Rand
}

func newLimitedFleet(gatewayCount int, limits model.RateLimits) *limitedFleet {
	fleet := &limitedFleet{
		key: model.AccessKey{ID: "KEY", Limits: limits}, ledger: &ratelimit.Ledger{},
		now: time.Unix(1_800_000_000, 0), random: rand.New(rand.NewPCG(1, 2)),
	}
	for range gatewayCount {
		fleet.limiters = append(fleet.limiters, NewLimiter(nil))
	}
	return fleet
}

// offerLoad sends ratePerSecond requests of bodySize bytes to the first targetCount gateways, at random.
// It returns the rates of the admitted and of the refused ones.
func (f *limitedFleet) offerLoad(seconds, ratePerSecond, targetCount int, bodySize int64) (admitted, refused float64) {
	const period = int(ratelimit.ReportInterval / time.Millisecond)
	for tick := range seconds * 1000 {
		f.now = f.now.Add(time.Millisecond)
		for range (tick+1)*ratePerSecond/1000 - tick*ratePerSecond/1000 {
			allowance := f.limiters[f.random.IntN(targetCount)].getAllowance(&f.key)
			if allowance.admitRequest(f.now) != nil {
				refused++
				continue
			}
			admitted++
			allowance.chargeBytes(bodySize, f.now)
		}
		for index, limiter := range f.limiters {
			if tick%period == index*37%period {
				limiter.ReportUsage(func() time.Time { return f.now }, f.settleReport)
			}
		}
	}
	return admitted / float64(seconds), refused / float64(seconds)
}

func (f *limitedFleet) settleReport(report *ratelimit.Report) (*ratelimit.Reply, error) {
	if f.ledger == nil {
		return nil, errors.New("there is no leader")
	}
	return f.ledger.SettleReport(report, f.now), nil
}

func TestLimitHoldsAcrossGateways(t *testing.T) {
	for _, gatewayCount := range []int{1, 2, 27} {
		for _, limit := range []int{5, 1000} {
			fleet := newLimitedFleet(gatewayCount, model.RateLimits{RequestsPerSecond: int64(limit)})
			admitted, _ := fleet.offerLoad(60, 10*limit, gatewayCount, 0)
			// The surplus is the burst, and one request for each gateway that has not been repaid yet.
			require.InDelta(t, 60*limit, 60*admitted, float64(2*limit+gatewayCount), "%d gateways", gatewayCount)
			admitted, _ = fleet.offerLoad(30, 10*limit, 1, 0)
			require.InDelta(t, 30*limit, 30*admitted, float64(2*limit+gatewayCount), "one of %d gateways", gatewayCount)
		}
	}
}

func TestBandwidthLimitHoldsForObjectsAboveOneSecondOfIt(t *testing.T) {
	const limit = 1 << 20
	for _, bodySize := range []int64{10 << 10, 2 << 20} {
		fleet := newLimitedFleet(4, model.RateLimits{BytesPerSecond: limit})
		admitted, _ := fleet.offerLoad(120, 1000, 4, bodySize)
		require.InEpsilon(t, limit, admitted*float64(bodySize), 0.1, bodySize)
	}
}

func TestLoadBelowTheLimitIsNeverRefused(t *testing.T) {
	fleet := newLimitedFleet(27, model.RateLimits{RequestsPerSecond: 1000, BytesPerSecond: 1000 << 10})
	_, refused := fleet.offerLoad(20, 800, 27, 1<<10)
	require.Zero(t, refused)
	fleet.offerLoad(2, 800, 2, 1<<10)
	_, refused = fleet.offerLoad(20, 800, 2, 1<<10)
	require.Zero(t, refused, "two seconds after the load has moved")
}

func TestGatewaysKeepTheirSharesWithoutALeader(t *testing.T) {
	fleet := newLimitedFleet(4, model.RateLimits{RequestsPerSecond: 1000})
	fleet.offerLoad(10, 5000, 4, 0)
	for _, ledger := range []*ratelimit.Ledger{nil, {}} {
		fleet.ledger = ledger
		admitted, _ := fleet.offerLoad(30, 5000, 4, 0)
		require.InEpsilon(t, 1000, admitted, 0.1)
	}
}

func TestNewLimitForgivesTheDebt(t *testing.T) {
	fleet := newLimitedFleet(2, model.RateLimits{BytesPerSecond: 1000})
	fleet.offerLoad(1, 10, 2, 1<<30)
	admitted, _ := fleet.offerLoad(5, 10, 2, 1)
	require.Zero(t, admitted)
	fleet.key.Limits.BytesPerSecond = 2000
	_, refused := fleet.offerLoad(5, 10, 2, 1)
	require.Zero(t, refused)
}

func TestTransferUnderAFormerLimitDoesNotResetTheNewOne(t *testing.T) {
	fleet := newLimitedFleet(2, model.RateLimits{RequestsPerSecond: 1000})
	transfer := fleet.limiters[1].getAllowance(&fleet.key)
	fleet.key.Limits.RequestsPerSecond = 100
	var admitted float64
	for range 20 {
		transfer.chargeBytes(1, fleet.now)
		rate, _ := fleet.offerLoad(1, 1000, 1, 0)
		admitted += rate
	}
	require.InDelta(t, 20*100, admitted, 2*100)
}
