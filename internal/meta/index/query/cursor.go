package query

import (
	"bytes"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// keyCursor walks entries in the order of their object keys.
type keyCursor interface {
	IsValid() bool
	// GetKey returns the object key of the entry, if IsValid.
	GetKey() string
	Advance()
	// SeekKey moves to the first entry whose object key is at least key.
	SeekKey(key string)
	// getReadBytes returns the size of all values that were read through the cursor.
	getReadBytes() int
}

// tableCursor walks the rows of one table whose object keys are in one bucket and have one prefix.
type tableCursor struct {
	reader *rows.Reader
	table  rows.Table
	bucket model.BucketID
	// iterator is nil for a cursor without entries.
	iterator rows.Iterator
	// key is empty at the end.
	key       string
	readBytes int

	// spanStart is the row key of the last seek.
	spanStart, lowerBound []byte
	// spanRowCount counts the live rows that were passed since then.
	spanRowCount int
}

func (v *View) openTableCursor(source rows.Table, bucket model.BucketID, prefix string) tableCursor {
	cursor := tableCursor{reader: &v.Reader, table: source, bucket: bucket}
	cursor.lowerBound = cursor.encodeKeyPrefix(prefix)
	cursor.iterator = v.OpenIterator(cursor.lowerBound, rows.ComputePrefixEnd(cursor.lowerBound))
	return cursor
}

func (c *tableCursor) encodeKeyPrefix(prefix string) []byte {
	target := indexcmd.ObjectKey{Bucket: c.bucket, Key: prefix}
	if c.table == rows.TableCurrent {
		return c.table.EncodeObjectKey(target)
	}
	escaped := c.table.EncodeEscapedKey(target)
	return escaped[:len(escaped)-len(rows.KeyTerminator)]
}

func (c *tableCursor) close() {
	if c.iterator != nil {
		c.endSpan()
		c.reader.CloseIterator(c.iterator)
	}
}

func (c *tableCursor) IsValid() bool     { return c.key != "" }
func (c *tableCursor) GetKey() string    { return c.key }
func (c *tableCursor) getReadBytes() int { return c.readBytes }

func (c *tableCursor) getValue() []byte {
	value := c.reader.GetValue(c.iterator)
	c.readBytes += len(value)
	return value
}

func (c *tableCursor) Advance() {
	c.spanRowCount++
	c.loadKey(c.iterator.Next())
}

func (c *tableCursor) SeekKey(key string) { c.seekRow(c.encodeKeyPrefix(key)) }

func (c *tableCursor) seekRow(rowKey []byte) {
	if c.iterator != nil {
		c.endSpan()
		c.spanStart = slices.MaxFunc([][]byte{rowKey, c.lowerBound}, bytes.Compare)
		c.loadKey(c.iterator.SeekGE(c.spanStart))
	}
}

// seekAfterSuffix moves past the row of key that has the suffix, and those before it.
func (c *tableCursor) seekAfterSuffix(key string, suffix uint64) {
	c.seekRow(rows.ComputeSuccessor(c.table.EncodeSuffixedKey(indexcmd.ObjectKey{Bucket: c.bucket, Key: key}, suffix)))
}

func (c *tableCursor) loadKey(isValid bool) {
	c.key = ""
	if isValid {
		c.key = rows.DecodeObjectKey(c.iterator.Key()).Key
	} else {
		// The next seek would clear the iterator's error.
		c.reader.RecordError(c.iterator.Error())
	}
}

// VersionCursor merges rows.TableCurrent and rows.TableHistory: by key, and newest first within a key.
type VersionCursor struct {
	current, history tableCursor
	// previousKey is the key of the entry before this one, if that key may have further entries.
	previousKey string
}

// OpenVersionCursor returns a cursor over the keys with prefix. The caller seeks it first, and closes it.
func (v *View) OpenVersionCursor(bucket model.BucketID, prefix string, includesHistory bool) *VersionCursor {
	cursor := &VersionCursor{
		current: v.openTableCursor(rows.TableCurrent, bucket, prefix), history: tableCursor{reader: &v.Reader},
	}
	if includesHistory {
		cursor.history = v.openTableCursor(rows.TableHistory, bucket, prefix)
	}
	return cursor
}

// Close releases the iterators.
func (c *VersionCursor) Close() {
	c.current.close()
	c.history.close()
}

func (c *VersionCursor) getHead() *tableCursor {
	if c.history.IsValid() && (!c.current.IsValid() || c.history.key < c.current.key) {
		return &c.history
	}
	return &c.current
}

func (c *VersionCursor) getReadBytes() int { return c.current.readBytes + c.history.readBytes }

// IsValid reports whether the cursor is at a version.
func (c *VersionCursor) IsValid() bool { return c.getHead().IsValid() }

// GetKey returns the object key of the version.
func (c *VersionCursor) GetKey() string { return c.getHead().key }

// Advance moves to the next version.
func (c *VersionCursor) Advance() {
	head := c.getHead()
	c.previousKey = head.key
	head.Advance()
}

// SeekKey moves to the first version whose object key is at least key.
func (c *VersionCursor) SeekKey(key string) {
	c.current.SeekKey(key)
	c.history.SeekKey(key)
}

// SeekAfter moves to the versions of key that are older than version. With model.LatestVersion it
// moves past all of them.
func (c *VersionCursor) SeekAfter(key string, version model.VersionID) {
	if version == model.LatestVersion {
		c.SeekKey(key + "\x00")
		return
	}
	c.SeekKey(key)
	if !c.IsValid() || c.GetKey() != key || c.readSummary().Version < version {
		return
	}
	c.Advance()
	c.history.seekAfterSuffix(key, ^uint64(version))
}

// ReadRow returns the version at the cursor.
func (c *VersionCursor) ReadRow() *rows.Version {
	head := c.getHead()
	if row := head.reader.DecodeVersion(head.key, head.getValue(), head.table); row != nil {
		return row
	}
	return new(rows.Version)
}

// ReadRowInto is ReadRow for a long scan, which reuses row and needs only the fields that decode reads.
func (c *VersionCursor) ReadRowInto(row *rows.Version, decode rows.ManifestDecoder) {
	head := c.getHead()
	head.reader.DecodeVersionInto(row, head.key, head.getValue(), head.table, decode)
}

func (c *VersionCursor) readSummary() indexquery.ListedObject {
	head := c.getHead()
	object := head.reader.DecodeSummary(head.key, head.getValue())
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
		Origin:         object.Origin,
		StorageClass:   object.StorageClass,
		TagsReplacedAt: object.History.GetTagsReplacedAt(),
	}
}

func (c *VersionCursor) readDetails() (details indexquery.VersionDetails) {
	head := c.getHead()
	row := head.reader.DecodeVersion(head.key, head.getValue(), rows.TableHistory)
	if row == nil {
		return details // The reader has the error.
	}
	details.Lock = row.Lock
	if details.FirstVersion, details.Attributes = row.GetFirstVersion(), row.Attributes; row.History != nil {
		details.AttributesChangedAt = row.History.ChangedAt
	}
	return details
}

// endSpan checks the rows that the cursor has stepped over since its last seek.
func (c *tableCursor) endSpan() {
	c.iterator.CheckTombstones(c.spanStart, c.spanRowCount)
	c.spanRowCount = 0
}
