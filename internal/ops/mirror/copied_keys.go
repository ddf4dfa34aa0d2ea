package mirror

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/model"
)

// recordCopy maintains rowCopied for a key that has been made equal, or exists at the source.
func (s *keySync) recordCopy(u *update) {
	switch {
	case !strings.Contains(s.name.Key, "/"):
	case !s.existsAtSource:
		u.deleteRow(s.name.encodeRowKey(rowCopied))
	case u.queue.state.Buckets[s.name.Bucket].TargetLineage == "": // A photostore lists every key.
		u.setRow(s.name.encodeRowKey(rowCopied), true)
	}
}

// scanForCopiedKeys starts the scans that add the rows of kind rowCopied to a queue without them.
func (s *state) scanForCopiedKeys(u *update) {
	if s.HasCopiedKeys {
		return
	}
	s.HasCopiedKeys = true
	for name := range s.Buckets {
		s.restartScan(u, name, s.FollowedAt)
	}
}

// encodeCopiedRange returns the bounds of a source bucket's rows of kind rowCopied.
func encodeCopiedRange(bucket string) (start, end []byte) {
	name := objectName{Bucket: bucket}
	start, end = name.encodeRowKey(rowCopied), name.encodeRowKey(rowCopied)
	end[len(end)-1]++
	return start, end
}

func (u *update) deleteCopiedKeys(bucket string) {
	start, end := encodeCopiedRange(bucket)
	u.err = errors.Join(u.err, u.batch.DeleteRange(start, end, nil))
}

func (q *queue) listCopiedKeys(bucket, after string) (page keyPage, err error) {
	start, end := encodeCopiedRange(bucket)
	rows, err := q.database.NewIter(&pebble.IterOptions{LowerBound: append(start, after+"\x00"...), UpperBound: end})
	if err != nil {
		return page, err
	}
	for hasRow := rows.First(); hasRow && page.nextKey == ""; hasRow = rows.Next() {
		key := string(rows.Key()[len(start):])
		if page.keys = append(page.keys, key); len(page.keys) == model.MaxListCount {
			page.nextKey = key
		}
	}
	return page, rows.Close()
}
