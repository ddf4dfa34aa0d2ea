package blobstore

import (
	"cmp"
	"context"
	"io"
	"slices"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// FetchBlobs reads and verifies whole blobs for another node, in the order of the disk and with one operation for
// each run. It calls visit once for each index of refs. The blob's memory is valid only during that call, and its
// label is empty if only the label is damaged. The blobs that remain when ctx ends get CodeOverloaded.
// CodeBlobMissing implies that CheckAbsenceIsCertain returns nil.
func (s *Store) FetchBlobs(
	ctx context.Context, class diskqueue.Class, refs []model.BlobRef, visit func(index int, blob Blob, err error),
) {
	entries, indexes := s.sortByPosition(refs, visit)
	for len(entries) > 0 && ctx.Err() == nil {
		readAlone := func(position int) {
			record := buffer.Get(entries[position].GetRecordSize())
			defer record.Release()
			blob, err := s.readWithLabel(class, entries[position].GetRef(), record.Bytes)
			visit(indexes[position], blob, err)
		}
		count := 1
		if entries[0].Segment.IsInUploadLog() || s.isRecordResident(entries[0]) {
			readAlone(0)
		} else {
			count = countFetchRun(entries, s.options.Queue.GetRunBytes(), s.options.Queue.GetSeekBytes())
			s.readRun(class, entries[:count], func(position int, blob Blob, isValid bool) {
				if isValid {
					visit(indexes[position], blob, nil)
				} else {
					readAlone(position)
				}
			}).Release()
		}
		entries, indexes = entries[count:], indexes[count:]
	}
	for _, index := range indexes {
		visit(index, Blob{}, model.Errorf(model.CodeOverloaded, "the fetch has timed out"))
	}
}

// sortByPosition returns the entries of refs in the order of the disk, and their indexes in refs. It passes the
// blobs that the store lacks to reject.
func (s *Store) sortByPosition(
	refs []model.BlobRef, reject func(index int, _ Blob, err error),
) (sorted []segment.Entry, indexes []int) {
	entries, uncertainty := make([]segment.Entry, len(refs)), s.CheckAbsenceIsCertain()
	for index, ref := range refs {
		switch e, err := s.findEntry(ref.ID); {
		case err != nil:
			reject(index, Blob{}, cmp.Or(uncertainty, err))
		case e.GetRef() != ref:
			reject(index, Blob{}, model.Errorf(model.CodeBlobCorrupt, "blob %s has another size or checksum", ref.ID))
		default:
			entries[index], indexes = e, append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(entries[a].Segment, entries[b].Segment),
			cmp.Compare(entries[a].Offset, entries[b].Offset))
	})
	for _, index := range indexes {
		sorted = append(sorted, entries[index])
	}
	return sorted, indexes
}

// countFetchRun returns how many of entries one read should cover. seekBytes is what the disk transfers in the time
// of a seek. The run ends at a longer gap, and at limitBytes unless it would then be shorter than seekBytes.
func countFetchRun(entries []segment.Entry, limitBytes, seekBytes int64) int {
	start := int64(entries[0].Offset)
	for index, e := range entries[1:] {
		previous, offset := entries[index], int64(e.Offset)
		isTooLong := e.GetEndOffset()-start > limitBytes && offset-start > seekBytes
		if e.Segment != previous.Segment || offset-previous.GetEndOffset() > seekBytes || isTooLong {
			return index + 1
		}
	}
	return len(entries)
}

func (s *Store) isRecordResident(e segment.Entry) bool {
	reader, err := s.readers.acquire(e.Segment)
	if err != nil {
		return false
	}
	defer reader.release()
	return isResident(reader.File, e.GetExtent())
}

// readWithLabel reads one blob into memory, wherever its record is by now, and flags it if it is corrupt. It
// returns the bytes even if their label is damaged, since they may be the last intact ones.
func (s *Store) readWithLabel(class diskqueue.Class, ref model.BlobRef, memory []byte) (blob Blob, err error) {
	job := s.options.Queue.NewJob(class)
	defer job.Finish()
	err = s.readBlob(ref.ID, fromCache, func(file io.ReaderAt, e segment.Entry) (err error) {
		beginCachedRead(job, file, e.GetExtent())
		blob, err = s.readRecord(file, e, slices.Grow(memory[:0], e.GetRecordSize())[:e.GetRecordSize()])
		return err
	})
	if model.CodeOf(err) == model.CodeBlobCorrupt {
		blob = Blob{Ref: ref, Data: memory[:ref.Size]}
		err = s.Get(ref.ID, 0, blob.Data)
	}
	return blob, err
}
