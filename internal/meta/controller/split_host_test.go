package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
)

func TestHostWithOneMislabelledDiskHoldsOneCopy(t *testing.T) {
	t.Parallel()
	const disksPerHost = 3
	// Each letter is the zone of a host.
	for _, zones := range []string{"abc", "abab", "aaa", "abcabc"} {
		for _, wrongZone := range []string{"b", "typo"} {
			for wrongIndex := range 2 {
				t.Run(fmt.Sprint(zones, "/", wrongZone, "/", wrongIndex), func(t *testing.T) {
					registrations := ringtest.NewRegistrations(1, len(zones)*disksPerHost)
					for index := range registrations {
						host := index / disksPerHost
						registrations[index].Zone = zones[host : host+1]
						registrations[index].Host = fmt.Sprint("host-", host)
					}
					f := newFleet(t, partitionCount, registrations)
					f.getNode(wrongIndex + 1).registration.Zone = wrongZone
					f.restartNodes(wrongIndex + 1)
					f.runFor(20 * time.Second)
					for partition := range f.view.Map.Partitions() {
						hosts := map[string]bool{}
						for _, owner := range partition.Owners {
							hosts[f.view.Map.GetNode(owner.Node).Host] = true
						}
						require.Len(t, hosts, 3)
					}
					require.Zero(t, f.countCopiedVnodes())
					require.Contains(t, fmt.Sprint(f.getStatus().Advice),
						"host-0: the data nodes of one host differ in --zone")
				})
			}
		}
	}
}
