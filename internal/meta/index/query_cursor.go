package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// keyCursor walks entries in the order of their object keys.
type keyCursor interface {
	isValid() bool
	// getKey returns the object key of the entry, if isValid.
	getKey() string
	advance()
	// seekKey moves to the first entry whose object key is at least key.
	seekKey(key string)
}

// listedTables are those that a tableCursor walks.
var listedTables = []table{tableCurrent, tableHistory, tableUpload}

// tableCursor walks the rows of one table whose object keys are in one bucket and have one prefix.
type tableCursor struct {
	rows   *rowReader
	table  table
	bucket model.BucketID
	// iterator is nil for a cursor without entries.
	iterator *pebble.Iterator
	// key is empty at the end.
	key string

	// spanStart is the row key of the last seek.
	spanStart, lowerBound, upperBound []byte
	// spanRowCount counts the live rows that were passed since then.
	spanRowCount int
}

func (v *view) openTableCursor(source table, bucket model.BucketID, prefix string) tableCursor {
	cursor := tableCursor{rows: &v.rowReader, table: source, bucket: bucket}
	lower := cursor.encodeKeyPrefix(prefix)
	cursor.lowerBound, cursor.upperBound = lower, computePrefixEnd(lower)
	cursor.iterator = v.openIterator(lower, cursor.upperBound)
	return cursor
}

func (c *tableCursor) encodeKeyPrefix(prefix string) []byte {
	target := indexcmd.ObjectKey{Bucket: c.bucket, Key: prefix}
	if c.table == tableCurrent {
		return c.table.encodeObjectKey(target)
	}
	escaped := c.table.encodeEscapedKey(target)
	return escaped[:len(escaped)-len(keyTerminator)]
}

func (c *tableCursor) close() {
	if c.iterator != nil {
		c.endSpan()
		c.rows.closeIterator(c.iterator)
	}
}

func (c *tableCursor) isValid() bool    { return c.key != "" }
func (c *tableCursor) getKey() string   { return c.key }
func (c *tableCursor) getValue() []byte { return c.rows.getValue(c.iterator) }

func (c *tableCursor) advance() {
	c.spanRowCount++
	c.loadKey(c.iterator.Next())
}

func (c *tableCursor) seekKey(key string) { c.seekRow(c.encodeKeyPrefix(key)) }

func (c *tableCursor) seekRow(rowKey []byte) {
	if c.iterator != nil {
		c.endSpan()
		c.spanStart = slices.MaxFunc([][]byte{rowKey, c.lowerBound}, bytes.Compare)
		c.loadKey(c.iterator.SeekGE(c.spanStart))
	}
}

// seekAfterSuffix moves past the row of key that has the suffix, and those before it.
func (c *tableCursor) seekAfterSuffix(key string, suffix uint64) {
	c.seekRow(computeSuccessor(c.table.encodeSuffixedKey(indexcmd.ObjectKey{Bucket: c.bucket, Key: key}, suffix)))
}

func (c *tableCursor) loadKey(isValid bool) {
	c.key = ""
	if isValid {
		c.key = decodeObjectKey(c.iterator.Key()).Key
	} else {
		// The next seek would clear the iterator's error.
		c.rows.recordError(c.iterator.Error())
	}
}

// versionCursor merges tableCurrent and tableHistory: by key, and newest first within a key.
type versionCursor struct {
	current, history tableCursor
	// previousKey is the key of the entry before this one, if that key may have further entries.
	previousKey string
}

func (v *view) openVersionCursor(bucket model.BucketID, prefix string, includesHistory bool) *versionCursor {
	cursor := &versionCursor{
		current: v.openTableCursor(tableCurrent, bucket, prefix), history: tableCursor{rows: &v.rowReader},
	}
	if includesHistory {
		cursor.history = v.openTableCursor(tableHistory, bucket, prefix)
	}
	return cursor
}

func (c *versionCursor) close() {
	c.current.close()
	c.history.close()
}

func (c *versionCursor) getHead() *tableCursor {
	if c.history.isValid() && (!c.current.isValid() || c.history.key < c.current.key) {
		return &c.history
	}
	return &c.current
}

func (c *versionCursor) isValid() bool  { return c.getHead().isValid() }
func (c *versionCursor) getKey() string { return c.getHead().key }

func (c *versionCursor) advance() {
	head := c.getHead()
	c.previousKey = head.key
	head.advance()
}

func (c *versionCursor) seekKey(key string) {
	c.current.seekKey(key)
	c.history.seekKey(key)
}

// seekAfter moves to the versions of key that are older than version. With model.LatestVersion it
// moves past all of them.
func (c *versionCursor) seekAfter(key string, version model.VersionID) {
	if version == model.LatestVersion {
		c.seekKey(key + "\x00")
		return
	}
	c.seekKey(key)
	if !c.isValid() || c.getKey() != key || c.readSummary().Version < version {
		return
	}
	c.advance()
	c.history.seekAfterSuffix(key, ^uint64(version))
}

func (c *versionCursor) readRow() *versionRow {
	head := c.getHead()
	if row := head.rows.decodeVersion(head.key, head.getValue(), head.table); row != nil {
		return row
	}
	return new(versionRow)
}

func (c *versionCursor) readSummary() indexquery.ListedObject {
	head := c.getHead()
	object := head.rows.decodeSummary(head.key, head.getValue())
	return indexquery.ListedObject{
		Key:            object.Key,
		Version:        object.Version,
		IsNullVersion:  object.IsNullVersion,
		IsDeleteMarker: object.IsDeleteMarker,
		IsLatest:       head.key != c.previousKey,
		ModifiedAt:     object.ModifiedAt,
		Size:           object.Size,
		MD5:            object.MD5,
		PartCount:      object.PartCount,
	}
}
