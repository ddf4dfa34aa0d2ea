package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/codec"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/rows"
)

// The key filter is stored, so that a member need not scan all keys after a start or an install.
// Its rows belong to one member, and reach another only in a checkpoint. No command or query reads
// them, and the checksum leaves them out.
//
//  1. Each transaction logs the hashes of the keys that it creates, in one row with the next
//     sequence number.
//  2. When the log has grown, or the filter was rebuilt, Apply takes a sequence number S and copies
//     the filter, a few chunks in each transaction.
//  3. The transaction that writes the last chunk makes S the stored copy, and deletes the older
//     copies and the log before S.
//
// Invariant: each key of rows.TableCurrent is in the stored copy or in the log from its S on. The filter had
// every key that existed at step 2, and never clears a bit. The log has every later key, because its
// row is written atomically with the key. A crash before step 3 leaves the previous copy and its log.

const (
	// minStoredKeyCount keys are scanned in about a second, so a smaller filter is not stored.
	minStoredKeyCount = 1 << 20
	// A new copy is due when the log has 1/filterLogDivisor of the filter's capacity. That writes 40 bytes
	// of chunks for each created key.
	filterLogDivisor = 32
	wordBytes        = 8
	wordsPerChunk    = 4 << 10
	// The rate of a copy, and the most that one transaction writes.
	chunksPerSecond      = 128
	chunksPerTransaction = 32
)

// filterCopy describes the rows of rows.TableFilterChunk that have its Sequence.
type filterCopy struct {
	Sequence  uint64 `cbor:"1,keyasint"`
	WordCount int    `cbor:"2,keyasint"`
	Capacity  int64  `cbor:"3,keyasint"`
	// KeyCount is the filter's count at step 2.
	KeyCount int64 `cbor:"4,keyasint"`
}

// filterStore belongs to Apply.
type filterStore struct {
	tuning  Tuning
	limiter *rate.Limiter
	// isLogging is set from the start of the first copy on.
	isLogging    bool
	nextSequence uint64
	// createdHashes is the next row of the log.
	createdHashes []byte

	// source is the filter of newestCopy, which is complete once copiedWordCount has reached its WordCount.
	source          *keyFilter
	newestCopy      filterCopy
	copiedWordCount int
}

func (s *filterStore) logCreatedKey(hash uint64) {
	if s.isLogging {
		s.createdHashes = binary.LittleEndian.AppendUint64(s.createdHashes, hash)
	}
}

func (s *filterStore) isCopying() bool { return s.copiedWordCount < s.newestCopy.WordCount }

func (s *filterStore) isCopyDue(filter *keyFilter) bool {
	minKeyCount := int64(cmp.Or(s.tuning.minStoredKeyCount, s.tuning.selectFilterSize(minStoredKeyCount)))
	if filter != s.source {
		return s.isLogging || filter.capacity >= minKeyCount
	}
	loggedCount := filter.keyCount.Load() - s.newestCopy.KeyCount
	return !s.isCopying() && loggedCount >= max(filter.capacity/filterLogDivisor, minKeyCount)
}

// storeFilter does the three steps. It follows the last command of each transaction.
func (f *keyFilters) storeFilter(writer apply.Writer) {
	store, filter := &f.store, f.current
	if len(store.createdHashes) > 0 {
		writer.SetRow(rows.TableFilterLog.EncodeNumber(store.nextSequence), store.createdHashes)
		store.nextSequence++
		store.createdHashes = nil
	}
	if filter == nil {
		return
	}
	if store.isCopyDue(filter) {
		store.nextSequence++
		store.isLogging, store.source, store.copiedWordCount = true, filter, 0
		store.newestCopy = filterCopy{
			Sequence: store.nextSequence, WordCount: len(filter.words),
			Capacity: filter.capacity, KeyCount: filter.keyCount.Load(),
		}
	}
	if store.tuning.isFilterSynchronous() {
		if store.isCopying() {
			copyFilterChunk(store, writer)
		}
		return
	}
	for store.isCopying() && store.limiter.AllowN(time.Now(), 1) {
		copyFilterChunk(store, writer)
	}
}

func copyFilterChunk(store *filterStore, writer apply.Writer) {
	sequence, words := store.newestCopy.Sequence, store.source.words[store.copiedWordCount:]
	words = words[:min(len(words), store.tuning.selectFilterSize(wordsPerChunk))]
	chunk := make([]byte, 0, len(words)*wordBytes)
	for i := range words {
		chunk = binary.LittleEndian.AppendUint64(chunk, words[i].Load())
	}
	writer.SetRow(rows.TableFilterChunk.EncodeNumbers(sequence, uint64(store.copiedWordCount)), chunk)
	store.copiedWordCount += len(chunk) / wordBytes
	if !store.isCopying() {
		writer.SetRow(rows.TableFilterCopy.EncodePrefix(), codec.Marshal(&store.newestCopy))
		writer.DeleteRange(rows.TableFilterChunk.EncodePrefix(), rows.TableFilterChunk.EncodeNumber(sequence))
		writer.DeleteRange(rows.TableFilterLog.EncodePrefix(), rows.TableFilterLog.EncodeNumber(sequence))
	}
}

// loadKeyFilter sets x.keyFilters from the rows. It leaves the filter to a scan if none is stored, or
// the stored one is incomplete or exceeds this member's cache.
func (x *Index) loadKeyFilter(reader *rows.Reader) {
	store := &x.keyFilters.store
	*store = filterStore{tuning: x.config.Tuning, limiter: rate.NewLimiter(chunksPerSecond, chunksPerTransaction)}
	if value := reader.Get(rows.TableFilterCopy.EncodePrefix()); value != nil {
		store.isLogging = true
		if err := x.loadFilterCopy(reader, value); err != nil {
			x.config.Logger.Warn("the stored key filter is unusable and will be rebuilt", "error", err)
		}
	}
	filter := x.keyFilters.current
	for key, hashes := range reader.ScanPrefix(rows.TableFilterLog.EncodePrefix()) {
		store.nextSequence = rows.DecodeNumber(key) + 1
		for ; filter != nil && len(hashes) >= wordBytes; hashes = hashes[wordBytes:] {
			filter.addKey(binary.LittleEndian.Uint64(hashes))
		}
	}
}

// loadFilterCopy takes the row of rows.TableFilterCopy.
func (x *Index) loadFilterCopy(reader *rows.Reader, value []byte) error {
	var stored filterCopy
	if err := codec.Unmarshal(value, &stored); err != nil {
		return err
	}
	store := &x.keyFilters.store
	store.nextSequence = stored.Sequence
	if stored.WordCount <= 0 || stored.WordCount > x.getMaxFilterWordCount() || x.config.Tuning.DisablesKeyFilter {
		return nil
	}
	filter := x.newKeyFilter(stored.Capacity, stored.WordCount)
	filter.keyCount.Store(stored.KeyCount)
	if wordCount := loadFilterChunks(reader, &stored, filter); wordCount != stored.WordCount {
		filter.discard()
		return fmt.Errorf("its chunks have %d words, expected %d", wordCount, stored.WordCount)
	}
	x.config.Logger.Info("loaded the stored key filter", "bytes", stored.WordCount*wordBytes)
	x.keyFilters.current = filter
	store.source, store.newestCopy, store.copiedWordCount = filter, stored, stored.WordCount
	return nil
}

// loadFilterChunks returns the number of words before the first missing chunk.
func loadFilterChunks(reader *rows.Reader, stored *filterCopy, filter *keyFilter) (wordCount int) {
	// An interrupted copy of a larger filter may have had the same sequence number.
	end := rows.TableFilterChunk.EncodeNumbers(stored.Sequence, uint64(stored.WordCount))
	for key, chunk := range reader.ScanRange(rows.TableFilterChunk.EncodeNumber(stored.Sequence), end) {
		if binary.BigEndian.Uint64(key[rows.NumberKeySize:]) != uint64(wordCount) {
			break
		}
		for ; len(chunk) >= wordBytes && wordCount < stored.WordCount; chunk = chunk[wordBytes:] {
			filter.words[wordCount].Store(binary.LittleEndian.Uint64(chunk))
			wordCount++
		}
	}
	return wordCount
}
