package hungfs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSlowOperationThatMakesProgressIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		count, err := Run(vfs.NewMem(), func(view vfs.FS) (count int, err error) {
			for ; count < 10 && err == nil; count++ {
				time.Sleep(timeout - time.Second)
				_, err = view.List("/")
			}
			return count, err
		}, nil)
		require.NoError(t, err)
		require.Equal(t, 10, count)
	})
}

func TestAbandonedOperationChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, lateErrors := vfs.NewMem(), make(chan error)
		_, err := Run(files, func(view vfs.FS) (error, error) {
			time.Sleep(2 * timeout)
			return view.MkdirAll("/late", 0o700), nil
		}, func(lateErr error) { lateErrors <- lateErr })
		require.ErrorIs(t, err, ErrHung)
		require.ErrorIs(t, <-lateErrors, ErrHung)
		names, err := files.List("/")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}
