package datanode

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/data/flashcache"
)

// FlashConfig configures the cache on flash. The zero value means no cache.
type FlashConfig struct {
	Directory string
	SizeBytes int64
	// WriteLimit is the most bytes to write in a day. It defaults to flashcache.DefaultWriteLimit.
	WriteLimit int64
}

func (c FlashConfig) validate() error {
	switch {
	case (c.Directory == "") != (c.SizeBytes == 0):
		return fmt.Errorf("a flash cache needs both --flash-dir (%q) and --flash-size (%d)", c.Directory, c.SizeBytes)
	case c.SizeBytes != 0 && c.SizeBytes < flashcache.MinSizeBytes:
		return fmt.Errorf("--flash-size is %d bytes, and must be at least %s",
			c.SizeBytes, humanize.IBytes(flashcache.MinSizeBytes))
	case c.WriteLimit != 0 && c.WriteLimit < flashcache.MinWriteLimit:
		return fmt.Errorf("--flash-write-limit is %d bytes, and must be at least %s",
			c.WriteLimit, humanize.IBytes(flashcache.MinWriteLimit))
	}
	return nil
}

// startFlash sets n.flash if a cache is configured.
func (n *node) startFlash(config *Config) (stop func()) {
	n.formerFlash = newFormerFlash(config)
	if config.Flash.Directory == "" {
		return func() {}
	}
	if _, err := n.formerFlash.recordCurrentDirectory(); err != nil {
		n.formerFlash.recordingErr = fmt.Errorf("cannot record --flash-dir in the data directory; "+
			"remove the cause, and restart the node: %w", err)
		n.logger.Error("running without the flash cache", "error", n.formerFlash.recordingErr)
		return func() {}
	}
	n.flash = flashcache.Start(flashcache.Config{
		Directory: config.Flash.Directory, SizeBytes: config.Flash.SizeBytes, MemoryBytes: n.memory.flashBytes,
		WriteLimit: cmp.Or(config.Flash.WriteLimit, flashcache.DefaultWriteLimit),
		Disk:       n.store.GetIdentity().DiskID, StatBlob: n.store.Stat, Logger: n.logger,
		EstimateReadTime: func(byteCount int) time.Duration { return n.queue.EstimateReadTime(int64(byteCount)) },
	})
	n.queue.DisableCommitDelay()
	n.flash.RegisterMetrics(config.Metrics)
	return n.flash.Close
}

// tryReadFromFlash reports whether the cache has taken a checked read. It does not block.
func (n *node) tryReadFromFlash(read readRequest) bool {
	n.handlers.Add(1)
	isStarted := n.flash.TryRead(flashcache.Read{
		Ref: read.stored.GetRef(), Offset: read.Offset, Length: read.Length,
		OnDone: func(data *buffer.Buffer) {
			defer n.handlers.Done()
			if data == nil {
				n.readFromDisk(read)
				return
			}
			defer data.Release()
			n.recordRead(read, data.Len(), nil)
			read.responder.Respond(nil, &rpc.Payload{Buffer: data, BypassesTLS: read.isSealed}, nil)
		},
	})
	if !isStarted {
		n.handlers.Done()
	}
	return isStarted
}

// offerReadToFlash passes on the result of a read from the disk, if that is a whole blob.
func (n *node) offerReadToFlash(read readRequest, data *buffer.Buffer) {
	if n.flash != nil && !read.IsRedirected && read.Length == read.stored.GetRef().Size {
		n.flash.OfferOldBlob(read.stored.GetRef(), data)
	}
}

func (n *node) describeFlash() *statusapi.Flash {
	if err := n.formerFlash.recordingErr; err != nil {
		return &statusapi.Flash{Error: err.Error()}
	}
	if n.flash == nil {
		return nil
	}
	statistics := n.flash.GetStatistics()
	described := &statusapi.Flash{
		SizeBytes: statistics.SizeBytes, UsedBytes: statistics.UsedBytes, BlobCount: statistics.BlobCount,
		HitRate: statistics.RecentHitRate,
	}
	if statistics.Failure != nil {
		described.Error = statistics.Failure.Error()
	}
	return described
}
