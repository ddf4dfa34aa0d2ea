package hedge

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetAllowsABurstAndThenAFixedShare(t *testing.T) {
	var budget Budget
	hedgeCount := 0
	for range 100 * requestsPerHedge {
		if budget.AllowsHedge() {
			budget.RecordHedge()
			hedgeCount++
		}
		budget.RecordRequest()
	}
	require.Equal(t, maxBurst+100, hedgeCount)
}
