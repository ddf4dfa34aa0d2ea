// Package tableread reads single keys from the table files of a Pebble database, with one file read.
//
// Pebble's own read opens an iterator in each level, and passes every block through its cache. When the
// database is much larger than memory, the data blocks are never read again, but evict the index blocks,
// and without cgo they are garbage. This package keeps each table's Bloom filter and a compact form of
// its index blocks in memory, and reads a data block into a reused buffer. journal/table-reads.md has
// the measurements.
//
// It sees no memtable, and needs Pebble's default comparer.
package tableread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// Version is the set of tables that a database had at one moment. It is safe for concurrent use.
type Version struct {
	// runs holds sequences of tables in key order. An earlier run has the newer entries of a key.
	runs [][]tableRange
	// IsPartial means that the context of LoadVersion ended before every table that fits was opened.
	IsPartial bool
}

// tableRange has a nil table if that is not open.
type tableRange struct {
	// end is exclusive.
	smallest, end []byte
	table         *table
}

// findRange returns the table of run whose bounds include key, or nil.
func findRange(run []tableRange, key []byte) *tableRange {
	position := sort.Search(len(run), func(i int) bool { return bytes.Compare(run[i].end, key) > 0 })
	if position == len(run) || bytes.Compare(run[position].smallest, key) > 0 {
		return nil
	}
	return &run[position]
}

// MayContain is false only if no table has an entry of key. It reads no file.
func (v *Version) MayContain(key []byte) bool {
	return slices.ContainsFunc(v.runs, func(run []tableRange) bool {
		found := findRange(run, key)
		return found != nil && (found.table == nil || found.table.mayContain(key))
	})
}

// AppendValue appends the value of key to buffer, or nothing if the key is absent. It reports false if
// a table is not open or cannot be read. The caller then asks Pebble, which also reports any corruption.
func (v *Version) AppendValue(buffer, key []byte) (extended []byte, isKnown bool) {
	for _, run := range v.runs {
		found := findRange(run, key)
		if found == nil {
			continue
		} else if found.table == nil {
			return buffer, false
		}
		if extended, isFound, err := found.table.appendValue(buffer, key); isFound || err != nil {
			return extended, err == nil
		}
	}
	return buffer, true
}

// Config configures a Loader.
type Config struct {
	Database *pebble.DB
	// Options and Directory are those with which Database was opened.
	Options   *pebble.Options
	Directory string
	// A Version answers for the keys from LowerBound to before UpperBound.
	LowerBound, UpperBound []byte
	// No further table is opened once the open ones have reached MaxMemoryBytes or MaxTableCount. The last
	// level stops an eighth earlier, because many more reads pass through a table of an upper level.
	MaxMemoryBytes int64
	MaxTableCount  int
}

// Loader keeps the tables of its last two versions open. It is not safe for concurrent use.
type Loader struct {
	config Config
	// mutex guards tables and memoryBytes against the workers of LoadVersion.
	mutex sync.Mutex
	// tables belongs to the newest version. A table that could not be opened is nil, and is not tried again.
	tables      map[pebble.TableNum]*table
	memoryBytes int64
	// replacedTables are those that only the version before it has.
	replacedTables []*table
}

// NewLoader returns a loader, which the caller closes before the database.
func NewLoader(config Config) *Loader {
	config.Options = config.Options.Clone()
	config.Options.EnsureDefaults()
	return &Loader{config: config}
}

// GetMemoryBytes returns the memory of the newest version's tables.
func (l *Loader) GetMemoryBytes() int64 { return l.memoryBytes }

// LoadVersion returns the database's current tables, of which it opens the new ones with workerCount
// goroutines, from the upper levels down, until ctx ends. A version that comes with an error is valid, but lacks some
// open tables.
func (l *Loader) LoadVersion(ctx context.Context, workerCount int) (*Version, error) {
	levels, err := l.config.Database.SSTables(pebble.WithKeyRangeFilter(l.config.LowerBound, l.config.UpperBound))
	if err != nil {
		return nil, err
	}
	runs := append(groupOverlappingTables(levels[0]), levels[1:]...)
	closeErr := l.retainTables(runs)

	version := &Version{}
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for position, descriptions := range runs {
		run := make([]tableRange, len(descriptions))
		for i := range descriptions {
			description := &descriptions[i]
			opened, isDue := l.findTable(description, position == len(runs)-1)
			run[i] = tableRange{description.Smallest.UserKey, computeEnd(description), opened}
			if isDue && ctx.Err() != nil {
				version.IsPartial = true
			} else if isDue {
				workers.Go(func() error { return l.openTable(description, &run[i]) })
			}
		}
		if len(run) > 0 {
			version.runs = append(version.runs, run)
		}
	}
	return version, errors.Join(closeErr, workers.Wait())
}

// computeEnd returns the first key after a table. One that ends with a range deletion has that as its largest key.
func computeEnd(description *pebble.SSTableInfo) []byte {
	if description.Largest.IsExclusiveSentinel() {
		return description.Largest.UserKey
	}
	return append(slices.Clip(description.Largest.UserKey), 0)
}

// groupOverlappingTables returns the tables of level 0 as runs. Pebble lists them from the oldest to the newest.
func groupOverlappingTables(descriptions []pebble.SSTableInfo) (runs [][]pebble.SSTableInfo) {
	for _, description := range slices.Backward(descriptions) {
		overlaps := func(other pebble.SSTableInfo) bool {
			return bytes.Compare(other.Smallest.UserKey, description.Largest.UserKey) <= 0 &&
				bytes.Compare(description.Smallest.UserKey, other.Largest.UserKey) <= 0
		}
		depth := len(runs)
		for depth > 0 && !slices.ContainsFunc(runs[depth-1], overlaps) {
			depth--
		}
		if depth == len(runs) {
			runs = append(runs, nil)
		}
		runs[depth] = append(runs[depth], description)
	}
	for _, run := range runs {
		slices.SortFunc(run, func(a, b pebble.SSTableInfo) int {
			return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
		})
	}
	return runs
}

// retainTables closes the replaced tables, and replaces those that runs lacks.
func (l *Loader) retainTables(runs [][]pebble.SSTableInfo) (err error) {
	for _, replaced := range l.replacedTables {
		err = errors.Join(err, replaced.close())
	}
	previous := l.tables
	l.tables, l.replacedTables = make(map[pebble.TableNum]*table, len(previous)), nil
	for _, descriptions := range runs {
		for i := range descriptions {
			number := descriptions[i].FileNum
			if known, isKnown := previous[number]; isKnown {
				l.tables[number] = known
				delete(previous, number)
			}
		}
	}
	for _, replaced := range previous {
		if replaced != nil {
			l.replacedTables = append(l.replacedTables, replaced)
			l.memoryBytes -= replaced.getMemoryBytes()
		}
	}
	return err
}

// findTable returns the open table, or reports whether it should be opened.
func (l *Loader) findTable(description *pebble.SSTableInfo, isLastLevel bool) (opened *table, isDue bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opened, isKnown := l.tables[description.FileNum]
	maxBytes, maxCount := l.config.MaxMemoryBytes, l.config.MaxTableCount
	if isLastLevel {
		maxBytes, maxCount = maxBytes-maxBytes/8, maxCount-maxCount/8
	}
	hasRoom := l.memoryBytes < maxBytes && len(l.tables) < maxCount
	return opened, !isKnown && hasRoom && !description.Virtual
}

func (l *Loader) openTable(description *pebble.SSTableInfo, target *tableRange) (err error) {
	path := l.config.Options.FS.PathJoin(l.config.Directory, fmt.Sprintf("%s.sst", description.BackingSSTNum))
	target.table, err = openTable(l.config.Options, path, target.smallest, description.Largest.UserKey)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tables[description.FileNum] = target.table
	if err == nil {
		l.memoryBytes += target.table.getMemoryBytes()
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has removed it since it was listed.
	}
	return err
}

// Close closes all tables. The versions then answer for no key that needs a read.
func (l *Loader) Close() error {
	err := l.retainTables(nil)
	return errors.Join(err, l.retainTables(nil))
}
