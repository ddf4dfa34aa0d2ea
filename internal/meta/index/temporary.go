package index

import (
	"context"
	"errors"
	"os"

	"photostore/internal/cluster/model"
)

// UseTemporary passes an empty index in config.Directory to use, and then removes that directory.
func UseTemporary(config Config, use func(*Index) error) (err error) {
	if err := os.RemoveAll(config.Directory); err != nil {
		return err
	}
	temporary, err := Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, temporary.Close(), os.RemoveAll(config.Directory)) }()
	return use(temporary)
}

// ComputeRowChecksum returns the checksum of every replicated row, without the group and its members, which a restore
// replaces. It erases those from x, so x must not be used by a member afterwards.
func (x *Index) ComputeRowChecksum(ctx context.Context) (uint64, error) {
	if _, err := x.Apply(nil, model.AppliedPosition{Index: x.GetPosition().Index}); err != nil {
		return 0, err
	}
	return x.PrepareChecksum()(ctx)
}
