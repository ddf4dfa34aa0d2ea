package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
)

func TestHostNamesThatRepeatAcrossRacksMoveNoCopyOutOfItsRack(t *testing.T) {
	t.Parallel()
	// Node n is in rack n%3.
	for name, hosts := range map[string][]int{
		"in every rack":           {1, 1, 1, 2, 2, 2, 3, 3, 3},
		"the only host of a rack": {1, 2, 1, 3, 4},
	} {
		t.Run(name, func(t *testing.T) {
			registrations := newRackedRegistrations(len(hosts), 3)
			f := newFleet(t, partitionCount, registrations)
			for index, host := range hosts {
				f.getNode(index + 1).registration.Host = fmt.Sprint("store-", host)
				f.restartNodes(index + 1)
			}
			f.runFor(time.Minute)
			status := f.getStatus()
			require.Zero(t, status.CopiedBytes)
			require.Equal(t, 3, status.Spread.VerifiedDomainCount)
			require.Equal(t, statusapi.SafetyDegraded, status.Safety, "equal names may be one machine")
			require.Contains(t, fmt.Sprint(status.Advice), "differ in --rack")
		})
	}
}
