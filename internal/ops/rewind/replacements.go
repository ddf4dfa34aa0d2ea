package rewind

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/base/pebblelog"
	"photostore/internal/base/tempfs"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// replacementTable has the blobs that versions got after the former state, by a re-encryption or by the rewrite of a
// copy. A version that was then deleted has its bytes only in those, and neither index names them. A re-encryption
// covers every version, so the table is on a disk.
type replacementTable struct {
	files *tempfs.FS
	// database has each indexcmd.ReplaceBlobs, by its IfFirstBlob and the ID of its own first blob.
	database *pebble.DB
}

// loadReplacements takes Options.ScanLaterBatches.
func loadReplacements(scan func(visit func(*indexcmd.Batch) bool) error) (*replacementTable, error) {
	files, err := tempfs.New("")
	if err != nil {
		return nil, err
	}
	logger := pebblelog.Logger{Target: slog.New(slog.DiscardHandler), Database: "replacements"}
	database, err := pebble.Open(files.Root, &pebble.Options{FS: files, DisableWAL: true, Logger: logger})
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	table := &replacementTable{files, database}
	scanErr := scan(func(batch *indexcmd.Batch) bool {
		for _, command := range batch.Commands {
			if replacement := command.ReplaceBlobs; replacement != nil && len(replacement.Blobs) > 0 && err == nil {
				key := slices.Concat(replacement.IfFirstBlob[:], replacement.Blobs[0].ID[:])
				err = database.Set(key, codec.Marshal(replacement), pebble.NoSync)
			}
		}
		return err == nil
	})
	if err := errors.Join(err, scanErr); err != nil {
		return nil, errors.Join(fmt.Errorf("search the later log for other blobs: %w", err), table.close())
	}
	return table, nil
}

// close does nothing if t is nil.
func (t *replacementTable) close() error {
	if t == nil {
		return nil
	}
	return errors.Join(t.database.Close(), t.files.Close())
}

// listSuccessors returns a copy of object for each list of blobs that has directly replaced its own. The index may
// have refused a replacement, but its blobs have the same content all the same.
func (t *replacementTable) listSuccessors(object *model.Object) (successors []*model.Object, err error) {
	first := object.Blobs[0].ID
	iterator, err := t.database.NewIter(&pebble.IterOptions{LowerBound: first[:]})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.First(); iterator.Valid() && model.BlobID(iterator.Key()) == first; iterator.Next() {
		var replacement indexcmd.ReplaceBlobs
		if err := codec.Unmarshal(iterator.Value(), &replacement); err != nil {
			return nil, err
		}
		successor := *object
		successor.Blobs, successor.Seals = replacement.Blobs, replacement.Seals
		successors = append(successors, &successor)
	}
	return successors, nil
}
