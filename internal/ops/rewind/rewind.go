// Package rewind returns the objects of a running cluster to their state in a former index, by new commits.
//
// It compares the two indexes key by key, and so needs no log and can be repeated after an interruption. The live index
// never goes back: access keys, settings, the placement map and the mirrors are untouched. Nothing is destroyed either.
// A version that a change would replace is first linked into the bucket's export bucket.
package rewind

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/rewindguard"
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
	// ActionSkip leaves a key alone, because a client has changed it during this or an earlier run to the same time.
	// With an empty key, it leaves a bucket deleted.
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
	rewindguard.Index
	// FindMissingBlobs returns the blobs that no data node has shown. nodeErr, unless nil, names the nodes that did
	// not answer.
	FindMissingBlobs(ctx context.Context, blobs []model.BlobRef) (missing map[model.BlobID]struct{}, nodeErr, err error)
	// CopyObject stores the content of request.Source as a new version, with its entity tag, parts and FirstVersion.
	// No quota refuses it.
	CopyObject(ctx context.Context, request Copy) error
	// OpenExportBucket returns the versioned bucket that takes what is displaced from the named one.
	// Without mayCreate, it returns nil if there is none.
	OpenExportBucket(ctx context.Context, name string, mayCreate bool) (*model.Bucket, error)
}

// Copy describes a new version with the content and the key of Source.
type Copy struct {
	Source     *model.Object
	Bucket     *model.Bucket
	Attributes model.Attributes
	Lock       model.ObjectLock
	Condition  indexcmd.Condition
	Rewind     indexcmd.RewindID
}

// Options configure a run.
type Options struct {
	// UseFormer builds the index whose state returns, and passes it to use.
	UseFormer func(use func(former indexread.Index) error) error
	// Target is the time of that state.
	Target time.Time
	// ScanLaterBatches and CheckListedTime are those of archive.Source.
	CheckListedTime  func(isSelected func(indexcmd.ObjectKey) bool) error
	ScanLaterBatches func(visit func(*indexcmd.Batch) (continues bool)) error
	// SearchDisks, unless nil, takes the place of the later log. It is salvage.ReplacementSearch.ListReplacements.
	SearchDisks func(ctx context.Context, bucket string, version *model.Object) ([]*model.Object, error)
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
	guard   *rewindguard.Guard
	// formerIndex is nil until it has been built.
	formerIndex indexread.Index
	// recreatedIDs has the new ID of each bucket that the run has created, by its former one.
	recreatedIDs map[model.BucketID]model.BucketID
	// replacements and replacementsErr are nil until a version lacks its former blobs.
	replacements    *replacementTable
	replacementsErr error
	// start has no bucket.
	start planner

	mutex sync.Mutex
	// report is nil until the first change may have been made.
	report *Report
}

// Run returns a report even with an error, once it may have changed something.
func Run(ctx context.Context, cluster Cluster, options Options) (*Report, error) {
	r := &rewinder{Options: options, cluster: cluster, recreatedIDs: map[model.BucketID]model.BucketID{}}
	clock, state, err := indexread.RunQuery(ctx, cluster, indexquery.Query{Clock: true})
	if err != nil {
		return nil, err
	} else if err := rewindguard.CheckFormat(state.Format); err != nil {
		return nil, fmt.Errorf("%w, or restore the backup with --accept-loss on empty metadata nodes", err)
	}
	r.start.clock = clock.RetentionClock
	// The guard precedes the construction of the former index, which can take hours.
	request := indexcmd.BeginRewind{Target: r.Target.UnixMilli(), Bucket: r.Bucket, Prefix: r.Prefix}
	if r.guard, err = rewindguard.Begin(ctx, cluster, request, r.IsDryRun); err != nil {
		return nil, err
	}
	if err = r.checkTargetSecond(ctx); err == nil {
		err = r.UseFormer(func(former indexread.Index) error {
			r.formerIndex = former
			return r.rewindBuckets(ctx)
		})
	}
	err = errors.Join(err, r.replacements.close())
	isComplete := err == nil && r.report.ActionCounts[ActionFailed] == 0
	return r.report, errors.Join(err, r.guard.End(ctx, r.report != nil, isComplete))
}

func (r *rewinder) rewindBuckets(ctx context.Context) error {
	if err := r.checkCluster(ctx); err != nil {
		return err
	}
	former, err := readConfiguration(ctx, r.formerIndex, r.Bucket)
	if err != nil {
		return err
	}
	live, err := readConfiguration(ctx, r.cluster, r.Bucket)
	if err != nil {
		return err
	}
	names := listKeys(former.buckets, live.buckets)
	if r.Bucket != "" && len(names) == 0 {
		return fmt.Errorf("no bucket of a client is or was named %q", r.Bucket)
	}
	r.report = &Report{
		ActionCounts: map[Action]int64{}, RecreatedBuckets: []string{}, Differences: listDifferences(former, live),
	}
	for _, difference := range r.report.Differences {
		r.OnDifference(difference)
	}
	for _, name := range names {
		if err := r.rewindBucket(ctx, former.buckets[name], live.buckets[name]); err != nil {
			return fmt.Errorf("bucket %q: %w", name, err)
		}
	}
	return r.reportBrokenInventories(ctx)
}

func (r *rewinder) checkCluster(ctx context.Context) error {
	_, formerState, err := indexread.RunQuery(ctx, r.formerIndex, indexquery.Query{LastID: true})
	if err != nil {
		return err
	}
	_, state, err := indexread.RunQuery(ctx, r.cluster, indexquery.Query{LastID: true})
	if err == nil && formerState.Cluster != state.Cluster {
		return fmt.Errorf("the backup is of cluster %016x, but this is cluster %016x", formerState.Cluster,
			state.Cluster)
	}
	return err
}

// rewindBucket takes nil for the index that lacks the bucket.
func (r *rewinder) rewindBucket(ctx context.Context, former, live *model.Bucket) (err error) {
	if live == nil {
		if live, err = r.recreateBucket(ctx, former); model.CodeOf(err) == model.CodePreconditionFailed {
			r.reportEvent(Event{Action: ActionSkip, Bucket: former.Name})
			return nil
		} else if err != nil {
			return err
		}
	}
	b := &bucketRewinder{rewinder: r, planner: r.start}
	b.bucket = live
	nextFormer, closeFormer := openKeyReader(ctx, r.formerIndex, former, r.Prefix)
	defer closeFormer()
	nextLive, closeLive := openKeyReader(ctx, r.cluster, live, r.Prefix)
	defer closeLive()
	var plans []*keyPlan
	finishPage := func() error {
		err := b.executePlans(ctx, plans)
		plans = nil
		r.OnProgress(r.report)
		return err
	}
	err = mergeHistories(nextFormer, nextLive, func(former, live history) error {
		if plan := b.planKey(former, live, false); plan != nil {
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

var errBucketDeleted = model.Errorf(model.CodePreconditionFailed, "a client has deleted the bucket")

// recreateBucket returns a bucket without an ID in a dry run. It fails with model.CodePreconditionFailed if a client
// has deleted the bucket during a run.
func (r *rewinder) recreateBucket(ctx context.Context, former *model.Bucket) (*model.Bucket, error) {
	created := *former
	created.ID, created.VersionedAt = 0, 0
	var err error
	if r.IsDryRun {
		var isChanged []bool
		if isChanged, err = r.guard.FindChangedKeys(ctx, created.Name, ""); err == nil && isChanged[0] {
			err = errBucketDeleted
		}
	} else {
		_, err = r.cluster.Commit(ctx, indexcmd.Command{CreateBucket: &created, Rewind: r.guard.ID})
	}
	if err != nil {
		return nil, err
	}
	if r.report.RecreatedBuckets = append(r.report.RecreatedBuckets, created.Name); r.IsDryRun {
		return &created, nil
	}
	live, err := indexread.FindBucket(ctx, r.cluster, created.Name)
	if err == nil && live == nil {
		err = errBucketDeleted
	}
	if err != nil {
		return nil, err
	}
	r.recreatedIDs[former.ID] = live.ID
	return live, r.redirectInventories(ctx)
}

func (r *rewinder) reportEvent(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.ActionCounts[event.Action]++
	r.OnEvent(event)
}
