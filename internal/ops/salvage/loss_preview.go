package salvage

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/indexread"
)

// futureLineage stands for the lineage of a restore in which no blob has been written yet.
const futureLineage model.Lineage = math.MaxUint64

// RepairFinder predicts which versions without their own blobs Run repairs from a later copy of their content.
// It searches the disks at the first call of FindRepair, and changes no object. It is not safe for concurrent use.
type RepairFinder struct {
	Client *metaclient.Client
	// Restored is Client, or the index that a restore would install.
	Restored fsck.Index
	// IsClusterDown means that Client reaches only the data nodes.
	IsClusterDown bool

	salvager *salvager
}

// Repair is the result of FindRepair.
type Repair struct {
	IsFound bool
	// ReadError, unless nil, is why an upload of the key was not compared with the version.
	ReadError error
}

// Close removes the temporary database.
func (f *RepairFinder) Close() error {
	if f.salvager == nil {
		return nil
	}
	return f.salvager.records.remove()
}

// FindRepair looks for the content of lost on all nodes except unansweredNodes.
func (f *RepairFinder) FindRepair(
	ctx context.Context, lost fsck.LostVersion, unansweredNodes []*ring.Node,
) (repair Repair, err error) {
	if lost.Object.Size == 0 {
		result, state, err := indexread.RunQuery(ctx, f.Restored, indexquery.Query{Settings: true})
		if err != nil || mayHaveReleasedCompletion(lost.Object, result.Settings, state.Format) {
			return Repair{IsFound: err == nil}, err
		}
	}
	if f.salvager == nil {
		if err := f.searchDisks(ctx, unansweredNodes); err != nil {
			return repair, err
		}
	}
	original := strings.TrimPrefix(strings.TrimPrefix(lost.Bucket, objectBucketPrefix), replacedBucketPrefix)
	for _, label := range listBucketNames(lost.Bucket, original) {
		pieces, failures, err := f.readPieces(ctx, label, lost.Object.Key)
		if err != nil {
			return repair, err
		}
		source, failure := f.salvager.findRepairSource(ctx, lost.Object, listRepairSources(pieces, futureLineage))
		if source != nil {
			return Repair{IsFound: true}, nil
		}
		if repair.ReadError == nil {
			repair.ReadError = append(failures, failure)[0]
		}
	}
	return repair, ctx.Err()
}

func (f *RepairFinder) readPieces(
	ctx context.Context, bucketName, key string,
) (pieces []*piece, failures []error, err error) {
	records, err := f.salvager.records.readKey(bucketName, key)
	if len(records) == 0 || err != nil {
		return nil, nil, err
	}
	bucket, err := indexread.FindBucket(ctx, f.Restored, bucketName)
	if err != nil {
		return nil, nil, err
	}
	versions, err := indexread.ReadKey(ctx, f.Restored, bucket, key)
	pieces, failures = collectPieces(records, versions, f.salvager.keys, nil)
	return pieces, failures, err
}

func (f *RepairFinder) searchDisks(ctx context.Context, unansweredNodes []*ring.Node) (err error) {
	s := &salvager{index: f.Client, reachableNodes: map[model.NodeID]*ring.Node{}}
	if s.placementMap, err = f.Restored.RefreshMap(ctx); err != nil {
		return err
	}
	for node := range s.placementMap.Nodes() {
		if !slices.ContainsFunc(unansweredNodes, func(other *ring.Node) bool { return other.ID == node.ID }) {
			s.reachableNodes[node.ID] = node
		}
	}
	s.report.UnreachableNodes = map[string]string{}
	if f.Restored == f.Client {
		s.importDataKeys(ctx) // A key that the index refuses appears in Repair.ReadError.
	}
	if s.keys, _, err = readDataKeys(ctx, f.Restored); err != nil {
		return err
	}
	if !f.IsClusterDown {
		currentKeys, _, err := readDataKeys(ctx, f.Client)
		if err != nil {
			return err
		}
		maps.Copy(s.keys, currentKeys)
	}
	result, _, err := indexread.RunQuery(ctx, f.Restored, indexquery.Query{Restores: true})
	if err != nil {
		return err
	}
	s.history = result.Restores
	if s.records, err = createRecordTable(""); err != nil {
		return err
	}
	f.salvager = s
	if err := s.scanDisks(ctx, f.Restored, s.records); err != nil {
		return err
	}
	return s.markDeletedBlobs(ctx, f.Restored, s.records)
}
