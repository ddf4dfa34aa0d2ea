// Package inventory writes the reports of S3 Inventory: the versions of a bucket as CSV or Parquet files, and the
// manifests that name those files.
//
// It reads a private copy of the index. A report therefore shows the bucket as of one log entry however long it takes,
// and the metadata nodes answer no query for it.
package inventory

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

const (
	// A file ends at either limit. With maxFilesInProgress, they bound the memory.
	maxRowsPerFile     = 250_000
	maxKeyBytesPerFile = 16 << 20
	maxFilesInProgress = 4

	// A report can take hours, so it outlasts an outage of some minutes.
	maxWriteAttempts = 16
	minRetryDelay    = 100 * time.Millisecond
	maxRetryDelay    = 30 * time.Second

	manifestVersion = "2016-11-30"
)

// Snapshot is one state of the index.
type Snapshot struct {
	LogIndex model.LogIndex
	// Time is the cluster time of that entry.
	Time  time.Time
	IDKey model.IDKey
	// ScanVersions passes the current objects, or all versions and delete markers, to visit until that fails. Their
	// order is that of a listing.
	ScanVersions func(
		bucket model.BucketID, prefix string, includesAllVersions bool, visit func(*model.Object) error,
	) error
}

// WriteFunc stores one file of a report in the destination bucket. It is called concurrently.
type WriteFunc func(ctx context.Context, key string, headers []model.Pair, content []byte) error

// Report describes a complete report.
type Report struct {
	Bucket string `json:"bucket"`
	ID     string `json:"id"`
	// Manifest is the URL of manifest.json, with the scheme s3.
	Manifest  string         `json:"manifest"`
	LogIndex  model.LogIndex `json:"log_index"`
	Time      time.Time      `json:"time"`
	RowCount  int64          `json:"rows"`
	FileCount int            `json:"files"`
	Bytes     int64          `json:"bytes"`
}

type fileFormat struct {
	extension      string
	describeSchema func([]column) string
	writeFile      func(io.Writer, []column, []entry) error
}

type manifest struct {
	SourceBucket      string          `json:"sourceBucket"`
	DestinationBucket string          `json:"destinationBucket"`
	Version           string          `json:"version"`
	CreationTimestamp string          `json:"creationTimestamp"`
	FileFormat        string          `json:"fileFormat"`
	FileSchema        string          `json:"fileSchema"`
	Files             []*manifestFile `json:"files"`
}

type manifestFile struct {
	Key      string `json:"key"`
	Size     int    `json:"size"`
	Checksum string `json:"MD5checksum"`
}

type reporter struct {
	snapshot    Snapshot
	bucket      *model.Bucket
	inventory   *model.Inventory
	writeObject WriteFunc
	format      fileFormat
	rowsPerFile int
}

// WriteReport writes manifest.checksum last, so a reader that waits for that file never sees part of a report.
func WriteReport(
	ctx context.Context, snapshot Snapshot, bucket *model.Bucket, inventory *model.Inventory, writeObject WriteFunc,
) (*Report, error) {
	return newReporter(snapshot, bucket, inventory, writeObject).writeReport(ctx)
}

func newReporter(snapshot Snapshot, bucket *model.Bucket, inventory *model.Inventory, writeObject WriteFunc) *reporter {
	format := csvFormat
	if inventory.Destination.IsParquet {
		format = parquetFormat
	}
	return &reporter{snapshot, bucket, inventory, writeObject, format, maxRowsPerFile}
}

func (r *reporter) writeReport(ctx context.Context) (*Report, error) {
	files, rowCount, err := r.writeDataFiles(ctx)
	if err != nil {
		return nil, err
	}
	report := &Report{
		Bucket: r.bucket.Name, ID: r.inventory.ID, LogIndex: r.snapshot.LogIndex, Time: r.snapshot.Time.UTC(),
		RowCount: rowCount, FileCount: len(files),
	}
	for _, file := range files {
		report.Bytes += int64(file.Size)
	}
	report.Manifest, err = r.writeManifests(ctx, files)
	return report, err
}

func (r *reporter) listColumns() []column {
	return listColumns(r.bucket.Name, r.inventory, model.NewIDCodec(r.snapshot.IDKey))
}

func (r *reporter) writeDataFiles(ctx context.Context) (files []*manifestFile, rowCount int64, err error) {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(maxFilesInProgress)
	files = []*manifestFile{}
	var entries []entry
	previousKey, keyBytes := "", 0
	startFile := func() {
		name := "data/" + strings.ToLower(rand.Text()) + r.format.extension
		file, rows := &manifestFile{Key: r.inventory.GetKeyPrefix(r.bucket.Name) + name}, entries
		writers.Go(func() error { return r.writeDataFile(ctx, file, rows) })
		files, rowCount = append(files, file), rowCount+int64(len(rows))
		entries, keyBytes = make([]entry, 0, len(rows)), 0
	}
	err = r.snapshot.ScanVersions(r.bucket.ID, *cmp.Or(r.inventory.Prefix, new("")), r.inventory.IncludesAllVersions,
		func(object *model.Object) error {
			entries = append(entries, newEntry(object, object.Key != previousKey))
			previousKey, keyBytes = object.Key, keyBytes+len(object.Key)
			if len(entries) >= r.rowsPerFile || keyBytes >= maxKeyBytesPerFile {
				startFile()
			}
			return ctx.Err()
		})
	if err == nil && len(entries) > 0 {
		startFile()
	}
	return files, rowCount, cmp.Or(writers.Wait(), err)
}

// writeDataFile completes file.
func (r *reporter) writeDataFile(ctx context.Context, file *manifestFile, entries []entry) error {
	var content bytes.Buffer
	if err := r.format.writeFile(&content, r.listColumns(), entries); err != nil {
		return fmt.Errorf("encode %s: %w", file.Key, err)
	}
	file.Size, file.Checksum = content.Len(), fmt.Sprintf("%x", md5.Sum(content.Bytes()))
	return r.writeFile(ctx, file.Key, "application/octet-stream", content.Bytes())
}

func (r *reporter) writeFile(ctx context.Context, key, contentType string, content []byte) error {
	headers := []model.Pair{
		{Name: "content-type", Value: contentType},
		{Name: "x-amz-meta-log-index", Value: strconv.FormatUint(uint64(r.snapshot.LogIndex), 10)},
	}
	var backoff wait.Backoff
	for attempt := 1; ; attempt++ {
		err := r.writeObject(ctx, key, headers, content)
		if err == nil {
			return nil
		}
		if !model.IsTransient(err) || attempt == maxWriteAttempts ||
			wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxRetryDelay)) != nil {
			return fmt.Errorf("write %s: %w", r.formatURL(key), err)
		}
	}
}

func (r *reporter) formatURL(key string) string {
	return "s3://" + r.inventory.Destination.BucketName + "/" + key
}

// writeManifests returns the URL of manifest.json.
func (r *reporter) writeManifests(ctx context.Context, files []*manifestFile) (string, error) {
	destination, takenAt := &r.inventory.Destination, r.snapshot.Time.UTC()
	document, err := json.MarshalIndent(manifest{
		SourceBucket: r.bucket.Name, DestinationBucket: "arn:aws:s3:::" + destination.BucketName,
		Version: manifestVersion, CreationTimestamp: strconv.FormatInt(takenAt.UnixMilli(), 10),
		FileFormat: destination.GetFormatName(), FileSchema: r.format.describeSchema(r.listColumns()), Files: files,
	}, "", "  ")
	if err != nil {
		return "", err
	}
	var links []byte
	for _, file := range files {
		links = fmt.Appendln(links, r.formatURL(file.Key))
	}
	prefix := r.inventory.GetKeyPrefix(r.bucket.Name)
	directory := prefix + takenAt.Format("2006-01-02T15-04Z/")
	for _, file := range []struct {
		key, contentType string
		content          []byte
	}{
		{prefix + "hive/dt=" + takenAt.Format("2006-01-02-15-04") + "/symlink.txt", "text/plain", links},
		{directory + "manifest.json", "application/json", document},
		{directory + "manifest.checksum", "text/plain", fmt.Appendf(nil, "%x\n", md5.Sum(document))},
	} {
		if err := r.writeFile(ctx, file.key, file.contentType, file.content); err != nil {
			return "", err
		}
	}
	return r.formatURL(directory + "manifest.json"), nil
}
