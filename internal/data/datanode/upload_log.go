package datanode

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/nodedir"
	"photostore/internal/base/telemetry"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/logdir"
	"photostore/internal/data/uploadlog"
)

// openUploadLog gives the store the part of the log directory that the recovery log leaves.
func (n *node) openUploadLog(config *Config) {
	for _, directory := range n.logDirectory.LostPaths {
		n.store.RecordUnreadLog(fmt.Errorf("%w: %s", blobstore.ErrReplacedLog, directory))
		if directory == config.Log.Directory {
			continue
		}
		n.lostLogDirectories = append(n.lostLogDirectories, directory)
		if err := n.drainFormerUploadLog(config, directory); err != nil {
			n.logger.Warn("a former log directory may still hold uploads", "error", err)
			n.store.RecordUnreadLog(err)
			n.formerLogErr = err
		}
	}
	if config.Log.Directory == "" {
		return
	}
	// Only the writes that bypass the log wait for a commit, and few others would join it.
	n.queue.DisableCommitDelay()
	n.store.OpenUploadLog(uploadlog.Options{
		FS: n.logFS, Directory: config.Log.Directory, MarkerName: logdir.OwnerFileName,
		SizeBytes: config.Log.getSizeBytes() - config.Log.getTailBytes(),
		CountBorrowedBytes: func() int64 {
			file := n.tail.file.Load()
			if !file.isInLogDirectory {
				return 0 // The former file may still be on the SSD.
			}
			return config.Log.computeSpareTailBytes(file.GetStatus().SizeBytes)
		},
	}, func(id model.BlobID) {
		if reconciler := n.uploadLossHandler.Load(); reconciler != nil {
			reconciler.ReportCorruption(id)
		}
	})
	registerUploadLogMetrics(config.Metrics, n.store)
}

// computeSpareTailBytes returns the part of the tail file's share that the uploads may use, while the file has
// fileBytes. They leave it room to grow by a quarter, and free further space within seconds.
func (c LogConfig) computeSpareTailBytes(fileBytes int64) int64 {
	const growthDivisor, minGrowthBytes = 4, 1 << 20
	return max(0, c.getTailBytes()-fileBytes-max(fileBytes/growthDivisor, minGrowthBytes))
}

// drainFormerUploadLog empties the log in a directory that the node no longer uses.
func (n *node) drainFormerUploadLog(config *Config, directory string) error {
	hasFiles, err := uploadlog.HasFiles(config.FS, directory, n.store.GetIdentity().DiskID)
	if hasFiles {
		err = n.store.DrainUploadLog(uploadlog.Options{FS: config.FS, Directory: directory})
	}
	if err != nil {
		return fmt.Errorf("empty the former log directory %s; unmount it to give up its files: %w", directory, err)
	}
	return nil
}

// waitUntilUploadLogsAreErased removes nothing from a lost directory, which may hold a blob's last copy.
func (n *node) waitUntilUploadLogsAreErased(ctx context.Context) error {
	if err := n.logDirectory.CheckNoForeignFiles(); err != nil {
		return err
	}
	for _, directory := range n.lostLogDirectories {
		hasFiles, err := uploadlog.HasFiles(vfs.Default, directory, n.registration.Disk)
		if err = cmp.Or(err, nodedir.CheckMounted(directory)); err != nil {
			return fmt.Errorf("the former log directory %s cannot be checked: %w", directory, err)
		} else if hasFiles {
			return fmt.Errorf("the former log directory %s holds uploads; restart the node to move them", directory)
		}
	}
	return n.store.WaitUntilUploadLogIsErased(ctx)
}

func (n *node) readFromUploadLog(read readRequest) {
	data, err := read.stored.ReadFromUploadLog()
	defer data.Release()
	n.recordRead(read, data.Len(), err)
	read.responder.Respond(nil, &rpc.Payload{Buffer: data, BypassesTLS: read.isSealed && err == nil}, err)
}

// addUploadLog does not wait for the SSD. A failed one must not keep a retired node running.
func (n *node) addUploadLog(report *wire.NodeReport) {
	status := n.store.GetUploadLogStatus()
	if status == nil {
		if cause := n.logDirectory.Deviation; cause != nil {
			report.UploadLog = &statusapi.UploadLog{Error: cause.Error()}
		}
		return
	}
	report.UploadLog = &statusapi.UploadLog{
		SizeBytes: status.SizeBytes, BacklogBlobs: status.BacklogBlobs, BacklogBytes: status.BacklogBytes,
	}
	if status.Failure != nil {
		report.UploadLog.Error = status.Failure.Error()
	} else if status.UsedBytes > 0 && report.DiskError == "" {
		report.NeedsErasure = true
	}
}

func registerUploadLogMetrics(registerer prometheus.Registerer, store *blobstore.Store) {
	type status = blobstore.UploadLogStatus
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(*status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return getValue(store.GetUploadLogStatus()) })
	}
	addCounter := func(name, help string, getValue func(*status) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(store.GetUploadLogStatus())) })
	}
	addGauge("photostore_upload_log_size_bytes", "Space for the upload log in --log-dir.",
		func(s *status) float64 { return float64(s.SizeBytes) })
	addGauge("photostore_upload_log_used_bytes", "Size of the upload log's files.",
		func(s *status) float64 { return float64(s.UsedBytes) })
	addGauge("photostore_upload_log_backlog_bytes", "Size of the blobs that the hard disk does not have yet.",
		func(s *status) float64 { return float64(s.BacklogBytes) })
	addGauge("photostore_upload_log_backlog_seconds", "Age of the oldest blob on its way to the hard disk.",
		func(s *status) float64 { return s.BacklogAge.Seconds() })
	addGauge("photostore_upload_log_failed", "1 while the upload log is out of service.",
		func(s *status) float64 { return telemetry.EncodeFlag(s.Failure != nil) })
	addCounter("photostore_upload_log_writes_total", "Blobs that were acknowledged from the upload log.",
		func(s *status) int64 { return s.LoggedCount })
	addCounter("photostore_upload_log_bypasses_total",
		"Blobs that went to the hard disk because the upload log was full, late or failed.",
		func(s *status) int64 { return s.BypassedCount })
}
