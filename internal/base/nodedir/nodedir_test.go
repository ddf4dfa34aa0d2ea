package nodedir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestDirectoryOnAMissingMountIsRefused(t *testing.T) {
	root := resolveLinks(t.TempDir())
	require.NoError(t, os.Symlink("disk 2/data", filepath.Join(root, "link")))
	require.NoError(t, os.Symlink("loop", filepath.Join(root, "loop")))
	configured := strings.ReplaceAll(`
UUID=0 / ext4 defaults 0 1
UUID=1 ROOT/disk1 xfs nofail 0 2
UUID=2	ROOT/disk\0402/ xfs nofail 0 2
#UUID=3 ROOT/disk3 xfs nofail 0 2
ROOT/disk3 ROOT/disk3 none bind 0 0
/swapfile none swap sw 0 0
`, "ROOT", root)
	active := []*procfs.MountInfo{
		{MountID: 1, MajorMinorVer: "8:0", Root: "/", MountPoint: "/"},
		{MountID: 2, ParentID: 1, MajorMinorVer: "8:16", Root: "/", MountPoint: root + "/disk1"},
		// systemd mounts each path of ReadWritePaths= on itself, whether a disk is mounted there or not.
		{MountID: 3, ParentID: 2, MajorMinorVer: "8:16", Root: "/", MountPoint: root + "/disk1"},
		{MountID: 4, ParentID: 1, MajorMinorVer: "8:0", Root: root + `/disk\0402`, MountPoint: root + `/disk\0402`},
		{MountID: 5, ParentID: 4, MajorMinorVer: "0:30", Root: "/", MountPoint: root + `/disk\0402/inner`},
	}
	for _, name := range []string{"disk1", "disk1/data", "disk3/data", "disk 20", "disk 2/inner/data", "loop"} {
		require.NoError(t, checkMountTables(filepath.Join(root, name), configured, active), name)
	}
	for _, name := range []string{"disk 2", "disk 2/data", "link", "link/deeper"} {
		err := checkMountTables(filepath.Join(root, name), configured, active)
		require.ErrorContains(t, err, "disk 2, but it is not mounted", name)
	}
}

func FuzzListMountPoints(f *testing.F) {
	f.Add("UUID=1 /srv/a\\040b xfs\n# comment\nnone")
	f.Fuzz(func(t *testing.T, table string) {
		for _, point := range listMountPoints(table) {
			require.True(t, filepath.IsAbs(point), point)
		}
	})
}
