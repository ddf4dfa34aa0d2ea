// Package nodedir decides whether a node may create its files in a directory.
package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const configuredMountsPath = "/etc/fstab"

// ErrNotEmpty marks the error of CheckEmpty for a directory that it could list.
var ErrNotEmpty = errors.New("a new node needs an empty directory")

var pathUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// CheckEmpty returns an error if the directory has an entry other than hidden ones, lost+found and
// those that isOwn accepts. An absent directory is empty.
func CheckEmpty(fileSystem vfs.FS, path string, isOwn func(name string) bool) error {
	names, err := fileSystem.List(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, ".") && name != "lost+found" && !isOwn(name) {
			return fmt.Errorf("%w, but %s contains %q", ErrNotEmpty, path, name)
		}
	}
	return nil
}

// CheckMounted returns an error if /etc/fstab lists a file system at or above path that is not
// mounted. The directory would look empty, and the node would start as a new one on another disk.
func CheckMounted(path string) error {
	configured, configuredErr := os.ReadFile(configuredMountsPath)
	active, activeErr := procfs.GetMounts()
	if configuredErr != nil || activeErr != nil {
		return nil // A container may have neither table.
	}
	return checkMountTables(path, string(configured), active)
}

// listActivePoints leaves out each directory that is only mounted on itself, as systemd does for ReadWritePaths=.
func listActivePoints(mounts []*procfs.MountInfo) (points []string) {
	for _, mount := range mounts {
		isOnItself := slices.ContainsFunc(mounts, func(parent *procfs.MountInfo) bool {
			relativePath, err := filepath.Rel(parent.MountPoint, mount.MountPoint)
			return err == nil && parent != mount && parent.MountID == mount.ParentID &&
				parent.MajorMinorVer == mount.MajorMinorVer && filepath.Join(parent.Root, relativePath) == mount.Root
		})
		if !isOnItself {
			points = append(points, pathUnescaper.Replace(mount.MountPoint))
		}
	}
	return points
}

func checkMountTables(path, configured string, active []*procfs.MountInfo) error {
	path, activePoints := resolveLinks(path), listActivePoints(active)
	// The deepest mount point decides, since it hides the file systems above it.
	configuredPoints := listMountPoints(configured)
	for index, point := range configuredPoints {
		configuredPoints[index] = resolveLinks(point)
	}
	for ancestor := path; ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		if slices.Contains(activePoints, ancestor) {
			break
		}
		if slices.Contains(configuredPoints, ancestor) {
			return fmt.Errorf(
				"%s lists a file system at %s, but it is not mounted: mount it before starting a node in %s",
				configuredMountsPath, ancestor, path)
		}
	}
	return nil
}

// listMountPoints returns the mount points in a table of the format of fstab(5), other than mounts on themselves.
func listMountPoints(table string) []string {
	var points []string
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) &&
			filepath.Clean(fields[0]) != filepath.Clean(fields[1]) {
			points = append(points, filepath.Clean(pathUnescaper.Replace(fields[1])))
		}
	}
	return points
}

// IsInMemory reports whether path, which need not exist yet, is on a tmpfs or a ramfs. It is false if that is unknown.
func IsInMemory(path string) bool {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return IsInMemory(parent)
	}
	return err == nil && (fileSystem.Type == unix.TMPFS_MAGIC || fileSystem.Type == unix.RAMFS_MAGIC)
}

// resolveLinks returns the absolute form of path without symbolic links, as far as path exists.
func resolveLinks(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	// A link into a missing mount dangles, which EvalSymlinks refuses to follow.
	const maxLinkCount = 40
	remainder := ""
	for linkCount := 0; linkCount < maxLinkCount && path != filepath.Dir(path); {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			return filepath.Join(resolved, remainder)
		}
		target, err := os.Readlink(path)
		switch {
		case err != nil:
			path, remainder = filepath.Dir(path), filepath.Join(filepath.Base(path), remainder)
		case filepath.IsAbs(target):
			path, linkCount = filepath.Clean(target), linkCount+1
		default:
			path, linkCount = filepath.Join(filepath.Dir(path), target), linkCount+1
		}
	}
	return filepath.Join(path, remainder)
}
