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
	"fmt"
	"slices"
	"time"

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
	// an orphan.
	CollectionTimeout time.Duration
	// OnProgress, if set, receives the counts so far after each batch.
	OnProgress func(objects, copies int64)
}

// audit is the state of one run.
type audit struct {
	// sweepEndsAt is the time from which Options.CollectionTimeout counts at the earliest.
	sweepEndsAt time.Time

	index         Index
	nodes         *nodeClient
	options       Options
	report        Report
	findingCounts map[Kind]int
	// blobCount and referencedCopies count the blobs of the manifests and the copies found of them.
	blobCount, referencedCopies int64
}

// Run audits the cluster. It changes nothing, although a data node repairs a copy that the audit
// has shown to be corrupt. An error means that the index could not be read to its end.
func Run(ctx context.Context, index Index, options Options) (*Report, error) {
	a := &audit{
		index:         index,
		nodes:         newNodeClient(index.GetTransport()),
		options:       options,
		report:        Report{Findings: []Finding{}},
		findingCounts: map[Kind]int{},
	}
	settings, state, err := a.runQuery(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, fmt.Errorf("read settings: %w", err)
	}
	a.report.CollectionEnabled = settings.Settings.CollectionEnabled
	a.report.NeedsSalvage = settings.Settings.NeedsSalvage(state.Lineage)
	a.sweepEndsAt = computeSweepEnd(settings.Settings, time.Now())
	if err := a.walkManifests(ctx, a.checkManifestBatch); err != nil {
		return nil, fmt.Errorf("check objects: %w", err)
	}
	if err := a.findOrphans(ctx); err != nil {
		return nil, fmt.Errorf("check disks for orphans: %w", err)
	}
	// A cancelled call looks like an unreachable node, so the counts would be wrong.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	a.report.Pending = max(0, a.report.Copies-a.referencedCopies-a.report.Orphans)
	a.report.UnreachableNodes = a.nodes.describeFailures()
	sortFindings(a.report.Findings)
	return &a.report, nil
}

func (a *audit) reportProgress() {
	if a.options.OnProgress != nil {
		a.options.OnProgress(a.report.Objects, a.report.Copies)
	}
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
	return names
}
