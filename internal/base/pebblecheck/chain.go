package pebblecheck

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Chain numbers the batches of one database. Batch n sets the row of link n and deletes that of link n-1, except
// that link 0 stays. Without a gap, the rows are therefore none, or link 0 and the newest. A gap keeps the link
// before it or lacks link 0, whatever is written later.
type Chain struct {
	keyPrefix []byte
	// lastLink is zero if the database has no link.
	lastLink uint64
}

// Open is pebble.Open, but returns pebble.ErrCorruption for a database with a gap. options.FS must be set.
// The keys that begin with keyPrefix belong to the chain.
func Open(directory string, options *pebble.Options, keyPrefix []byte) (*pebble.DB, *Chain, error) {
	if err := CheckFiles(options.FS, directory); err != nil {
		return nil, nil, err
	}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, nil, err
	}
	chain := &Chain{keyPrefix: keyPrefix}
	if err = chain.loadLinks(database); err == nil && !options.ReadOnly && database.Metrics().Flush.Count == 0 {
		// Pebble opens its manifest at the first flush. It has found no log to replay, so its checkpoints
		// would have an empty manifest.
		err = database.Flush()
	}
	if err == nil && !options.ReadOnly {
		// Pebble has just flushed and removed the former logs. This write, which changes no row, makes the loss
		// of that flush a gap.
		err = database.Delete(keyPrefix, pebble.Sync)
	}
	if err != nil {
		return nil, nil, errors.Join(err, database.Close())
	}
	return database, chain, nil
}

func (c *Chain) loadLinks(database *pebble.DB) error {
	iterator, err := database.NewIter(&pebble.IterOptions{
		LowerBound: c.encodeKey(0), UpperBound: append(slices.Clip(c.keyPrefix), 0xff),
	})
	if err != nil {
		return err
	}
	var links []uint64
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		links = append(links, binary.BigEndian.Uint64(iterator.Key()[len(c.keyPrefix):]))
	}
	if err := iterator.Close(); err != nil || len(links) == 0 {
		return err
	}
	if len(links) != 2 || links[0] != 0 {
		return fmt.Errorf("%w: batches are missing: the chain has the links %v, expected 0 and one other",
			pebble.ErrCorruption, links)
	}
	c.lastLink = links[1]
	return nil
}

// Commit adds the next link to batch and commits it. Calls must not run concurrently.
func (c *Chain) Commit(batch *pebble.Batch, options *pebble.WriteOptions) (err error) {
	if c.lastLink == 0 {
		err = batch.Set(c.encodeKey(0), nil, nil)
	} else {
		// Each link is set once, so a flush can drop this tombstone together with its row.
		err = batch.SingleDelete(c.encodeKey(c.lastLink), nil)
	}
	if err := errors.Join(err, batch.Set(c.encodeKey(c.lastLink+1), nil, nil)); err != nil {
		return err
	}
	if err := batch.Commit(options); err != nil {
		return err
	}
	c.lastLink++
	return nil
}

func (c *Chain) encodeKey(link uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(c.keyPrefix), link)
}
