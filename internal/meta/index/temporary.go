package index

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/tempfs"
	"photostore/internal/cluster/model"
)

// UseTemporary passes an empty index to use, and then removes its files. If config.Directory is empty, they are
// unlinked files in os.TempDir, so that no key stays there however the process ends.
func UseTemporary(config Config, use func(*Index) error) (err error) {
	if config.Directory == "" {
		files, err := tempfs.New("")
		if err != nil {
			return err
		}
		config.FS, config.Directory = files, files.Root
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	if err := config.FS.RemoveAll(config.Directory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, config.FS.RemoveAll(config.Directory)) }()
	temporary, err := Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, temporary.Close()) }()
	return use(temporary)
}

// GetStagingDirectory returns where the function of UseTemporary may prepare the files for Install.
func (x *Index) GetStagingDirectory() (vfs.FS, string) {
	return x.config.FS, x.config.FS.PathJoin(x.config.Directory, "staged")
}

// ComputeRowChecksum returns the checksum of every replicated row, without the group and its members, which a restore
// replaces. It erases those from x, so x must not be used by a member afterwards.
func (x *Index) ComputeRowChecksum(ctx context.Context) (uint64, error) {
	if _, err := x.Apply(nil, model.AppliedPosition{Index: x.GetPosition().Index}); err != nil {
		return 0, err
	}
	return x.PrepareChecksum()(ctx)
}
