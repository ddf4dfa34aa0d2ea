// Package reencrypt counts the versions that are unencrypted or under a former data key, and stores their
// content again under the current key. Only a version's blobs change, so S3 clients see the same object.
package reencrypt

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

const (
	manifestsPerPage = 10_000
	// maxListedFailures bounds Report.Failures.
	maxListedFailures = 100
	// NoDataKey is the entry of Report.Outdated for the unencrypted versions.
	NoDataKey = "none"
)

// Options configure a run.
type Options struct {
	// ResealVersion reads a version and replaces its blobs. If it is nil, the run only counts. It fails
	// with model.CodePreconditionFailed if the version has changed since it was read.
	ResealVersion func(ctx context.Context, bucket *model.Bucket, version *model.Object) error
	// RefuseFormerKeys, unless nil, is called after the first pass, and another pass follows it.
	RefuseFormerKeys func() error
	// PendingKey, unless zero, replaces the sealing key in a dry run.
	PendingKey model.DataKeyID
	// Concurrency is the number of versions in progress. It is positive.
	Concurrency int
	// OnProgress receives the versions that the current pass has checked, and all that were re-encrypted.
	// It is not called concurrently.
	OnProgress func(checkedCount, reencryptedCount int64)
}

// Amount counts versions and their content.
type Amount struct {
	VersionCount int64 `json:"versions"`
	Bytes        int64 `json:"bytes"`
}

func (a *Amount) addVersion(size int64) { a.VersionCount, a.Bytes = a.VersionCount+1, a.Bytes+size }

// Report is the outcome of a run. Except for Reencrypted, it describes the last pass over the index.
type Report struct {
	Reencrypted Amount `json:"reencrypted"`
	// Current has the versions that are empty or wholly under the current data key.
	Current Amount `json:"current"`
	// Outdated has the other versions, by the data key of their first outdated blob.
	Outdated map[string]*Amount `json:"outdated"`
	// Failures has the first reasons why versions are still outdated.
	Failures []string `json:"failures"`
}

// pass is one walk over all versions.
type pass struct {
	Options
	index indexread.Index
	// hasRemovedVersion means that an outdated version was removed before its re-encryption. A copy onto itself
	// or an undo may have passed its blobs to a version that the walk has not seen.
	hasRemovedVersion atomic.Bool

	mutex        sync.Mutex
	report       Report
	checkedCount int64
}

// Run repeats its pass until one re-encrypts nothing and misses nothing. That retries the versions that failed,
// and finds those that a concurrent delete had moved behind the walk.
func Run(ctx context.Context, index indexread.Index, options Options) (*Report, error) {
	for previous := (Amount{}); ; {
		p := &pass{Options: options, index: index}
		p.report = Report{Reencrypted: previous, Outdated: map[string]*Amount{}, Failures: []string{}}
		workers, workerCtx := errgroup.WithContext(ctx)
		workers.SetLimit(options.Concurrency)
		walkErr := p.walkVersions(workerCtx, workers)
		if err := cmp.Or(workers.Wait(), walkErr); err != nil {
			return nil, err
		}
		if options.RefuseFormerKeys != nil {
			if err := options.RefuseFormerKeys(); err != nil {
				return nil, err
			}
			options.RefuseFormerKeys = nil
		} else if p.report.Reencrypted == previous && !p.hasRemovedVersion.Load() {
			return &p.report, nil
		}
		previous = p.report.Reencrypted
	}
}

func (p *pass) walkVersions(ctx context.Context, workers *errgroup.Group) error {
	for cursor, hasMore := []byte(nil), true; hasMore; hasMore = len(cursor) > 0 {
		result, state, err := indexread.RunQuery(ctx, p.index, indexquery.Query{
			Manifests: &indexquery.ManifestsQuery{Cursor: cursor, Limit: manifestsPerPage, IncludeSeals: true},
		})
		if err != nil {
			return err
		}
		page := result.Manifests
		for index, manifest := range page.Manifests {
			dataKey, size := findOutdatedKey(manifest.Blobs, page.Seals[index], cmp.Or(p.PendingKey, state.SealingKey))
			if dataKey == "" || p.ResealVersion == nil {
				p.updateReport(func(report *Report) { report.countVersion(dataKey, size) })
			} else {
				workers.Go(func() error { return p.reencryptVersion(ctx, manifest, dataKey, size) })
			}
		}
		cursor = page.Next
	}
	return nil
}

// findOutdatedKey returns the entry of Report.Outdated for a version, or the empty string, and its size.
func findOutdatedKey(
	blobs []model.BlobRef, seals model.Seals, sealingKey model.DataKeyID,
) (dataKey string, size int64) {
	for index, blob := range blobs {
		seal := seals.GetSeal(index)
		size += int64(seal.GetContentSize(blob))
		if seal.IsZero() {
			dataKey = cmp.Or(dataKey, NoDataKey)
		} else if seal.Key != sealingKey {
			dataKey = cmp.Or(dataKey, seal.Key.String())
		}
	}
	return dataKey, size
}

func (r *Report) countVersion(outdatedKey string, size int64) {
	if outdatedKey == "" {
		r.Current.addVersion(size)
		return
	}
	r.Outdated[outdatedKey] = cmp.Or(r.Outdated[outdatedKey], &Amount{})
	r.Outdated[outdatedKey].addVersion(size)
}

// reencryptVersion fails only if the index does not answer.
func (p *pass) reencryptVersion(ctx context.Context, manifest indexquery.Manifest, dataKey string, size int64) error {
	resolved, _, err := indexread.RunQuery(ctx, p.index, indexquery.Query{Resolve: &indexquery.ResolveQuery{
		Bucket: manifest.Bucket, Key: manifest.Key, Version: manifest.Version, IncludeConfig: true,
	}})
	if err != nil || resolved.Object == nil || len(resolved.Object.Blobs) == 0 {
		p.hasRemovedVersion.Store(true)
		return err
	}
	switch err := p.ResealVersion(ctx, resolved.Bucket, resolved.Object); model.CodeOf(err) {
	case "":
		p.updateReport(func(report *Report) { report.Reencrypted.addVersion(size) })
	case model.CodePreconditionFailed, model.CodeNoSuchBucket:
		p.hasRemovedVersion.Store(true)
	default:
		p.updateReport(func(report *Report) {
			report.countVersion(dataKey, size)
			if len(report.Failures) < maxListedFailures {
				report.Failures = append(report.Failures, fmt.Sprintf("%q: %v", manifest.Bucket+"/"+manifest.Key, err))
			}
		})
	}
	return ctx.Err()
}

// updateReport records the outcome of one version.
func (p *pass) updateReport(update func(*Report)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.report)
	p.checkedCount++
	p.OnProgress(p.checkedCount, p.report.Reencrypted.VersionCount)
}
