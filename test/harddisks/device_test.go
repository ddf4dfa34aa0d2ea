//go:build linux

package main

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/diskmodel"
)

func TestControlFilesSetTheDelayOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, err := newDevice(diskmodel.Simple, 1<<20)
		require.NoError(t, err)
		writeFile := func(name, content string) syscall.Errno {
			_, errno := listFiles(disk)[name].(fs.NodeWriter).Write(t.Context(), nil, []byte(content), 0)
			return errno
		}
		measureWrite := func() time.Duration {
			startTime := time.Now()
			require.Zero(t, writeFile("image", "abc"))
			return time.Since(startTime).Round(100 * time.Microsecond)
		}
		require.Zero(t, measureWrite())
		require.Equal(t, "abc", string(disk.content[:3]))
		require.Zero(t, writeFile("slowdown", "10\n"))
		require.Equal(t, syscall.EINVAL, writeFile("slowdown", "-1"))
		require.Equal(t, 67*time.Millisecond, measureWrite())
		require.Zero(t, writeFile("stall", "2s"))
		require.Equal(t, 2067*time.Millisecond, measureWrite())
	})
}
