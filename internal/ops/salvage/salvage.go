// Package salvage rebuilds from the data disks the uploads that a restored index lacks.
//
// The disks cannot tell an acknowledged upload from one that failed, or that was replaced or deleted
// later. Run therefore never writes to the original bucket. It copies each upload into a private,
// versioned bucket beside it, through the ordinary write path, and it deletes nothing:
//
//  1. It lists the blobs on every disk, and keeps those that no version names (scan.go).
//  2. It sorts their records by bucket and key (record_table.go).
//  3. For each key it drops the duplicates that hedged writes left of indexed blobs, and joins the
//     others into uploads by their descriptors (assemble.go).
//  4. It writes the uploads that have no receipt, oldest first (destination.go, receipts.go). What is not
//     provably whole goes to a bucket of fragments, until a later run finds the rest (fragments.go).
//
// For example, photos/a.jpg was uploaded twice after the backup, and the first part of photos/b.mp4
// once. salvaged-photos/a.jpg gets two versions, and fragments-photos one object under b.mp4/.
// A second run writes nothing, even if an operator has deleted those versions.
//
// Two further steps finish a restore. CopyBack moves into the original buckets the uploads for which
// that is safe, and DropLostObjects removes the versions whose bytes were collected after the backup.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/indexread"
)

// maxListedFailures bounds Report.Failures.
const maxListedFailures = 100

// Writer stores bytes through the ordinary write path.
type Writer interface {
	WriteVersion(ctx context.Context, version Version) error
	// ReplaceBlobs stores content, which is the body of version, and gives the version the new blobs.
	// Their descriptors record origin.
	ReplaceBlobs(
		ctx context.Context, bucket *model.Bucket, version *model.Object, content io.Reader, origin UploadOrigin,
	) error
}

// Options configure a run.
type Options struct {
	// Writer is nil if the run only counts.
	Writer Writer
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

// errFormatLacksDataKeys ends a run whose sealed uploads would all look unreadable, and be offered for discarding.
var errFormatLacksDataKeys = errors.New(
	"the disks hold encrypted uploads, but the restored index has format 1 and cannot take " +
		"their data keys yet; the leader raises the format 10 s after the last node that is down has " +
		"started, retired or become dead")

type salvager struct {
	Options
	index                   *metaclient.Client
	buckets                 *bucketCache
	records                 *recordTable
	placementMap            *ring.Map
	history                 *indexquery.RestoreHistory
	trustedPoints           []indexquery.RestorePoint
	interruptedRestoreCount int
	// isFinished means that the run is for disks that have missed the end of the restore.
	isFinished  bool
	gracePeriod time.Duration
	keys        map[model.DataKeyID]*model.DataKey

	mutex          sync.Mutex
	reachableNodes map[model.NodeID]*ring.Node
	// replacedDiskCount counts the replaced nodes that were not searched.
	replacedDiskCount int
	// unsearchedCount counts the nodes that were not searched, and that may have stored blobs since the backup.
	unsearchedCount int
	// unknownDiskCount is the result of countUnknownDisks.
	unknownDiskCount int
	report           Report
	progress         Progress
}

// Run finds the uploads that the index lacks, and salvages them if options.Writer is set.
func Run(ctx context.Context, index *metaclient.Client, options Options) (report *Report, err error) {
	s := &salvager{
		Options: options, index: index, buckets: newBucketCache(index), reachableNodes: map[model.NodeID]*ring.Node{},
	}
	if err := s.loadCluster(ctx); err != nil {
		return nil, err
	}
	records, err := createRecordTable(options.WorkDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, records.remove()) }()
	s.records = records
	if err := s.scanDisks(ctx, index, records); err != nil {
		return nil, err
	}
	s.unknownDiskCount = countUnknownDisks(s.readFormerNumberings(ctx), s.placementMap.GetMaxNodeID())
	if err := s.markDeletedBlobs(ctx, index, records); err != nil {
		return nil, err
	}
	if err := s.markDroppedBlobs(ctx, records); err != nil {
		return nil, err
	}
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
	if isRefused := s.importDataKeys(ctx); isRefused {
		return errFormatLacksDataKeys
	}
	history, settings, state, err := indexread.ReadRestores(ctx, s.index)
	if err != nil {
		return err
	}
	s.history = history
	s.isFinished = !settings.NeedsSalvage(state.Lineage)
	s.interruptedRestoreCount = settings.InterruptedRestoreCount
	s.gracePeriod = settings.GCGrace
	s.trustedPoints = selectTrustedPoints(s.history.Points, settings, state.Lineage)
	s.keys, s.report.Lineage, err = readDataKeys(ctx, s.index)
	return err
}

// importDataKeys makes the nodes add their data keys to the index, whose format may refuse them.
func (s *salvager) importDataKeys(ctx context.Context) (isRefused bool) {
	var isImportRefused atomic.Bool
	s.visitNodes(func(node *ring.Node) error {
		// A node that fails this call can still be searched. A missing key is reported for each blob.
		_, err := callNode(ctx, s, node, wire.MethodSyncDataKeys, &wire.SyncDataKeysRequest{DiskID: node.Disk})
		if model.CodeOf(err) == model.CodeInvalidRequest {
			isImportRefused.Store(true)
		}
		return nil
	})
	return isImportRefused.Load()
}

func readDataKeys(
	ctx context.Context, index indexread.Index,
) (map[model.DataKeyID]*model.DataKey, model.Lineage, error) {
	result, state, err := indexread.RunQuery(ctx, index, indexquery.Query{DataKeys: true})
	keys := map[model.DataKeyID]*model.DataKey{}
	for _, key := range result.DataKeys {
		keys[key.ID] = &key
	}
	return keys, state.Lineage, err
}

// salvageKey handles the records of one bucket and key. It fails only if the index does not answer.
func (s *salvager) salvageKey(ctx context.Context, records []record) error {
	bucket, key := records[0].Bucket, records[0].Key
	if !slices.ContainsFunc(records, func(r record) bool { return !r.IsIndexed }) {
		return nil
	}
	indexedVersions, err := s.buckets.listVersions(ctx, bucket, key)
	if err != nil {
		return err
	}
	pieces, failures := collectPieces(records, indexedVersions, s.keys, s.trustedPoints)
	for _, failure := range failures {
		s.recordFailure(bucket, key, failure)
	}
	repeatedPieces, err := s.listRepeatedPieces(records, pieces, indexedVersions)
	if err != nil {
		return err
	}
	pieces = append(pieces, repeatedPieces...)
	fragments, err := s.readFragments(ctx, bucket, key, pieces)
	if err != nil {
		return err
	}
	unmatchedVersions, cache := indexedVersions, versionCache{}
	pieces = s.addFragments(pieces, fragments)
	hasEqualContent := func(first, second *upload) bool { return s.hasEqualContent(ctx, first, second) }
	uploads := assembleUploads(pieces, s.report.Lineage, hasEqualContent)
	uploads = removeReencryptedUnsealed(uploads, indexedVersions, hasEqualContent)
	markFailedFragments(uploads, pieces)
	for _, found := range uploads {
		// Uploads with equal content match the same version, although each has become a separate one.
		versions, err := s.findResealedVersions(ctx, found, unmatchedVersions)
		if len(versions) == 0 {
			versions, err = s.findResealedVersions(ctx, found, indexedVersions)
		}
		if err != nil {
			s.recordFailure(bucket, key, err)
			s.recordUpload(found, bucket, false)
			continue
		}
		if len(versions) > 0 {
			unmatchedVersions = excludeVersions(unmatchedVersions, versions)
			for _, version := range versions {
				s.repeatReencryption(ctx, found, bucket, version)
			}
			continue
		}
		isDone, err := s.salvageUpload(ctx, found, bucket, key, cache)
		if first := found.pieces[0]; isDone && found.position == "" && first.hasSiblings() {
			err = s.removeFragments(ctx, fragments, formatOrigin(first.descriptor))
		}
		if err != nil {
			return err
		}
	}
	return s.repairVersions(ctx, bucket, key, pieces, uploads)
}

// salvageUpload reports whether this run or an earlier one has salvaged found.
func (s *salvager) salvageUpload(
	ctx context.Context, found *upload, bucket, key string, cache versionCache,
) (isDone bool, err error) {
	destinationBucket, destinationKey := found.formatDestination(bucket, key)
	name := ObjectName{Bucket: bucket, Key: key}
	if err := s.markUploadOfDroppedCopy(ctx, found, name); err != nil {
		return false, err
	}
	receipts := s.listReceiptKeys(found, bucket, key)
	checkedReceipts, writtenReceipts := receipts[:1], slices.Concat(receipts, s.listSealReceiptKeys(found, name))
	if found.position != "" {
		checkedReceipts, writtenReceipts = receipts, receipts[:1]
	}
	salvagedVersions, err := cache.listVersions(ctx, s.buckets, destinationBucket, destinationKey)
	if err != nil {
		return false, err
	}
	if version := found.findRestoredCopy(salvagedVersions, s.history.GetLastPoint()); version != nil {
		s.repeatReencryption(ctx, found, destinationBucket, version)
		return false, nil
	}
	wasSalvaged, isWritten := slices.ContainsFunc(salvagedVersions, found.isSalvagedAs), false
	if !wasSalvaged {
		isDone, err = hasReceipt(ctx, s.buckets, checkedReceipts...)
		if !isDone && err == nil {
			isDone, err = s.isSalvagedUnderAnotherSeal(ctx, found, name, salvagedVersions)
		}
		if isDone && s.Writer != nil && len(found.reencryptions) > 0 {
			err = writeReceipts(ctx, s.buckets, writtenReceipts)
		}
		if isDone || err != nil {
			return err == nil, err
		}
		if s.Writer != nil {
			err = s.writeUpload(ctx, found, bucket, key, salvagedVersions)
		}
		isWritten = s.Writer != nil && err == nil
	} else {
		err = s.recountCopies(ctx, found, name, salvagedVersions)
	}
	if code := model.CodeOf(err); code == model.CodePreconditionFailed || code == model.CodeNoSuchKey {
		clear(cache) // Another run has changed the key since it was read.
		return s.salvageUpload(ctx, found, bucket, key, cache)
	}
	if err != nil || (!wasSalvaged && !isWritten) {
		s.recordFailure(bucket, key, err)
	}
	s.recordUpload(found, destinationBucket, isWritten)
	if s.Writer == nil || (!wasSalvaged && !isWritten) {
		return false, nil
	}
	err = writeReceipts(ctx, s.buckets, writtenReceipts)
	return err == nil, err
}

// collectPieces opens the descriptors of one key's records, merges the records that have the same
// content, and drops those whose content a version in the index has. A failure describes a blob that
// the index lacks and that cannot be identified.
func collectPieces(
	records []record, indexed []*model.Object, keys map[model.DataKeyID]*model.DataKey,
	points []indexquery.RestorePoint,
) (pieces []*piece, failures []error) {
	// content identifies a sealed blob by its salt, and another by its size and CRC.
	type content struct {
		seal      model.Seal
		size, crc uint32
	}
	piecesByContent, isLinked := map[content]*piece{}, map[content]bool{}
	for versionIndex, version := range indexed {
		for index, blob := range version.Blobs {
			// An unsealed blob that equals an older version may be a later upload of the same content.
			if blobSeal := version.Seals.GetSeal(index); versionIndex == 0 || !blobSeal.IsZero() {
				isLinked[content{blobSeal, blob.Size, blob.CRC}] = true
			}
		}
	}
	for _, stored := range records {
		opened, err := openRecord(stored, keys)
		if err != nil {
			if !stored.IsIndexed {
				failures = append(failures, fmt.Errorf("blob %s: %w", stored.Ref.ID, err))
			}
			continue
		}
		if opened.descriptor != nil && !stored.isDropped &&
			hasSeenGeneration(points, opened.descriptor.Lineage, stored.Ref.ID.GetGeneration()) {
			stored.IsIndexed, opened.records[0].IsIndexed = true, true
		}
		identity := content{opened.seal, stored.Ref.Size, stored.Ref.CRC}
		if known := piecesByContent[identity]; known != nil {
			known.records = append(known.records, stored)
		} else if !isLinked[identity] {
			piecesByContent[identity], pieces = opened, append(pieces, opened)
		}
	}
	return pieces, failures
}

func openRecord(stored record, keys map[model.DataKeyID]*model.DataKey) (opened *piece, err error) {
	opened = &piece{records: []record{stored}}
	if stored.Bucket == "" {
		return nil, errors.New("no copy has a readable bucket and key")
	}
	if len(stored.Descriptor) == 0 {
		return opened, nil
	}
	opened.seal, err = seal.ParseSeal(stored.Descriptor)
	if err != nil {
		return nil, err
	}
	key := keys[opened.seal.Key]
	if key == nil {
		return nil, fmt.Errorf("data key %s is not in the index; `photostore data-key sync` shows which disks hold it",
			opened.seal.Key)
	}
	cipher := seal.NewCipher(key, opened.seal, int(opened.getSize()))
	opened.descriptor, err = cipher.OpenDescriptor(stored.Descriptor, stored.Bucket, stored.Key)
	return opened, err
}

func (s *salvager) writeUpload(
	ctx context.Context, found *upload, bucketName, key string, salvagedVersions []*model.Object,
) error {
	destinationName, destinationKey := found.formatDestination(bucketName, key)
	destination, err := s.buckets.ensureOwnBucket(ctx, buildSalvageBucket(destinationName))
	if err != nil {
		return err
	}
	if found.position != "" {
		bucketName = destinationName // A fragment never returns to the original bucket.
	} else if !found.isSuperseded {
		if found.isSuperseded, err = s.mayUndoChange(ctx, found, bucketName, key); err != nil {
			return err
		}
	}
	if s.lacksCopies(found) {
		found.insufficientCopies = s.listCopyNames(found)
	}
	version := found.buildVersion(destination.ID, bucketName, destinationKey)
	if found.position != "" && found.failure == "" {
		names := strings.Join(s.listCopyNames(found), " ")
		version.Attributes.Headers = setHeader(version.Attributes.Headers, copiesHeader, names)
	}
	if found.isDropped() {
		markDroppedVersion(&version.Attributes, found.formatDropID(s.report.Lineage))
	}
	version.Condition.IfAbsent = len(salvagedVersions) == 0 || salvagedVersions[0].IsDeleteMarker
	if !version.Condition.IfAbsent {
		version.Condition.IfVersion = salvagedVersions[0].Version
	}
	return s.writeVersion(ctx, version, found)
}

// writeVersion stores version with the content and the parts of found.
func (s *salvager) writeVersion(ctx context.Context, version Version, found *upload) error {
	version.Content = &contentReader{ctx: ctx, salvager: s, pieces: found.pieces}
	version.Multipart = found.buildMultipartManifest()
	version.OpenPart = func(number int) io.Reader {
		return &contentReader{ctx: ctx, salvager: s, pieces: found.selectPartPieces(number)}
	}
	return s.Writer.WriteVersion(ctx, version)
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
