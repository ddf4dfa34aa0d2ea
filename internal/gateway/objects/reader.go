package objects

import (
	"context"
	"io"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/spool"
)

// Reader streams a range of one version of an object. It returns only verified bytes (invariant
// I7), and reads later blobs ahead. It is not safe for concurrent use.
type Reader struct {
	// ctx belongs to the request, which the reader does not outlive.
	ctx   context.Context
	store *Store
	// bucketName is empty unless FollowRewrites has set it.
	bucketName string
	// memory is empty while the reader continues in ranges of maxUnmeteredSize.
	memory reservation
	// limit and blobSize are those of the first reservation, and outlast its release.
	limit    *Memory
	blobSize int64
	// isCopySource means that memory also covers one blob of the copy's destination.
	isCopySource bool

	object *model.Object
	// manifest is nil unless object has its blobs.
	manifest *sharedManifest
	// readOffset is the offset in object at which current ends, and endOffset that at which the range does.
	readOffset, endOffset int64
	// nextIndex is the first blob for which no fetch has started. The range covers unrequestedSize
	// more bytes, from offset in that blob.
	nextIndex       int
	offset          int64
	unrequestedSize int64
	hasRequested    bool
	// fetches are in the order of the object.
	fetches []chan fetchOutcome
	current dataclient.Extent
	unread  []byte
	err     error
}

type fetchOutcome struct {
	extent dataclient.Extent
	err    error
}

// OpenReader returns a reader for length bytes of object from offset. The first blob of the range
// has been read and verified on return, so an unreadable object of one blob fails here. The caller
// closes the reader.
func (s *Store) OpenReader(ctx context.Context, object *model.Object, offset, length int64) (*Reader, error) {
	return s.OpenReaderInto(ctx, new(Reader), object, offset, length)
}

// OpenReaderInto is OpenReader without an allocation: it returns reader, which must not be open, or nil.
func (s *Store) OpenReaderInto(
	ctx context.Context, reader *Reader, object *model.Object, offset, length int64,
) (*Reader, error) {
	return s.openReader(ctx, reader, object, offset, length, false)
}

// OpenCopySource is OpenReader for the payload of Put or PutPart. It reserves the memory of both sides
// at once: copies that each held one side and waited for the other would deadlock.
func (s *Store) OpenCopySource(ctx context.Context, object *model.Object, offset, length int64) (*Reader, error) {
	return s.openReader(ctx, new(Reader), object, offset, length, true)
}

func (s *Store) openReader(
	ctx context.Context, reader *Reader, object *model.Object, offset, length int64, isCopySource bool,
) (*Reader, error) {
	if offset < 0 || length < 0 || length > object.Size-offset {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"%d bytes from offset %d are outside an object of %d bytes", length, offset, object.Size)
	}
	*reader = Reader{ctx: ctx, store: s, readOffset: offset, endOffset: offset + length, isCopySource: isCopySource}
	if length == 0 {
		return reader, nil
	}
	largestSize, err := reader.locateRange(object)
	if err != nil {
		return nil, err
	}
	reservedSize, transferred, byteCost := largestSize, directionDownload, int64(1)
	if isCopySource {
		reservedSize += min(length, model.MaxContentSize)
		transferred, byteCost = directionUpload, 1+admission.UploadedByteCost
	}
	if err := s.memory.admitTransfer(ctx, length, byteCost); err != nil {
		return nil, err
	}
	reader.memory, err = s.memory.reserveBlob(ctx, transferred, reservedSize, false)
	if err != nil {
		return nil, err
	}
	reader.memory.blobSize = largestSize
	reader.limit, reader.blobSize = reader.memory.memory, largestSize
	if reader.err = reader.shareManifest(ctx); reader.err == nil {
		reader.advanceBlob()
	}
	if reader.err != nil {
		reader.Close()
		return nil, reader.err
	}
	return reader, nil
}

// locateRange finds the rest of the range in the blobs of object, and returns the memory that the largest one needs.
func (r *Reader) locateRange(object *model.Object) (largestSize int64, _ error) {
	r.object, r.unrequestedSize = object, r.endOffset-r.readOffset
	var startOffset int64
	for index, blob := range object.Blobs {
		endOffset := startOffset + int64(object.Seals.GetSeal(index).GetContentSize(blob))
		if startOffset <= r.readOffset && r.readOffset < endOffset {
			r.nextIndex, r.offset = index, r.readOffset-startOffset
		}
		if overlap := min(endOffset, r.endOffset) - max(startOffset, r.readOffset); overlap > 0 {
			bound := dataclient.ComputeExtentBound(int(overlap), int(endOffset-startOffset))
			largestSize = max(largestSize, int64(bound))
		}
		startOffset = endOffset
	}
	if startOffset != object.Size {
		return 0, model.Errorf(model.CodeInternal,
			"the manifest has %d bytes of blobs for an object of %d bytes", startOffset, object.Size)
	}
	return largestSize, nil
}

// FollowRewrites lets the reader outlast the grace period although its version gets new blobs, as in a re-encryption.
func (r *Reader) FollowRewrites(bucketName string) { r.bucketName = bucketName }

// switchToNewBlobs follows a failed read. It reports whether the version still exists and has other blobs now.
func (r *Reader) switchToNewBlobs() bool {
	former := r.object
	if r.bucketName == "" || r.ctx.Err() != nil {
		return false
	}
	result, _, err := r.store.index.Query(admission.WithTransferInProgress(r.ctx), indexquery.Query{
		Resolve: &indexquery.ResolveQuery{Bucket: r.bucketName, Key: former.Key, Version: former.Version},
	})
	// A restore can assign the ID of a version again.
	current := result.Object
	if err != nil || current == nil || current.Size != former.Size || current.MD5 != former.MD5 ||
		current.ModifiedAt != former.ModifiedAt || slices.Equal(current.Blobs, former.Blobs) {
		return false
	}
	r.discardFetches()
	largestSize, err := r.locateRange(current)
	ctx, cancel := context.WithTimeout(admission.WithTransferInProgress(r.ctx), resumeTimeout)
	defer cancel()
	_ = r.shareManifest(ctx) // The response has begun, so it continues with its own copy if it gets no memory.
	// The new blobs ignore the parts of a multipart object, so they can be larger. A download then reserves again,
	// and a copy keeps what it has, because its destination uses that too.
	if largestSize > r.blobSize && !r.isCopySource {
		r.memory.releaseMemory()
		r.blobSize = largestSize
	}
	return err == nil
}

// blobRange is a range of one blob's content.
type blobRange struct {
	blob           model.BlobRef
	seal           model.Seal
	offset, length int
	// isFirst marks the only range that an overload may refuse, because no response has begun.
	isFirst bool
}

// takeNextRange returns the range to read from the first unrequested blob, and passes that range.
func (r *Reader) takeNextRange() blobRange {
	next := blobRange{
		blob: r.object.Blobs[r.nextIndex], seal: r.object.Seals.GetSeal(r.nextIndex), offset: int(r.offset),
		isFirst: !r.hasRequested,
	}
	r.hasRequested = true
	next.length = int(min(int64(next.seal.GetContentSize(next.blob))-r.offset, r.unrequestedSize))
	if r.memory.blobCount == 0 && next.length > maxUnmeteredSize {
		next.length = maxUnmeteredSize - next.offset%maxUnmeteredSize
		r.offset += int64(next.length)
	} else {
		r.nextIndex, r.offset = r.nextIndex+1, 0
	}
	r.unrequestedSize -= int64(next.length)
	return next
}

func (r *Reader) readRange(selected blobRange) (dataclient.Extent, error) {
	ctx := r.ctx
	if !selected.isFirst {
		ctx = admission.WithTransferInProgress(ctx)
	}
	mayBeCoded := r.object.StorageClass.IsCoded()
	return r.store.blobs.ReadBlob(ctx, selected.blob, selected.seal, selected.offset, selected.length, mayBeCoded)
}

// advanceBlob replaces the current blob with the next, or sets r.err.
func (r *Reader) advanceBlob() {
	for r.fetchNextBlob(); model.CodeOf(r.err) == model.CodeUnavailable && r.switchToNewBlobs(); {
		r.err = nil
		r.fetchNextBlob()
	}
	r.unread = r.current.Bytes
	r.readOffset += int64(len(r.unread))
}

func (r *Reader) fetchNextBlob() {
	r.current.Release()
	r.current = dataclient.Extent{}
	if len(r.fetches) == 0 && r.unrequestedSize > 0 {
		r.err = r.waitForSpooledOutput()
	}
	// A copy's destination charges for both sides.
	isContinued := r.hasRequested && (len(r.fetches) > 0 || r.unrequestedSize > 0)
	if r.err == nil && isContinued && r.memory.memory != nil && !r.isCopySource {
		r.err = chargeBlob(admission.WithTransferInProgress(r.ctx), r.blobSize, 1)
	}
	switch {
	case r.err != nil:
	case len(r.fetches) > 0:
		next := r.fetches[0]
		r.fetches = r.fetches[1:]
		r.startReadAhead()
		outcome := <-next
		r.current, r.err = outcome.extent, outcome.err
	case r.unrequestedSize > 0:
		selected := r.takeNextRange()
		r.startReadAhead()
		r.current, r.err = r.readRange(selected)
	default:
		r.err = io.EOF
	}
}

// waitForSpooledOutput releases the memory while a slow client receives the blobs that have been
// spooled for it, which also bounds the spooled bytes of a download.
func (r *Reader) waitForSpooledOutput() error {
	if r.limit == nil {
		return nil
	}
	if output := spool.GetSpoolingOutput(r.ctx); output != nil {
		r.memory.releaseMemory()
		if err := output.FlushSpool(); err != nil {
			return err
		}
	}
	if r.memory.blobCount == 0 && r.offset == 0 {
		ctx, cancel := context.WithTimeout(r.ctx, resumeTimeout)
		defer cancel()
		// The response has begun, so it continues without a reservation if it gets none.
		r.memory, _ = r.limit.reserveBlob(ctx, directionDownload, r.blobSize, true)
	}
	return nil
}

// startReadAhead fetches as many blobs after the current one as the reservation can hold.
func (r *Reader) startReadAhead() {
	if r.unrequestedSize == 0 || spool.GetSpoolingOutput(r.ctx) != nil {
		return
	}
	for r.unrequestedSize > 0 && (1+len(r.fetches) < r.memory.blobCount || r.memory.tryGrow()) {
		selected := r.takeNextRange()
		outcome := make(chan fetchOutcome, 1)
		r.fetches = append(r.fetches, outcome)
		go func() {
			extent, err := r.readRange(selected)
			outcome <- fetchOutcome{extent, err}
		}()
	}
}

// fillUnread reports whether there are unread bytes.
func (r *Reader) fillUnread() bool {
	for len(r.unread) == 0 && r.err == nil {
		r.advanceBlob()
	}
	return len(r.unread) > 0
}

func (r *Reader) Read(target []byte) (int, error) {
	if !r.fillUnread() {
		return 0, r.err
	}
	count := copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// WriteTo writes the rest of the range without copying it. After an error, an HTTP handler must
// abort its connection, so that the client sees a short body.
func (r *Reader) WriteTo(writer io.Writer) (writtenSize int64, err error) {
	for r.fillUnread() {
		count, err := writer.Write(r.unread)
		r.unread, writtenSize = r.unread[count:], writtenSize+int64(count)
		if err != nil {
			return writtenSize, err
		}
	}
	if r.err == io.EOF { //nolint:errorlint // An error that wraps io.EOF reports a broken connection.
		return writtenSize, nil
	}
	return writtenSize, r.err
}

// Close waits for the fetches in flight and releases the reader's memory. It returns nil.
func (r *Reader) Close() error {
	r.discardFetches()
	r.current.Release()
	r.memory.releaseMemory()
	r.releaseManifest()
	r.current, r.unread, r.unrequestedSize = dataclient.Extent{}, nil, 0
	return nil
}

func (r *Reader) discardFetches() {
	for _, outcome := range r.fetches {
		(<-outcome).extent.Release()
	}
	r.fetches = nil
}
