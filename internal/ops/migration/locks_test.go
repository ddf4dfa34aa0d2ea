package migration

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTargetMustHaveEveryLockOfTheSource(t *testing.T) {
	type lock struct{ hold, mode, year string }
	openRemote := func(held lock, day int) *Remote {
		store := &mockStore{listedKeys: []string{"contract"}, day: day}
		return openHandlerRemote(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("object-lock") {
				fmt.Fprint(writer, "<Configuration><ObjectLockEnabled>Enabled</ObjectLockEnabled></Configuration>")
				return
			}
			writer.Header().Set("X-Amz-Object-Lock-Legal-Hold", held.hold)
			if held.mode != "" {
				writer.Header().Set("X-Amz-Object-Lock-Mode", held.mode)
				writer.Header().Set("X-Amz-Object-Lock-Retain-Until-Date", held.year+"-01-01T00:00:00Z")
			}
			store.ServeHTTP(writer, request)
		}))
	}
	for pair, expectedCount := range map[[2]lock]int64{
		{{hold: "ON"}, {hold: "OFF"}}:                            1,
		{{hold: "ON"}, {hold: "ON"}}:                             0,
		{{"", "GOVERNANCE", "2200"}, {}}:                         1,
		{{"", "GOVERNANCE", "2001"}, {}}:                         0,
		{{"", "GOVERNANCE", "2200"}, {"", "GOVERNANCE", "2199"}}: 1,
		{{"", "GOVERNANCE", "2200"}, {"", "COMPLIANCE", "2200"}}: 0,
		{{"", "COMPLIANCE", "2200"}, {"", "GOVERNANCE", "2201"}}: 1,
	} {
		report := runMockCheck(t, Options{Source: openRemote(pair[0], 0), Target: openRemote(pair[1], 1)})
		require.Equal(t, expectedCount, report.DifferentCount, pair)
	}
}
