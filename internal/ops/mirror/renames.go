package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// minMultipartSize is the least size at which the copy of an object may have another ETag than the original.
	minMultipartSize = 5 << 20
	// maxPendingUploads bounds the memory of pendingUploads. Every further delete waits.
	maxPendingUploads = 1 << 20
)

var errAwaitsUpload = errors.New("a delete waits for an earlier upload that may have the same content, " +
	"so that a renamed object keeps one of its names at the destination")

// contentID is equal for an object and a copy of it.
type contentID struct {
	size int64
	etag string
}

func newContentID(size int64, etag string) contentID {
	if size >= minMultipartSize {
		etag = ""
	}
	return contentID{size, etag}
}

func (c contentID) computeDigest() uint64 { return xxhash.Sum64String(fmt.Sprint(c.size, " ", c.etag)) }

// pendingUploads knows the content of the changes in laneChanges that precede a delete. A rename is a copy and a
// delete, and a full destination takes only the delete. The zero value is empty.
type pendingUploads struct {
	mutex sync.Mutex
	// cursor follows the last task that was looked up.
	cursor []byte
	// uploads is in the order of the lane. Its first element is removed once its task is done.
	uploads []pendingUpload
	// rowKeys has those tasks for each content, in the same order.
	rowKeys map[contentID][][]byte
}

type pendingUpload struct {
	content contentID
	rowKey  []byte
}

// requireNoPendingRename returns errAwaitsUpload if the key's copy has the content of an unfinished change that may
// precede the delete. source is the state in which the key is absent.
func (s *keySync) requireNoPendingRename(ctx context.Context, source *indexquery.State) error {
	endSequence := s.lastSequence
	if s.endsWithDelete {
		hasUploads, err := s.refreshPendingUploads(ctx, endSequence)
		if _, counts := s.queue.getState(); !hasUploads && counts.TaskCounts[laneRetries] == 0 || err != nil {
			return err
		}
	}
	header, err := s.destination.headObject(ctx, s.getTarget())
	size, _ := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if size == 0 {
		if isRefusal(err) && !isOverload(err) {
			return nil // The delete has its own rules for a key that the destination refuses.
		}
		return err
	}
	// The task of an earlier change has found the key absent. The delete and its upload can be anywhere up to source.
	if !s.endsWithDelete {
		if _, err := s.awaitLogPosition(ctx, source); err != nil {
			return err
		}
		_, counts := s.queue.getState()
		endSequence = counts.LastSequence + 1
		if _, err := s.refreshPendingUploads(ctx, endSequence); err != nil {
			return err
		}
	}
	content := newContentID(size, strings.Trim(header.Get("ETag"), `W/"`))
	s.pendingUploads.mutex.Lock()
	rowKeys := s.pendingUploads.rowKeys[content]
	s.pendingUploads.mutex.Unlock()
	for _, rowKey := range rowKeys {
		if _, sequence := decodeTaskKey(rowKey); sequence >= endSequence {
			break
		}
		if isPending, err := s.queue.hasTask(rowKey); isPending || err != nil {
			return cmp.Or(err, errAwaitsUpload)
		}
	}
	if s.hasHeldTask { // The operator has accepted this delete, which may have to free the space for the retries.
		return nil
	}
	// This comes last, because a task moves from laneChanges to laneRetries in one write.
	retry, err := s.queue.findRetryOfOtherKey(content, s.name)
	if retry == nil || err != nil {
		return err
	}
	return s.beginRename(ctx, retry)
}

// restrictRenamedCopy makes the copy private if its delete may have to wait long, and returns errAwaitsUpload.
// It returns nil if the destination's policy publishes the copy, which only the delete can then hide.
func (s *keySync) restrictRenamedCopy(ctx context.Context) error {
	if _, counts := s.queue.getState(); s.overloadedWorkerCount.Load() == 0 && counts.TaskCounts[laneRetries] == 0 {
		return errAwaitsUpload
	}
	// The next attempt repeats both steps.
	if !s.SkipsACLs {
		_ = s.restrictStaleCopy(ctx)
	}
	if isPublished, _ := s.destination.isPublishedByPolicy(ctx, s.getTarget()); isPublished {
		return nil
	}
	return errAwaitsUpload
}

func encodeContentRowKey(digest uint64, taskRowKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{rowRetriedContent}, digest), taskRowKey...)
}

// findRetryOfOtherKey returns the task of an upload of content that has failed, as at a quota, or nil.
func (q *queue) findRetryOfOtherKey(content contentID, name objectName) (found *storedTask, err error) {
	q.mutex.Lock() // A retry that fails again gets another row key.
	defer q.mutex.Unlock()
	prefix := encodeContentRowKey(content.computeDigest(), nil)
	rows, err := q.database.NewIter(
		&pebble.IterOptions{LowerBound: prefix, UpperBound: append(slices.Clip(prefix), byte(laneCount))})
	if err != nil {
		return nil, err
	}
	for hasRow := rows.First(); hasRow && found == nil && err == nil; hasRow = rows.Next() {
		var retry *task
		rowKey := rows.Key()[len(prefix):]
		if err = q.readRow(rowKey, &retry); retry != nil && retry.Name != name {
			found = &storedTask{task: *retry, lane: laneRetries, rowKey: slices.Clone(rowKey)}
			_, found.sequence = decodeTaskKey(rowKey)
		}
	}
	return found, errors.Join(err, rows.Close())
}

// refreshPendingUploads looks up each task before endSequence once.
func (m *mirror) refreshPendingUploads(ctx context.Context, endSequence uint64) (hasUploads bool, err error) {
	p := &m.pendingUploads
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; len(p.uploads) > 0; p.uploads = p.uploads[1:] {
		first := p.uploads[0]
		if isPending, err := m.queue.hasTask(first.rowKey); err != nil {
			return false, err
		} else if isPending {
			break
		}
		if p.rowKeys[first.content] = p.rowKeys[first.content][1:]; len(p.rowKeys[first.content]) == 0 {
			delete(p.rowKeys, first.content)
		}
	}
	if len(p.uploads) == 0 {
		p.rowKeys = map[contentID][][]byte{}
	}
	for {
		tasks, err := m.queue.peekChanges(p.cursor, renamePageSize)
		if len(tasks) == 0 || err != nil {
			return len(p.uploads) > 0, err
		}
		for _, earlier := range tasks {
			if earlier.sequence >= endSequence {
				return len(p.uploads) > 0, nil
			}
			if err := m.addPendingUpload(ctx, earlier); err != nil {
				return false, err
			}
			p.cursor = append(slices.Clip(earlier.rowKey), 0)
		}
	}
}

// renamePageSize is small, because most deletes find their own task first.
const renamePageSize = 4

// addPendingUpload needs pendingUploads.mutex.
func (m *mirror) addPendingUpload(ctx context.Context, change storedTask) error {
	p := &m.pendingUploads
	if change.IsPlainDelete {
		return nil
	}
	if len(p.uploads) == maxPendingUploads {
		return errAwaitsUpload
	}
	resolution, err := m.Index.Resolve(ctx, "", change.Name.Bucket, change.Name.Key, model.LatestVersion)
	if object := resolution.Object; err == nil && object != nil && !object.IsDeleteMarker {
		content := newContentID(object.Size, object.FormatETag())
		p.uploads = append(p.uploads, pendingUpload{content, change.rowKey})
		p.rowKeys[content] = append(p.rowKeys[content], change.rowKey)
	}
	return err
}

func (q *queue) hasTask(rowKey []byte) (bool, error) {
	var stored *task
	err := q.readRow(rowKey, &stored)
	return stored != nil, err
}
