package logchain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
)

func TestRestoreToleratesOneDomainOfSilentNodes(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, rackCount int
		silent               []model.DiskID
		isDoubtful           bool
	}{
		"fewer than the replicas": {nodeCount: 4, silent: []model.DiskID{1, 2}},
		"as many as the replicas": {nodeCount: 6, silent: []model.DiskID{1, 2, 3}, isDoubtful: true},
		"a rack":                  {nodeCount: 9, rackCount: 3, silent: []model.DiskID{1, 4, 7}},
		"a rack and one of nine":  {nodeCount: 9, rackCount: 3, silent: []model.DiskID{1, 4, 7, 2}},
		"a rack and two of nine": {
			nodeCount: 9, rackCount: 3, silent: []model.DiskID{1, 4, 7, 2, 3}, isDoubtful: true,
		},
		"a rack and two of eighteen": {
			nodeCount: 18, rackCount: 3, silent: []model.DiskID{1, 4, 7, 10, 13, 16, 2, 3},
		},
		"a node in each rack":         {nodeCount: 9, rackCount: 3, silent: []model.DiskID{1, 2, 3}, isDoubtful: true},
		"one of two racks":            {nodeCount: 6, rackCount: 2, silent: []model.DiskID{1, 3, 5}, isDoubtful: true},
		"every node of the only rack": {nodeCount: 3, rackCount: 1, silent: []model.DiskID{1, 2, 3}, isDoubtful: true},
	} {
		t.Run(name, func(t *testing.T) {
			registrations := ringtest.NewRegistrations(1, test.nodeCount)
			for index := range registrations {
				if test.rackCount > 0 {
					registrations[index].Rack = fmt.Sprint("rack-", index%test.rackCount)
				}
			}
			names := ListDoubtfulNodes(ringtest.NewMap(t, 16, 3, registrations),
				func(disk model.DiskID) bool { return !slices.Contains(test.silent, disk) })
			if test.isDoubtful {
				require.Len(t, names, len(test.silent))
			} else {
				require.Empty(t, names)
			}
		})
	}
}
