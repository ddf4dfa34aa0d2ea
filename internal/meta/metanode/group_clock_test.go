package metanode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinorityOfWrongClocksCannotAgeAnObject(t *testing.T) {
	const slow, correct, fast = 1000, 5000, 9000
	now := time.Now()
	for _, test := range []struct {
		readings         []int64
		voterCount       int
		earliest, latest int64
	}{
		{[]int64{fast, correct, correct}, 3, correct, correct},
		{[]int64{slow, correct, correct}, 3, correct, correct},
		{[]int64{fast, correct}, 3, correct, fast},
		{[]int64{slow, correct}, 3, slow, correct},
		{[]int64{fast, fast, correct}, 5, correct, fast},
		{[]int64{correct}, 1, correct, correct},
	} {
		earliest, latest := newGroupClock(now, test.readings, test.voterCount).readBounds(now.Add(time.Second))
		require.Equal(t, test.earliest+1000, earliest.UnixMilli(), "%+v", test)
		require.Equal(t, test.latest+1000, latest.UnixMilli(), "%+v", test)
	}
	require.Nil(t, newGroupClock(now, []int64{fast}, 3))
}
