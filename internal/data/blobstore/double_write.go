package blobstore

// The erasure of a packed record (batch_layout.go) rewrites blocks that hold its neighbors. A power loss
// may destroy such a block. Moving the neighbors would not help: their records need an erasure too.
//
// The new content of these blocks is therefore durable in the double-write file before the first of them is
// written, and a start restores the damaged ones from it. The file holds users' bytes, so it is durably removed
// before its step of the erasure counts.

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// partialBlock is a block of a segment of which an erasure clears a part.
type partialBlock struct {
	Segment segment.Number `cbor:"1,keyasint"`
	Offset  int64          `cbor:"2,keyasint"`
	// Content is the block after the erasure, and PreviousCRC its checksum before.
	Content     []byte `cbor:"3,keyasint"`
	PreviousCRC uint32 `cbor:"4,keyasint"`
	// DeletionFileCRC detects that a release without double writes has changed or replaced the segment since.
	DeletionFileCRC uint32 `cbor:"5,keyasint"`

	file vfs.File
}

// readPartialBlocks returns the blocks that change when edges are cleared. Each edge lies within one block, and
// edges are in ascending order.
func (b *fileBatch) readPartialBlocks(
	number segment.Number, file vfs.File, edges []segment.Extent,
) (blocks []partialBlock, unreadableCount int, _ error) {
	for geometry := b.directory.geometry; len(edges) > 0; {
		extent := segment.Extent{Start: geometry.AlignDown(edges[0].Start), End: geometry.AlignUp(edges[0].End)}
		previous := make([]byte, extent.GetSize())
		beginCachedRead(b.job, file, extent)
		length, err := file.ReadAt(previous, extent.Start)
		content := bytes.Clone(previous)
		for ; len(edges) > 0 && edges[0].End <= extent.End; edges = edges[1:] {
			clear(content[edges[0].Start-extent.Start : edges[0].End-extent.Start])
		}
		switch {
		case uncached.IsUnreadable(err):
			unreadableCount++
		case err != nil && !errors.Is(err, io.EOF):
			return nil, 0, err
		case !bytes.Equal(content, previous):
			blocks = append(blocks, partialBlock{
				Segment: number, Offset: extent.Start, Content: content[:length],
				PreviousCRC: model.ComputeCRC(previous[:length]), file: file,
			})
		}
	}
	return blocks, unreadableCount, nil
}

// writeBlocksAndSync writes blocks and syncs the batch. It splits blocks into chunks whose double-write file fits
// the free space.
func (b *fileBatch) writeBlocksAndSync(blocks []partialBlock) error {
	if len(blocks) == 0 {
		return b.syncFiles()
	}
	for chunkLength := len(blocks); len(blocks) > 0; {
		chunkLength = min(chunkLength, len(blocks))
		err := b.writeChunkAndSync(blocks[:chunkLength])
		switch _, isSyncError := errors.AsType[syncError](err); {
		case err == nil:
			blocks = blocks[chunkLength:]
		case isOutOfSpace(err) && !isSyncError && chunkLength > 1:
			chunkLength /= 2
		default:
			return err
		}
	}
	return nil
}

// writeChunkAndSync writes blocks to the double-write file and then to their segments, and syncs the batch.
func (b *fileBatch) writeChunkAndSync(blocks []partialBlock) error {
	defer b.closeFilesFrom(len(b.files))
	writeErr := b.saveDoubleWriteFile(blocks)
	for index := 0; index < len(blocks) && writeErr == nil; index++ {
		writeErr = b.writeBlock(&blocks[index])
	}
	// Any other error fails the disk, and the next start needs the double-write file.
	if writeErr != nil && !isOutOfSpace(writeErr) && !isTransient(writeErr) {
		return writeErr
	}
	if err := b.syncAndRemoveDoubleWriteFile(); err != nil {
		return err
	}
	return writeErr
}

func (b *fileBatch) writeBlock(block *partialBlock) error {
	extent := segment.Extent{Start: block.Offset, End: block.Offset + int64(len(block.Content))}
	b.job.BeginOperation(diskqueue.Write, extent.GetSize())
	if _, err := block.file.WriteAt(block.Content, block.Offset); err != nil {
		return err
	}
	return writeBack(block.file, extent)
}

// saveDoubleWriteFile sets the DeletionFileCRC of blocks, which are grouped by segment, and stores them durably.
func (b *fileBatch) saveDoubleWriteFile(blocks []partialBlock) (err error) {
	var deletionFileCRC uint32
	for index := range blocks {
		if number := blocks[index].Segment; index == 0 || number != blocks[index-1].Segment {
			b.job.BeginOperation(diskqueue.Other, 0)
			// The deletion file joins the batch, because its last marker may not be durable yet.
			if _, err := b.openFile(number.FormatFileName(segment.DeletionSuffix)); err != nil {
				return err
			}
			if deletionFileCRC, err = b.directory.computeDeletionFileCRC(number); err != nil {
				return err
			}
		}
		blocks[index].DeletionFileCRC = deletionFileCRC
	}
	content := codec.Marshal(blocks)
	b.job.BeginOperation(diskqueue.Sync, int64(len(content)))
	if err := b.directory.writeChecksummedFile(doubleWriteFileName, content, true); err != nil {
		return err
	}
	return b.syncFiles()
}

// computeDeletionFileCRC takes a missing or unreadable deletion file for an empty one.
func (d *directory) computeDeletionFileCRC(number segment.Number) (uint32, error) {
	content, err := d.readFile(number.FormatFileName(segment.DeletionSuffix), nil)
	if isNotExist(err) || uncached.IsUnreadable(err) {
		return model.ComputeCRC(nil), nil
	}
	return model.ComputeCRC(content), err
}

// syncAndRemoveDoubleWriteFile returns only errors that fail the disk, so no later erasure outdates the file.
func (b *fileBatch) syncAndRemoveDoubleWriteFile() error {
	if err := b.syncFiles(); err != nil {
		return err
	}
	b.job.BeginOperation(diskqueue.Sync, 0)
	if err := b.directory.removeFile(doubleWriteFileName); err != nil {
		return syncError{err}
	}
	return b.directory.sync()
}

// replayDoubleWriteFile restores the blocks that an interrupted erasure has damaged. It precedes every scan.
func (s *Store) replayDoubleWriteFile() error {
	var blocks []partialBlock
	content, err := s.directory.readChecksummedFile(doubleWriteFileName, nil)
	switch {
	case isNotExist(err):
		return nil
	case err == nil:
		err = codec.Unmarshal(content, &blocks)
	case isCorruption(err):
		err = nil // The file was not durable, so no block has been written.
	}
	if err != nil {
		return err
	}
	files := s.directory.newFileBatch(diskqueue.Urgent)
	defer files.close()
	var file vfs.File
	for index, block := range blocks {
		if index == 0 || block.Segment != blocks[index-1].Segment {
			if file, err = files.openUnchangedSegment(&block); err != nil {
				return err
			}
		}
		if block.file = file; file != nil {
			if err := s.restoreBlock(files, block); err != nil {
				return err
			}
		}
	}
	return files.syncAndRemoveDoubleWriteFile()
}

// openUnchangedSegment returns no file and no error if the segment of block was changed or removed since.
func (b *fileBatch) openUnchangedSegment(block *partialBlock) (vfs.File, error) {
	if crc, err := b.directory.computeDeletionFileCRC(block.Segment); err != nil || crc != block.DeletionFileCRC {
		return nil, err
	}
	return b.openSegment(block.Segment)
}

// restoreBlock writes block unless the medium holds its previous or its new content, or the file is truncated.
func (s *Store) restoreBlock(files *fileBatch, block partialBlock) error {
	stored := make([]byte, len(block.Content))
	err := s.directory.readMedium(block.Segment, func(medium *uncached.Reader) error {
		return readFull(medium, block.Offset, stored)
	})
	isIntact := err == nil && (model.ComputeCRC(stored) == block.PreviousCRC || bytes.Equal(stored, block.Content))
	if isIntact || errors.Is(err, io.EOF) {
		return nil
	} else if err != nil && !uncached.IsUnreadable(err) {
		return err
	}
	s.options.Logger.Warn("restoring a block after an interrupted erasure",
		"segment", block.Segment, "offset", block.Offset)
	// The kernel would read the destroyed block to complete a partial write.
	paddingBytes := int(s.directory.geometry.AlignUp(int64(len(stored)))) - len(stored)
	block.Content = append(block.Content, make([]byte, paddingBytes)...)
	return files.writeBlock(&block)
}
