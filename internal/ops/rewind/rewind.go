// Package rewind returns the objects of a running cluster to their state in a former index, by new commits.
//
// It compares the two indexes key by key, and so needs no log and can be repeated after an interruption. The live index
// never goes back: access keys, settings, the placement map and the mirrors are untouched. Nothing is destroyed either.
// A version that a change would replace is first linked into the bucket's export bucket.
package rewind

import (
	"context"
	"fmt"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// plansPerPage bounds the keys whose bytes are looked up together.
const plansPerPage = 500

// Action is what a run does with a key or a version.
type Action string

// The actions.
const (
	// ActionUndelete and ActionRevert make the former object of a deleted or an overwritten key current.
	ActionUndelete Action = "undelete"
	ActionRevert   Action = "revert"
	// ActionDelete removes an object that did not exist.
	ActionDelete Action = "delete"
	// ActionRetag gives versions their former tags and ACL.
	ActionRetag Action = "retag"
	// ActionRelock gives a version the legal hold or the retention that it has lost.
	ActionRelock Action = "relock"
	// ActionKeep links a later upload into the export bucket, before its key is reverted or deleted.
	ActionKeep Action = "keep"
	// ActionExport copies a former version that was removed and does not become current into the export bucket.
	ActionExport Action = "export"
	// ActionPrivate accompanies another action if the bucket now refuses the former public ACL.
	ActionPrivate Action = "private"
	// ActionSkip leaves a key alone, because a client has changed it since the run began.
	ActionSkip Action = "skip"
	// ActionLost reports a former version whose bytes were collected. Its key stays as it is.
	ActionLost Action = "lost"
	// ActionFailed reports a step that another run may complete.
	ActionFailed Action = "failed"
)

// ExceptionalActions need the operator's attention.
var ExceptionalActions = []Action{ActionPrivate, ActionSkip, ActionLost, ActionFailed}

// Event is an action that is done, or that a dry run plans.
type Event struct {
	Action      Action
	Bucket, Key string
	// Version is set for ActionKeep, ActionExport and ActionLost, and Err for ActionFailed.
	Version *indexquery.ListedObject
	Err     error
}

// Cluster is the running cluster.
type Cluster interface {
	indexread.Index
	Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error)
	// FindMissingBlobs returns the blobs that no data node has shown. nodeErr, unless nil, names the nodes that did
	// not answer.
	FindMissingBlobs(ctx context.Context, blobs []model.BlobRef) (missing map[model.BlobID]struct{}, nodeErr, err error)
	// CopyObject stores the content of source as a new version, with its entity tag, parts and FirstVersion.
	// No quota refuses it.
	CopyObject(ctx context.Context, source *model.Object, bucket *model.Bucket, attributes model.Attributes,
		lock model.ObjectLock, condition indexcmd.Condition) error
	// OpenExportBucket returns the versioned bucket that takes what is displaced from the named one.
	// Without mayCreate, it returns nil if there is none.
	OpenExportBucket(ctx context.Context, name string, mayCreate bool) (*model.Bucket, error)
}

// Options configure a run.
type Options struct {
	// Former is the index whose state returns.
	Former indexread.Index
	// Bucket, unless empty, and Prefix select the keys.
	Bucket, Prefix string
	IsDryRun       bool
	// Concurrency is the number of keys in progress. It is positive.
	Concurrency int
	// The callbacks are not called concurrently. OnDifference receives each entry of Report.Differences before any
	// change, and OnProgress the counts after each page of keys.
	OnEvent      func(Event)
	OnDifference func(string)
	OnProgress   func(*Report)
}

// Report is the outcome of a run.
type Report struct {
	// KeyCount counts the keys that either index has.
	KeyCount         int64            `json:"keys"`
	ActionCounts     map[Action]int64 `json:"actions"`
	RecreatedBuckets []string         `json:"recreated_buckets"`
	// Differences describes the buckets, settings and access keys that differ and stay as they are.
	Differences []string `json:"differences"`
}

type rewinder struct {
	Options
	cluster Cluster
	// start has no bucket.
	start planner

	mutex  sync.Mutex
	report Report
}

// Run returns a report even with an error, once it may have changed something.
func Run(ctx context.Context, cluster Cluster, options Options) (*Report, error) {
	r := &rewinder{Options: options, cluster: cluster}
	r.report = Report{ActionCounts: map[Action]int64{}, RecreatedBuckets: []string{}}
	if err := r.readStart(ctx); err != nil {
		return nil, err
	}
	former, err := readConfiguration(ctx, r.Former, r.Bucket)
	if err != nil {
		return nil, err
	}
	live, err := readConfiguration(ctx, cluster, r.Bucket)
	if err != nil {
		return nil, err
	}
	names := listKeys(former.buckets, live.buckets)
	if r.Bucket != "" && len(names) == 0 {
		return nil, fmt.Errorf("no bucket of a client is or was named %q", r.Bucket)
	}
	r.report.Differences = listDifferences(former, live)
	for _, difference := range r.report.Differences {
		r.OnDifference(difference)
	}
	for _, name := range names {
		if err := r.rewindBucket(ctx, former.buckets[name], live.buckets[name]); err != nil {
			return &r.report, fmt.Errorf("bucket %q: %w", name, err)
		}
	}
	return &r.report, nil
}

func (r *rewinder) readStart(ctx context.Context) error {
	_, formerState, err := indexread.RunQuery(ctx, r.Former, indexquery.Query{LastID: true})
	if err != nil {
		return err
	}
	last, state, err := indexread.RunQuery(ctx, r.cluster, indexquery.Query{LastID: true})
	switch {
	case err != nil:
		return err
	case formerState.Cluster != state.Cluster:
		return fmt.Errorf("the backup is of cluster %016x, but this is cluster %016x", formerState.Cluster,
			state.Cluster)
	case state.Format < model.Format5:
		return fmt.Errorf("the cluster has format %d, expected %d; finish the upgrade, or restore the backup with "+
			"--accept-loss on empty metadata nodes", state.Format, model.Format5)
	}
	clock, _, err := indexread.RunQuery(ctx, r.cluster, indexquery.Query{Clock: true})
	if err == nil {
		r.start = planner{lastVersion: model.VersionID(last.LastID), startTime: clock.Clock.Time}
	}
	return err
}

// rewindBucket takes nil for the index that lacks the bucket.
func (r *rewinder) rewindBucket(ctx context.Context, former, live *model.Bucket) (err error) {
	if live == nil {
		if live, err = r.recreateBucket(ctx, former); err != nil {
			return err
		}
	}
	b := &bucketRewinder{rewinder: r, planner: r.start}
	b.bucket = live
	nextFormer, closeFormer := openKeyReader(ctx, r.Former, former, r.Prefix)
	defer closeFormer()
	nextLive, closeLive := openKeyReader(ctx, r.cluster, live, r.Prefix)
	defer closeLive()
	var plans []*keyPlan
	finishPage := func() error {
		err := b.executePlans(ctx, plans)
		plans = nil
		r.OnProgress(&r.report)
		return err
	}
	err = mergeHistories(nextFormer, nextLive, func(former, live history) error {
		if plan := b.planKey(former, live); plan != nil {
			plans = append(plans, plan)
		}
		if r.report.KeyCount++; len(plans) == plansPerPage || r.report.KeyCount%(100*plansPerPage) == 0 {
			return finishPage()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return finishPage()
}

// recreateBucket returns a bucket without an ID in a dry run.
func (r *rewinder) recreateBucket(ctx context.Context, former *model.Bucket) (*model.Bucket, error) {
	created := *former
	created.ID, created.VersionedAt = 0, 0
	r.report.RecreatedBuckets = append(r.report.RecreatedBuckets, created.Name)
	if r.IsDryRun {
		return &created, nil
	}
	if _, err := r.cluster.Commit(ctx, indexcmd.Command{CreateBucket: &created}); err != nil {
		return nil, err
	}
	live, err := indexread.FindBucket(ctx, r.cluster, created.Name)
	if err == nil && live == nil {
		err = model.Errorf(model.CodeNoSuchBucket, "a client has deleted it again")
	}
	return live, err
}

func (r *rewinder) reportEvent(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.ActionCounts[event.Action]++
	r.OnEvent(event)
}
