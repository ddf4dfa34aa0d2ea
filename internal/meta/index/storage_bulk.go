package index

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// rowsPerBulkFile gives files of about the size that compactions write into the last level.
const rowsPerBulkFile = 1 << 18

// BulkSource describes single-blob objects. Its functions are called concurrently.
type BulkSource struct {
	// Bucket is created by the load.
	Bucket string
	Count  int
	// GetObject returns the objects in key order, with versions from 1 to Count.
	GetObject func(position int) model.Object
	// GetBlob returns their blobs by partition and ID. All are older than Generation.
	GetBlob    func(position int) model.BlobRef
	Generation model.Generation
}

// BulkLoad fills the empty indexes of a stopped group with the same objects, outside the log. It
// exists so that a benchmark can start from a large index. Every member needs the same load; those
// of one call share the files by hard links. The caller closes the indexes afterwards.
func BulkLoad(members []*Index, source BulkSource) error {
	first := members[0]
	if loaded := first.state.Load(); !loaded.IsUsageComplete || loaded.LastID != 0 {
		return fmt.Errorf("bulk load into %s: expected an initialized index that never had a bucket",
			first.config.Directory)
	}
	bucket := model.BucketID(source.Count + 1)
	digests := make([]model.Digest, first.GetMap().GetPartitionCount())
	capacity := first.computeFilterCapacity(int64(source.Count))
	filter := first.newKeyFilter(capacity, first.computeFilterWordCount(capacity))
	defer filter.discard()
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	writers.Go(func() error {
		for position := range source.Count {
			blob := source.GetBlob(position)
			digests[blob.ID.Partition(len(digests))].Add(blob.ID, blob.Size)
		}
		return nil
	})
	var paths []string
	for start := 0; start < source.Count; start += rowsPerBulkFile {
		for _, encodeRow := range []func(int) (key, value []byte){
			func(position int) (key, value []byte) {
				row := rows.Version{Object: source.GetObject(position), WrittenIndex: 1}
				key = rows.TableCurrent.EncodeObjectKey(indexcmd.ObjectKey{Bucket: bucket, Key: row.Key})
				filter.addKey(hashKey(key))
				return key, row.Encode()
			},
			func(position int) (key, value []byte) {
				blob := source.GetBlob(position)
				return rows.EncodeBlobKey(blob.ID.Partition(len(digests)), blob.ID), rows.AppendBlobContent(nil, blob)
			},
		} {
			path := first.config.FS.PathJoin(first.config.Directory, fmt.Sprintf("bulk-%d.sst", len(paths)))
			paths = append(paths, path)
			writers.Go(func() error {
				return first.writeBulkFile(path, start, min(start+rowsPerBulkFile, source.Count), encodeRow)
			})
		}
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	for _, member := range members {
		if err := member.ingestBulkFiles(paths, source, digests, filter); err != nil {
			return err
		}
	}
	for _, path := range paths {
		if err := first.config.FS.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) writeBulkFile(path string, start, end int, encodeRow func(int) (key, value []byte)) error {
	file, err := x.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := buildOptions(&x.config, x.cache.Cache)
	options.EnsureDefaults()
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, x.database.TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	for position := start; position < end && err == nil; position++ {
		err = writer.Set(encodeRow(position))
	}
	return errors.Join(err, writer.Close())
}

func (x *Index) ingestBulkFiles(paths []string, source BulkSource, digests []model.Digest, filter *keyFilter) error {
	// Ingest consumes its files, so it gets links.
	links := make([]string, len(paths))
	for i, path := range paths {
		links[i] = path + ".link"
		if err := x.config.FS.Link(path, links[i]); err != nil {
			return err
		}
	}
	if err := x.database.Ingest(context.Background(), links); err != nil {
		return err
	}
	x.tableTracker.recentKeys = []*recentKeys{{lastIndex: x.GetPosition().Index}}
	x.keyFilters.discard()
	x.keyFilters.current = filter
	x.keyFilters.store.limiter.SetLimit(rate.Inf)
	err := x.runTransaction(x.GetPosition(), func(t *apply.Transaction) {
		t.RecordBulkLoad(source.Bucket, source.Count, source.Generation, digests)
	})
	return errors.Join(err, x.Sync())
}
