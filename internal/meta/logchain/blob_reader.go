package logchain

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

const (
	// callTimeout bounds one call to a data node.
	callTimeout = 20 * time.Second
	// keyTimeout can be short, because nearly every disk has every key.
	keyTimeout = 3 * time.Second
	// prefetchCount is the number of blobs that are read ahead of their use.
	prefetchCount = 8
)

// ErrGap means that the data nodes that answered lack a part of the recovery log.
var ErrGap = errors.New("the recovery log has a gap")

// Disk is a data node that may hold a part of the recovery log.
type Disk struct {
	ID      model.DiskID
	Address string
}

// Reader reads the recovery log by asking every data node.
type Reader struct {
	Transport *rpc.Client
	Disks     []Disk
	Keys      []model.DataKey
	// SkipsLostSegments makes OpenLog search for the entries before a gap. Each lost segment may take callTimeout.
	SkipsLostSegments bool
	// KnownSegments is the result of Evidence.ListSegments. It serves that search.
	KnownSegments []recoverylog.SegmentRef
}

// NewReader returns a reader of the nodes in placementMap that are up.
func NewReader(transport *rpc.Client, placementMap *ring.Map, keys []model.DataKey) *Reader {
	reader := &Reader{Transport: transport, Keys: keys}
	for node := range placementMap.Nodes() {
		if !node.Health.IsDown {
			reader.Disks = append(reader.Disks, Disk{node.Disk, node.Address})
		}
	}
	return reader
}

// LoadKeys adds the data keys of the disks that answer within keyTimeout.
func (r *Reader) LoadKeys(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keyTimeout)
	defer cancel()
	for _, keys := range askDisks(ctx, r.Disks, func(ctx context.Context, disk Disk) (*[]model.DataKey, error) {
		return callDisk(ctx, r, wire.MethodReadDataKeys, disk, &wire.SyncDataKeysRequest{DiskID: disk.ID})
	}) {
		for _, key := range *keys {
			if _, err := r.findKey(key.ID); err != nil {
				r.Keys = append(r.Keys, key)
			}
		}
	}
}

func (r *Reader) findKey(id model.DataKeyID) (*model.DataKey, error) {
	position := slices.IndexFunc(r.Keys, func(key model.DataKey) bool { return key.ID == id })
	if position < 0 {
		return nil, fmt.Errorf("%w: no data node has data key %s under this cluster secret", ErrGap, id)
	}
	return &r.Keys[position], nil
}

// askDisks calls ask for all disks at once, and yields each answer as it arrives. A disk that fails is skipped.
func askDisks[Answer any](
	ctx context.Context, disks []Disk, ask func(context.Context, Disk) (Answer, error),
) iter.Seq2[Disk, Answer] {
	type outcome struct {
		disk   Disk
		answer Answer
		err    error
	}
	return func(yield func(Disk, Answer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		outcomes := make(chan outcome, len(disks))
		for _, disk := range disks {
			go func() {
				answer, err := ask(ctx, disk)
				outcomes <- outcome{disk, answer, err}
			}()
		}
		for range disks {
			if next := <-outcomes; next.err == nil && !yield(next.disk, next.answer) {
				return
			}
		}
	}
}

func callDisk[Request, Response any](
	ctx context.Context, r *Reader, method rpc.Method[Request, Response], disk Disk, request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, r.Transport, disk.Address, request)
}

// searchDisks yields each disk with the positions in blobs of those that it holds.
func (r *Reader) searchDisks(ctx context.Context, blobs []model.BlobRef) iter.Seq2[Disk, []int] {
	return askDisks(ctx, r.Disks,
		func(ctx context.Context, disk Disk) ([]int, error) { return r.findCopies(ctx, disk, blobs) })
}

// findCopies returns the positions in blobs of those that disk holds, and does not know to be corrupt.
func (r *Reader) findCopies(ctx context.Context, disk Disk, blobs []model.BlobRef) (positions []int, _ error) {
	for next := 0; next < len(blobs); {
		end := min(len(blobs), next+wire.MaxAuditCount)
		request := &wire.CheckCopiesRequest{DiskID: disk.ID, Blobs: blobs[next:end]}
		response, err := callDisk(ctx, r, wire.MethodCheckCopies, disk, request)
		if err != nil {
			return nil, err
		}
		for _, state := range response.States {
			if state == wire.CopyPresent {
				positions = append(positions, next)
			}
			next++
		}
	}
	return positions, nil
}

// storedBlob is a blob, and a disk that had it.
type storedBlob struct {
	ref    model.BlobRef
	seal   model.Seal
	holder Disk
}

// locateBlobs returns as soon as each blob has a holder, so a silent disk delays it only if a blob has no other.
func (r *Reader) locateBlobs(ctx context.Context, list recoverylog.BlobList) ([]storedBlob, error) {
	located, missingCount := make([]storedBlob, len(list.Blobs)), len(list.Blobs)
	for disk, positions := range r.searchDisks(ctx, list.Blobs) {
		for _, position := range positions {
			if located[position].holder == (Disk{}) {
				located[position] = storedBlob{list.Blobs[position], list.Seals.GetSeal(position), disk}
				missingCount--
			}
		}
		if missingCount == 0 {
			return located, nil
		}
	}
	return nil, errors.Join(ctx.Err(), fmt.Errorf(
		"%w: none of the %d data nodes that were found has %d of its %d blobs",
		ErrGap, len(r.Disks), missingCount, len(list.Blobs)))
}

// readBlob returns at least the first maxLength bytes of the content, or all of it.
func (r *Reader) readBlob(ctx context.Context, blob storedBlob, maxLength int) ([]byte, error) {
	key, err := r.findKey(blob.seal.Key)
	if err != nil {
		return nil, err
	}
	contentSize := model.ComputeContentSize(int(blob.ref.Size))
	cipher := seal.NewCipher(key, blob.seal, contentSize)
	span := cipher.LocateRange(0, min(maxLength, contentSize))
	readCopy := func(disk Disk) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		request := &wire.GetBlobRequest{
			DiskID: disk.ID, ID: blob.ref.ID, CRC: blob.ref.CRC, Length: uint32(span.Length),
		}
		_, payload, err := wire.MethodGetBlob.WithLane(rpc.LaneBulk).
			CallWithPayload(ctx, r.Transport, disk.Address, request, nil)
		if err != nil {
			return nil, err
		}
		defer payload.Release()
		return cipher.Open(span, slices.Clone(payload.Bytes))
	}
	content, failures := readCopy(blob.holder)
	if failures == nil {
		return content, nil
	}
	for disk, positions := range r.searchDisks(ctx, []model.BlobRef{blob.ref}) {
		if len(positions) > 0 {
			if content, err = readCopy(disk); err == nil {
				return content, nil
			}
			failures = errors.Join(failures, err)
		}
	}
	return nil, fmt.Errorf("%w: no copy of blob %s is readable: %w", ErrGap, blob.ref.ID, failures)
}

// readBlobs yields the contents in order, and ends after an error.
func (r *Reader) readBlobs(ctx context.Context, blobs []storedBlob) iter.Seq2[[]byte, error] {
	type outcome struct {
		content []byte
		err     error
	}
	return func(yield func([]byte, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []chan outcome
		for unread := blobs; len(unread)+len(reads) > 0; reads = reads[1:] {
			for ; len(unread) > 0 && len(reads) < prefetchCount; unread = unread[1:] {
				blob, result := unread[0], make(chan outcome, 1)
				reads = append(reads, result)
				go func() {
					content, err := r.readBlob(ctx, blob, model.MaxContentSize)
					result <- outcome{content, err}
				}()
			}
			if next := <-reads[0]; !yield(next.content, next.err) || next.err != nil {
				return
			}
		}
	}
}
