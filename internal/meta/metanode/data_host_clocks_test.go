package metanode

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
)

func TestDataHostsDecideBetweenTwoVotersClocks(t *testing.T) {
	const skew = 2 * time.Hour
	offsets := map[string]time.Duration{"a": 0, "b": 0, "fast": skew, "slow": -skew, "": -skew}
	for _, test := range []struct {
		hosts                       []string
		voterOffset, expectedOffset time.Duration
	}{
		{[]string{"a", "b", "fast"}, skew, 0},
		{[]string{"a", "b", "silent"}, skew, 0},
		{[]string{"a", "silent", "silent"}, skew, skew},
		{[]string{"a", "b", "slow"}, -skew, 0},
		{[]string{"a", "slow", "slow"}, -skew, 0},
		{[]string{"slow", "slow", "slow"}, -skew, 0},
		{[]string{"", "", ""}, -skew, 0},
	} {
		nodes, hostByAddress := ringtest.NewRegistrations(1, len(test.hosts)), map[string]string{}
		for index, host := range test.hosts {
			nodes[index].Host, nodes[index].Rack, hostByAddress[nodes[index].Address] = host, "", host
		}
		placementMap := ringtest.NewMap(t, 16, 3, nodes)
		synctest.Test(t, func(t *testing.T) {
			now := time.Now()
			clock := newGroupClock(now, []int64{now.UnixMilli(), now.Add(test.voterOffset).UnixMilli()}, 3)
			clock.limitLatestByDataHosts(t.Context(), placementMap,
				func(ctx context.Context, address string) (*wire.ClockReading, error) {
					if offset, isUp := offsets[hostByAddress[address]]; isUp {
						return &wire.ClockReading{Time: time.Now().Add(offset).UnixMilli()}, nil
					}
					<-ctx.Done()
					return nil, ctx.Err()
				})
			earliest, latest := clock.readBounds(now)
			require.Equal(t, min(0, test.voterOffset), earliest.Sub(now), "%+v", test)
			require.Equal(t, test.expectedOffset, latest.Sub(now), "%+v", test)
		})
	}
}
