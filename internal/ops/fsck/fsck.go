// Package fsck audits the index against the data nodes' disks while the cluster serves requests.
//
// It shares no logic with the reconciler, and trusts no digest and no confirmation. One pass walks
// the manifests and asks the holders of each blob for their copies. A second pass lists every disk
// and looks for copies that the index does not account for. Both work in bounded batches, and both
// check a suspected fault against a later view of the index, so that concurrent writes, deletes and
// moves cause no findings.
package fsck

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/ops/indexread"
)

// Index gives linearizable reads of the index. *metaclient.Client implements it.
type Index interface {
	QueryAll(ctx context.Context, queries []indexquery.Query) ([]indexquery.QueryResult, indexquery.State, error)
	RefreshMap(ctx context.Context) (*ring.Map, error)
	GetTransport() *rpc.Client
}

// Options configures an audit.
type Options struct {
	// Deep makes the data nodes read and verify every byte of every object.
	Deep bool
	// MaxFindings bounds the listed findings of each kind. The counts are always complete.
	MaxFindings int
	// CollectionTimeout is how long a copy that is due for collection may remain before it counts as
	// an orphan. Unless it is zero, the audit also waits for a data node whose collection is behind.
	CollectionTimeout time.Duration
	// WorkerCount is the number of batches that are checked at once. Zero means one.
	WorkerCount int
	// MaxRate, unless zero, bounds the rows of the index that are read in a second.
	MaxRate int
	// ProgressFile, unless empty, stores the progress until the audit is complete. An audit continues from it.
	ProgressFile string
	// OnProgress, if set, receives the counts so far after each batch.
	OnProgress func(objects, copies int64)
}

// audit is the state of one goroutine. A run merges the results of many.
type audit struct {
	// sweepEndsAt is the time from which Options.CollectionTimeout counts at the earliest.
	sweepEndsAt time.Time

	index         Index
	nodes         *nodeClient
	options       Options
	limiter       *rate.Limiter
	report        Report
	findingCounts map[Kind]int
	// blobCount and referencedCopies count the blobs of the manifests and the copies found of them.
	blobCount, referencedCopies int64
	// verifiesStripes makes a deep check of a blob read every fragment of its stripe.
	verifiesStripes bool
	// unindexedStripes has the stripes of each of their members. It is nil until a lost blob needs it.
	unindexedStripes map[model.BlobRef][]*FoundStripe
}

// runQuery returns the answer to one query, or its error.
func (a *audit) runQuery(
	ctx context.Context, query indexquery.Query,
) (indexquery.QueryResult, indexquery.State, error) {
	return indexread.RunQuery(ctx, a.index, query)
}

// runQueries answers queries in groups of groupSize, and passes each result to visit with the index
// of its query.
func (a *audit) runQueries(
	ctx context.Context, queries []indexquery.Query, groupSize int, visit func(int, *indexquery.QueryResult) error,
) error {
	for start := 0; start < len(queries); start += groupSize {
		results, _, err := a.index.QueryAll(ctx, queries[start:min(start+groupSize, len(queries))])
		if err != nil {
			return err
		}
		for offset := range results {
			if err := visit(start+offset, &results[offset]); err != nil {
				return err
			}
		}
	}
	return nil
}

func getNodeNames(placementMap *ring.Map, ids []model.NodeID) []string {
	names := make([]string, 0, len(ids))
	for _, id := range ids {
		if node := placementMap.GetNode(id); node != nil {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
