package model

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInventoryIsDueAtTheNextMidnightOfItsSchedule(t *testing.T) {
	sunday := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	require.WithinDuration(t, sunday, (&Inventory{CreatedAt: sunday.UnixMilli()}).GetDueTime(), 0)
	for _, hours := range []int{0, 23, 24, 7*24 - 1} {
		inventory := Inventory{ReportedAt: sunday.Add(time.Duration(hours) * time.Hour).UnixMilli()}
		require.Equal(t, sunday.AddDate(0, 0, hours/24+1), inventory.GetDueTime())
		inventory.IsWeekly = true
		require.Equal(t, sunday.AddDate(0, 0, 7), inventory.GetDueTime())
	}
}
