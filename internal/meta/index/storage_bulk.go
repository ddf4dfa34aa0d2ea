package index

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// rowsPerBulkFile gives files of about the size that compactions write into the last level.
const rowsPerBulkFile = 200_000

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
				if first.isPacking.Load() {
					return key, appendStoredVersion(nil, key, row.Encode())
				}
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
		if err := member.ingestBulkFiles(paths, source, digests); err != nil {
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
	options := x.buildWritingOptions()
	options.EnsureDefaults()
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, x.database.TableFormat())
	if !x.isPacking.Load() {
		// The tables are then those that release 0.5.0 writes, for a comparison with it.
		const formerBlockBytes = 4 << 10
		writerOptions.BlockSize, writerOptions.Compression = formerBlockBytes, block.MinLZCompression
		writerOptions.IndexBlockSize, writerOptions.FilterPolicy = formerBlockBytes, nil
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	for position := start; position < end && err == nil; position++ {
		err = writer.Set(encodeRow(position))
	}
	return errors.Join(err, writer.Close())
}

func (x *Index) ingestBulkFiles(paths []string, source BulkSource, digests []model.Digest) error {
	// Ingest consumes its files, so it gets links.
	links := make([]string, len(paths))
	var indexBytes int64
	for i, path := range paths {
		info, err := x.config.FS.Stat(path)
		if err != nil {
			return err
		}
		indexBytes += info.Size()
		links[i] = path + ".link"
		if err := x.config.FS.Link(path, links[i]); err != nil {
			return err
		}
	}
	if err := x.ingestIntoLastLevel(links); err != nil {
		return err
	}
	x.tableTracker.recentKeys = []*recentKeys{{lastIndex: x.GetPosition().Index}}
	err := x.runTransaction(x.GetPosition(), func(t *apply.Transaction) {
		t.RecordBulkLoad(source.Bucket, source.Count, source.Generation, digests, indexBytes)
	})
	return errors.Join(err, x.Sync())
}

// ingestIntoLastLevel removes the existing rows for the time of the ingestion. Pebble would otherwise put the files
// above the tables that span them, and compact them during the measurement.
func (x *Index) ingestIntoLastLevel(paths []string) error {
	ctx, lower, upper := context.Background(), []byte{0}, []byte{0xff}
	reader, existingRows := newRowReader(x.database), x.database.NewBatch()
	for key, value := range reader.ScanRange(lower, upper) {
		reader.RecordError(existingRows.Set(key, value, nil))
	}
	return errors.Join(reader.Close(), x.database.DeleteRange(lower, upper, pebble.NoSync),
		x.database.Compact(ctx, lower, upper, false), x.database.Ingest(ctx, paths),
		existingRows.Commit(pebble.NoSync), existingRows.Close())
}
