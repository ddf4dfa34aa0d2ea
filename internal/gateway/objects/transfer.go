package objects

import (
	"context"
	"io"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/dataclient"
)

// maxPlacementAttempts bounds the writes of one blob whose partition changes owners before each commit.
const maxPlacementAttempts = 8

// minEarlyWriteSize is the smallest last blob of a part that is written before its MD5 has ended, which takes 2 ms.
const minEarlyWriteSize = 1 << 20

// The delay between those writes doubles, so that together they outlast a data node's heartbeat interval.
const (
	minPlacementDelay = 5 * time.Millisecond
	maxPlacementDelay = 320 * time.Millisecond
)

// transfer is one upload of a payload. Every blob but the last is staged under an upload as soon
// as it is durable, which protects it from collection however long the client takes (invariant
// I4). The last blob travels with the final command, so an ordinary photo costs one commit.
type transfer struct {
	store     *Store
	requester metaclient.Requester
	bucket    *model.Bucket
	key       string
	payload   Payload
	// uploadID is zero until a PUT needs its internal upload.
	uploadID model.UploadID
	// stopRenewals is nil until ensureUpload has succeeded.
	stopRenewals func()

	memory   reservation
	digester *digester
	sealer   sealer
	// uploadBuffer, unless nil, has replaced payload.Reader.
	uploadBuffer *uploadBuffer
	// lookahead holds the byte that showed that another blob follows.
	lookahead []byte
	// staging has the blobs in flight, oldest first. They follow those in staged.
	staging []chan stageOutcome
	staged  []model.BlobRef
}

type stageOutcome struct {
	blob model.BlobRef
	err  error
}

// commandBuilder returns the final command. placement belongs to the last blob, if there is one.
type commandBuilder func(
	hashes PayloadHashes, blobs []model.BlobRef, placement *indexcmd.PlacementProof,
) indexcmd.Command

func (t *transfer) storeAndCommit(
	ctx context.Context, buildCommand commandBuilder,
) (result indexcmd.CommandResult, err error) {
	defer t.endRenewals()
	// The source of a copy has been admitted for both sides.
	if !t.isCopy() {
		if err := t.store.memory.admitTransfer(ctx, t.getSizeLimit(), admission.UploadedByteCost); err != nil {
			return result, err
		}
	}
	t.digester = newDigester(t.store.hasher, &t.payload, t.getSizeLimit())
	defer t.releaseResources()
	if err := t.sealer.start(ctx, t.store, t.bucket.Name, t.key); err != nil {
		return result, err
	}

	for {
		capacity, err := t.prepareBlob(ctx)
		if err != nil {
			return result, err
		}
		blob := allocateBlob(int(capacity))
		isLast, err := t.receiveBlob(blob)
		if err == nil && isLast {
			defer blob.releaseBuffer()
			return t.commitLastBlob(ctx, blob, buildCommand)
		}
		if err == nil {
			err = t.ensureUpload(ctx)
		}
		if err != nil {
			blob.releaseBuffer()
			return result, err
		}
		t.startStaging(ctx, blob)
		if len(t.staging) >= t.memory.blobCount && !t.memory.tryGrow() {
			if err := t.awaitOldestBlob(); err != nil {
				return result, err
			}
		}
		remainingSize := t.getSizeLimit() - t.digester.size
		err = chargeBlob(admission.WithTransferInProgress(ctx), remainingSize, admission.UploadedByteCost)
		if err != nil {
			return result, err
		}
	}
}

func (t *transfer) isCopy() bool {
	source, isReader := t.payload.Reader.(*Reader)
	return isReader && source.isCopySource
}

func (t *transfer) releaseResources() {
	for _, outcome := range t.staging {
		<-outcome
	}
	if t.uploadBuffer != nil {
		t.uploadBuffer.discardBytes()
	}
	t.memory.releaseMemory()
}

func (t *transfer) getSizeLimit() int64 {
	if t.payload.Size >= 0 {
		return t.payload.Size
	}
	return t.payload.MaxSize
}

// receiveBlob fills blob, which stays empty only if the payload is. isLast means that the
// payload's reader has returned io.EOF.
func (t *transfer) receiveBlob(blob *outgoingBlob) (isLast bool, err error) {
	blob.hashing, blob.payloadOffset = t.digester.backgroundMD5, t.digester.size
	blob.appendContent(t.lookahead)
	for offset := 0; offset < blob.capacity && err == nil; offset += model.BlockContentSize {
		block := blob.getBlock(offset, blob.capacity)
		for blob.contentSize < offset+len(block) && err == nil {
			var count int
			count, err = t.payload.Reader.Read(block[blob.contentSize-offset:])
			blob.contentSize += count
		}
		t.digester.addBytes(block[:blob.contentSize-offset])
	}
	if err == nil {
		t.lookahead = make([]byte, 1)
		err = readByte(t.payload.Reader, t.lookahead)
	}
	isLast = err == io.EOF //nolint:errorlint // An error that wraps io.EOF reports a truncated payload.
	switch {
	case err == nil && t.digester.size == t.getSizeLimit():
		return false, model.Errorf(model.CodeEntityTooLarge, "the body is longer than %d bytes", t.getSizeLimit())
	case isLast && t.digester.size < t.payload.Size:
		return false, model.Errorf(model.CodeIncompleteBody,
			"the body has %d of the declared %d bytes", t.digester.size, t.payload.Size)
	case isLast:
		return true, nil
	}
	return false, err
}

// readByte fills target, which has length 1. io.ReadFull would drop an error that came with the byte.
func readByte(reader io.Reader, target []byte) error {
	for {
		count, err := reader.Read(target)
		if count == 1 && (err == nil || err == io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (t *transfer) getUploadRef() indexcmd.UploadRef {
	return indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: t.bucket.ID, Key: t.key}, ID: t.uploadID}
}

// ensureUpload keeps the upload from expiring until endRenewals.
func (t *transfer) ensureUpload(ctx context.Context) error {
	if t.uploadID == 0 {
		result, err := t.store.index.CommitFor(ctx, t.requester, indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{
			Bucket: t.bucket.ID, Upload: model.Upload{Key: t.key, IsInternal: true},
		}})
		if err != nil {
			return err
		}
		t.uploadID = result.Upload
	}
	if t.stopRenewals == nil {
		t.stopRenewals = t.store.startRenewals(ctx, t.getUploadRef())
	}
	return nil
}

func (t *transfer) endRenewals() {
	if t.stopRenewals != nil {
		t.stopRenewals()
	}
}

// abandonInternalUpload frees the staged blobs of a failed PUT early, and returns the error for
// the client. The index orders the abort with a commit of unknown outcome: whichever comes second
// finds no upload. If the abort is lost, the upload expires.
func (t *transfer) abandonInternalUpload(ctx context.Context, cause error) error {
	abort := indexcmd.Command{AbortUpload: new(t.getUploadRef())}
	t.store.aborts.Go(func() {
		_, _ = t.store.index.CommitFor(context.WithoutCancel(ctx), metaclient.NoRequester, abort)
	})
	if model.CodeOf(cause) == model.CodeNoSuchUpload {
		return model.Errorf(model.CodeUnavailable, "the upload was idle for too long, or its bucket was deleted")
	}
	return cause
}

// startStaging takes ownership of blob.
func (t *transfer) startStaging(ctx context.Context, blob *outgoingBlob) {
	outcome := make(chan stageOutcome, 1)
	t.staging = append(t.staging, outcome)
	t.sealer.drawSeal(blob)
	t.sealer.describeBlob(blob, nil)
	go func() {
		var staged model.BlobRef
		blob.sealBlocks()
		_, err := t.writeAndCommit(ctx, blob, func(stored dataclient.StoredBlob) (indexcmd.Command, error) {
			staged = stored.Ref
			return indexcmd.Command{StageBlob: &indexcmd.StageBlob{
				Upload: t.getUploadRef(), Blob: stored.Ref, Placement: &stored.Placement,
			}}, nil
		})
		blob.releaseBuffer()
		outcome <- stageOutcome{staged, err}
	}()
}

func (t *transfer) awaitOldestBlob() error {
	outcome := <-t.staging[0]
	t.staging, t.staged = t.staging[1:], append(t.staged, outcome.blob)
	return outcome.err
}

// commitLastBlob verifies the payload before it writes the last blob, whose descriptor tells salvage that the payload
// is whole. A part needs no such proof, because the entity tag of its upload's completion covers it. If there is memory
// for a sealed copy, its last blob is therefore written during the MD5, and only the commit waits for both.
func (t *transfer) commitLastBlob(
	ctx context.Context, blob *outgoingBlob, buildCommand commandBuilder,
) (indexcmd.CommandResult, error) {
	writesEarly, err := t.reserveSealedCopy(blob)
	if err == nil {
		err = t.sealer.refreshKey(ctx, t.store.keys)
	}
	if err != nil {
		return indexcmd.CommandResult{}, err
	}
	t.sealer.drawSeal(blob)
	var hashes PayloadHashes
	if writesEarly {
		blob = blob.sealCopy()
		defer blob.releaseBuffer()
		hashes.Size, t.sealer.common.OmitsMD5 = t.digester.size, true
	} else {
		blob.sealBlocks()
		if hashes, err = t.verifyPayload(); err != nil {
			return indexcmd.CommandResult{}, err
		}
	}
	t.sealer.describeBlob(blob, new(t.sealer.buildSummary(hashes)))
	buildFinalCommand := func(last dataclient.StoredBlob) (indexcmd.Command, error) {
		if writesEarly {
			if hashes, err = t.verifyPayload(); err != nil {
				return indexcmd.Command{}, err
			}
		}
		for len(t.staging) > 0 {
			if err := t.awaitOldestBlob(); err != nil {
				return indexcmd.Command{}, err
			}
		}
		if t.payload.Authorize != nil {
			if err := t.payload.Authorize(); err != nil {
				return indexcmd.Command{}, err
			}
		}
		return buildCommand(hashes, append(slices.Clone(t.staged), last.Ref), &last.Placement), nil
	}
	// An empty payload has a blob only for its descriptor, without which salvage could not rebuild the object.
	return t.writeAndCommit(ctx, blob, buildFinalCommand)
}

// reserveSealedCopy reports whether the last blob is that of a part which gains from an early write, and the transfer
// holds the memory for a second buffer.
func (t *transfer) reserveSealedCopy(last *outgoingBlob) (isReserved bool, _ error) {
	if t.sealer.common.PartNumber == 0 || last.hashing == nil || last.contentSize < minEarlyWriteSize ||
		t.store.index.GetState().Format < model.Format6 {
		return false, nil
	}
	for len(t.staging)+2 > t.memory.blobCount && !t.memory.tryGrow() {
		if len(t.staging) == 0 {
			return false, nil
		}
		if err := t.awaitOldestBlob(); err != nil {
			return false, err
		}
	}
	return true, nil
}

// verifyPayload waits for the MD5.
func (t *transfer) verifyPayload() (hashes PayloadHashes, err error) {
	if hashes = t.digester.computeHashes(); t.payload.Verify != nil {
		err = t.payload.Verify(hashes)
	}
	return hashes, err
}

// writeAndCommit takes a sealed blob that has its descriptor. It writes the blob again under a new ID while
// the index rejects its placement (invariants I1 and I4).
func (t *transfer) writeAndCommit(
	ctx context.Context, blob *outgoingBlob, buildCommand func(dataclient.StoredBlob) (indexcmd.Command, error),
) (indexcmd.CommandResult, error) {
	var backoff wait.Backoff
	for attempt := 1; ; attempt++ {
		stored, err := t.store.blobs.WriteBlob(ctx, blob.label, blob.data)
		if err != nil {
			return indexcmd.CommandResult{}, err
		}
		command, err := buildCommand(stored)
		if err != nil {
			return indexcmd.CommandResult{}, err
		}
		result, err := t.store.index.CommitFor(ctx, t.requester, command)
		if model.CodeOf(err) != model.CodeStalePlacement {
			return result, err
		}
		if attempt == maxPlacementAttempts {
			return result, model.Errorf(model.CodeUnavailable,
				"the index rejected %d placements of a blob: %v", attempt, err)
		}
		_ = wait.Sleep(ctx, backoff.Advance(minPlacementDelay, maxPlacementDelay)) // RefreshMap reports the end of ctx.
		if _, err := t.store.index.RefreshMap(ctx); err != nil {
			return result, err
		}
	}
}
