package bench

import (
	"context"
	"fmt"
	"slices"
)

const acknowledgementsVersion = 1

// Acknowledgements records the PUTs and DELETEs that were acknowledged to one generator, so that
// another process can verify them later.
type Acknowledgements struct {
	Version  int      `json:"version"`
	Workload Workload `json:"workload"`
	// UploadSeed determines the keys and bytes of the uploads. Present and Absent are their indexes.
	UploadSeed uint64 `json:"upload_seed"`
	Present    []int  `json:"present"`
	Absent     []int  `json:"absent"`
}

// GetAcknowledgements returns what was acknowledged in all runs so far.
func (g *Generator) GetAcknowledgements() Acknowledgements {
	present, absent := g.keySelector.listUploads()
	return Acknowledgements{
		Version: acknowledgementsVersion, Workload: g.workload.Workload,
		UploadSeed: g.keySelector.uploaded.seed, Present: present, Absent: absent,
	}
}

// ReadBack verifies one shard of the preloaded objects, every acknowledged PUT and DELETE of this
// generator, and those of earlier ones. It returns the number of keys that it checked, and the
// first failure.
func (g *Generator) ReadBack(ctx context.Context, shard Shard, earlier ...Acknowledgements) (int, error) {
	keyCount, err := shard.countObjects(g.keySelector.preloadedCount)
	if err != nil {
		return 0, err
	}
	err = g.runUntimed(ctx, keyCount, func(position int) error {
		call := newDownload(g.keySelector.preloaded.getObject(shard.getObjectIndex(position)))
		return g.readObject(&call)
	})
	for _, acknowledged := range append(slices.Clone(earlier), g.GetAcknowledgements()) {
		if err != nil {
			break
		}
		keyCount += len(acknowledged.Present) + len(acknowledged.Absent)
		err = g.verifyAcknowledgements(ctx, acknowledged)
	}
	return keyCount, err
}

func (g *Generator) verifyAcknowledgements(ctx context.Context, acknowledged Acknowledgements) error {
	if acknowledged.Version != acknowledgementsVersion {
		return fmt.Errorf("the acknowledgements have format version %d, expected %d",
			acknowledged.Version, acknowledgementsVersion)
	}
	workload, err := parseWorkload(acknowledged.Workload)
	if err != nil {
		return err
	}
	uploads, present, absent := newObjectSet(workload, uploadSetName, acknowledged.UploadSeed),
		acknowledged.Present, acknowledged.Absent
	return g.runUntimed(ctx, len(absent)+len(present), func(index int) error {
		if index < len(absent) {
			return g.checkObjectAbsent(uploads.getObject(absent[index]))
		}
		call := newDownload(uploads.getObject(present[index-len(absent)]))
		return g.readObject(&call)
	})
}
