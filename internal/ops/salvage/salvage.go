// Package salvage is the last resort after a restore that has accepted a loss. It exports the uploads that the data
// disks hold and the restored index lacks, and drops the versions whose bytes are on no disk.
//
// The disks do not show whether an upload was acknowledged, replaced or deleted, so Run never writes to the original
// bucket and deletes nothing. It copies each upload into a private, versioned bucket beside it:
//
//  1. It lists the blobs on every disk, also in stripes, and keeps those that no version names (scan.go).
//  2. It sorts their records by bucket and key (record_table.go).
//  3. It joins the blobs of each key into uploads by their descriptors (assemble.go).
//  4. It writes the uploads that the destination lacks (destination.go). What is not provably whole goes to a bucket
//     of fragments.
//
// For example, photos/a.jpg was uploaded twice after the backup, and the first part of photos/b.mp4
// once. salvaged-photos/a.jpg gets two versions, and fragments-photos one object under b.mp4/.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/indexread"
)

// maxListedFailures bounds Report.Failures.
const maxListedFailures = 100

// WriteFunc stores version, which has a key, a size and attributes, through the ordinary write path.
type WriteFunc func(ctx context.Context, bucket *model.Bucket, version *model.Object, content io.Reader) error

// Options configure a run.
type Options struct {
	// WriteVersion is nil if the run only counts.
	WriteVersion WriteFunc
	// Concurrency is the number of keys that are salvaged at once. It is positive.
	Concurrency int
	// WorkDirectory holds a temporary database. Empty means the system's temporary directory.
	WorkDirectory string
	// OnProgress may be nil. It is not called concurrently.
	OnProgress func(Progress)
}

// Progress describes a run so far.
type Progress struct {
	// ScannedShare is the share of the ring whose blobs have been listed, from 0 to 1.
	ScannedShare float64
	UploadCount  int64
}

// Report is the outcome of a run. An upload is a whole object or a fragment.
type Report struct {
	Lineage model.Lineage `json:"-"`
	// ObjectCount, FragmentCount and Bytes cover the uploads that the index lacks, salvaged or not.
	ObjectCount   int64 `json:"objects"`
	FragmentCount int64 `json:"fragments"`
	Bytes         int64 `json:"bytes"`
	// WrittenCount is the number of uploads that this run has salvaged.
	WrittenCount int64 `json:"written"`
	// UnsalvagedCount is the number of uploads that collection would delete. It includes each blob
	// whose name or descriptor is unreadable.
	UnsalvagedCount int64 `json:"unsalvaged"`
	// Buckets are the destinations, sorted.
	Buckets []string `json:"buckets"`
	// Failures has the first reasons for UnsalvagedCount.
	Failures []string `json:"failures"`
	// UnreachableNodes maps the name of each node whose disk was not searched to the error.
	UnreachableNodes map[string]string `json:"unreachable_nodes"`
	// MayMissUploads is set if enough nodes are unreachable to hold every copy of a blob.
	MayMissUploads bool `json:"may_miss_uploads"`

	// searchedNodes have answered every call of the search.
	searchedNodes map[model.NodeID]*ring.Node
}

type salvager struct {
	Options
	index   *metaclient.Client
	buckets *bucketCache
	diskReader
	blobSearch *fsck.BlobSearch
	// backupGeneration is the newest generation of the restored index, or zero.
	backupGeneration model.Generation

	mutex          sync.Mutex
	reachableNodes map[model.NodeID]*ring.Node
	// uncertainties has the nodes that answer, but whose listings may be incomplete.
	uncertainties map[model.NodeID]wire.Uncertainty
	// replacedDiskCount counts the replaced nodes that were not searched, and those with a lost log or page.
	replacedDiskCount int
	report            Report
	progress          Progress
}

func newSalvager(index *metaclient.Client, options Options) *salvager {
	s := &salvager{
		Options: options, index: index, buckets: newBucketCache(index), reachableNodes: map[model.NodeID]*ring.Node{},
		uncertainties: map[model.NodeID]wire.Uncertainty{},
	}
	s.transport, s.blobSearch = index.GetTransport(), fsck.NewBlobSearch(index)
	return s
}

// findRecords scans the disks for the blobs that compared lacks. The caller removes the table.
func (s *salvager) findRecords(ctx context.Context, compared fsck.Index) (*recordTable, error) {
	if err := s.loadCluster(ctx); err != nil {
		return nil, err
	}
	records, err := createRecordTable(s.WorkDirectory)
	if err != nil {
		return nil, err
	}
	s.checkListings(ctx)
	if err := s.scanDisks(ctx, compared, records); err != nil {
		return nil, errors.Join(err, records.remove())
	}
	s.checkListings(ctx)
	return records, nil
}

// Run finds the uploads that the index lacks, and exports them if options.WriteVersion is set.
func Run(ctx context.Context, index *metaclient.Client, options Options) (report *Report, err error) {
	s := newSalvager(index, options)
	records, err := s.findRecords(ctx, index)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, records.remove()) }()
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(options.Concurrency)
	visitErr := records.visitKeys(func(group []record) error {
		workers.Go(func() error { return s.salvageKey(workerCtx, group) })
		return workerCtx.Err()
	})
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	if err := errors.Join(visitErr, ctx.Err()); err != nil {
		return nil, err
	}
	s.excludeUncertainNodes()
	s.report.MayMissUploads = mayHoldEveryCopy(
		len(s.report.UnreachableNodes), s.replacedDiskCount, s.placementMap.GetReplicaCount())
	s.report.searchedNodes = s.reachableNodes
	return &s.report, nil
}

// mayHoldEveryCopy reports whether the unreachable nodes may hold the last copies of a blob. The replaced disks
// may have held the others.
func mayHoldEveryCopy(unreachableCount, replacedCount, replicaCount int) bool {
	return unreachableCount > 0 && unreachableCount+replacedCount >= replicaCount
}

// loadCluster reads the nodes, and the data keys after the nodes have imported theirs.
func (s *salvager) loadCluster(ctx context.Context) (err error) {
	s.placementMap, err = s.index.RefreshMap(ctx)
	if err != nil {
		return err
	}
	for node := range s.placementMap.Nodes() {
		s.reachableNodes[node.ID] = node
	}
	if len(s.reachableNodes) == 0 {
		return errors.New(
			"no data node has registered yet; start all of them, and wait until `photostore status` lists them")
	}
	s.report = Report{Buckets: []string{}, Failures: []string{}, UnreachableNodes: map[string]string{}}
	s.visitNodes(func(node *ring.Node) error {
		// A node that fails this call can still be searched. A missing key is reported for each blob.
		_, _ = callNode(ctx, s, node, wire.MethodSyncDataKeys, &wire.SyncDataKeysRequest{DiskID: node.Disk})
		return nil
	})
	restores, _, err := indexread.RunQuery(ctx, s.index, indexquery.Query{Restores: true})
	if err != nil {
		return err
	}
	s.backupGeneration = restores.Restores.GetLastPoint().Generation
	var state indexquery.State
	s.keys, state, err = indexread.ReadDataKeys(ctx, s.index)
	s.report.Lineage = state.Lineage
	return err
}

// salvageKey handles the records of one bucket and key. It fails only if the index does not answer.
func (s *salvager) salvageKey(ctx context.Context, records []record) error {
	bucket, key := records[0].Bucket, records[0].Key
	if model.IsInternalBucket(bucket) || !slices.ContainsFunc(records, func(r record) bool { return !r.IsIndexed }) {
		return nil
	}
	indexedVersions, err := s.buckets.listVersions(ctx, bucket, key)
	if err != nil {
		return err
	}
	pieces, failures := collectPieces(records, indexedVersions, s.keys)
	pieces, copyFailures := s.resolveCopyRecords(ctx, pieces, indexedVersions)
	failures = append(failures, copyFailures...)
	failures = append(failures, restorePartMD5s(pieces, s.report.Lineage, func(part transfer) io.Reader {
		return &contentReader{ctx: ctx, disks: &s.diskReader, pieces: part}
	})...)
	for _, failure := range failures {
		s.recordFailure(bucket, key, failure)
	}
	// exportedIDs holds the uploads under each destination key that has been read.
	exportedIDs := map[[2]string]map[string]bool{}
	for _, found := range listLostUploads(pieces, s.report.Lineage) {
		if found.wasRewritten(indexedVersions, s.backupGeneration) ||
			found.wasRecovered(indexedVersions, s.backupGeneration) {
			continue
		}
		destinationBucket, destinationKey := found.formatDestination(bucket, key)
		destination := [2]string{destinationBucket, destinationKey}
		if exportedIDs[destination] == nil {
			versions, err := s.buckets.listVersions(ctx, destinationBucket, destinationKey)
			if err != nil {
				return err
			}
			exportedIDs[destination] = collectUploadIDs(versions)
		}
		isWritten := false
		copies := append([]*upload{found}, found.duplicates...)
		if !slices.ContainsFunc(copies, func(u *upload) bool { return exportedIDs[destination][u.id] }) {
			err := s.writeAnyUpload(ctx, copies, bucket, destinationBucket, destinationKey)
			if isWritten = err == nil && s.WriteVersion != nil; !isWritten {
				s.recordFailure(bucket, key, err)
			}
		}
		s.recordUpload(found, destinationBucket, isWritten)
	}
	return nil
}

// writeAnyUpload exports the first of copies that can be read.
func (s *salvager) writeAnyUpload(ctx context.Context, copies []*upload, sourceName, bucketName, key string) error {
	if s.WriteVersion == nil {
		return nil
	}
	bucket, err := s.buckets.ensureOwnBucket(ctx, bucketName, sourceName)
	if err != nil {
		return err
	}
	for _, found := range copies {
		content := &contentReader{ctx: ctx, disks: &s.diskReader, pieces: found.pieces}
		err = s.WriteVersion(ctx, bucket, found.buildVersion(key), content)
		if err == nil || model.CodeOf(err) == model.CodeOutcomeUnknown {
			break
		}
	}
	return err
}

// recordFailure counts an unsalvaged upload. cause is nil if no attempt was made.
func (s *salvager) recordFailure(bucket, key string, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.UnsalvagedCount++
	if cause != nil && len(s.report.Failures) < maxListedFailures {
		s.report.Failures = append(s.report.Failures, fmt.Sprintf("%q: %v", bucket+"/"+key, cause))
	}
}

func (s *salvager) recordUpload(found *upload, bucket string, isWritten bool) {
	s.reportProgress(func(progress *Progress) { progress.UploadCount++ })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := &s.report
	report.Bytes += found.getSize()
	if found.position == "" {
		report.ObjectCount++
	} else {
		report.FragmentCount++
	}
	if isWritten {
		report.WrittenCount++
	}
	if position, isListed := slices.BinarySearch(report.Buckets, bucket); !isListed {
		report.Buckets = slices.Insert(report.Buckets, position, bucket)
	}
}

func (s *salvager) reportProgress(update func(*Progress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.progress)
	if s.OnProgress != nil {
		s.OnProgress(s.progress)
	}
}
