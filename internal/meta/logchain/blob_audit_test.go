package logchain

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

func TestBlobIsLostOnlyIfNoHolderMayHaveIt(t *testing.T) {
	// Each letter describes a holder: its copy is valid or corrupt, or it is silent but up, absent (down), or dead.
	for holders, expected := range map[string]blobState{
		"vvv": blobReplicated, "vvd": blobReplicated, "vcc": blobLastCopy, "vaa": blobLastCopy, "sss": blobLastCopy,
		"aaa": blobUnreadable, "cad": blobUnreadable, "ccc": blobLost, "cdd": blobLost, "ddd": blobLost,
	} {
		t.Run(holders, func(t *testing.T) {
			placementMap := ringtest.NewMap(t, 16, 3, ringtest.NewRegistrations(1, 4))
			blobs := []model.BlobRef{{}}
			placementMap = ringtest.ApplyMovesToEmpty(t, placementMap,
				ringtest.NewMove(placementMap, placementMap.LocateBlob(blobs[0].ID).ID, 1, 2, 3))
			for index, state := range holders {
				node := placementMap.GetNode(model.NodeID(index + 1))
				placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Health: []ring.HealthChange{{
					Node: node.ID, Incarnation: node.Incarnation,
					Health: ring.Health{IsDown: state == 'a' || state == 'd', IsDead: state == 'd'},
				}}})
			}
			audit := computeBlobAudit(t.Context(), placementMap, blobs,
				func(_ context.Context, disk Disk, _ []model.BlobRef) ([]int, error) {
					switch holders[disk.ID-1] {
					case 'v':
						return []int{0}, nil
					case 'c':
						return nil, nil
					}
					return nil, errors.New("no answer")
				})
			require.Equal(t, expected, audit.findWorstState(blobs))
			require.Equal(t, blobReplicated, audit.findWorstState(nil), "the blob has been released")
		})
	}
}
