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
)

// The mount tables, which have the same format.
const (
	configuredMountsPath = "/etc/fstab"
	activeMountsPath     = "/proc/self/mounts"
)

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
			return fmt.Errorf("a new node needs an empty directory, but %s contains %q", path, name)
		}
	}
	return nil
}

// CheckMounted returns an error if /etc/fstab lists a file system at or above path that is not
// mounted. The directory would look empty, and the node would start as a new one on another disk.
func CheckMounted(path string) error {
	configured, configuredErr := os.ReadFile(configuredMountsPath)
	active, activeErr := os.ReadFile(activeMountsPath)
	if configuredErr != nil || activeErr != nil {
		return nil // A container may have neither table.
	}
	return checkMountTables(path, string(configured), string(active))
}

func checkMountTables(path, configured, active string) error {
	path, activePoints := resolveLinks(path), listMountPoints(active)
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

// listMountPoints returns the mount points in a table of the format of fstab(5).
func listMountPoints(table string) []string {
	unescaper := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	var points []string
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(unescaper.Replace(fields[1])))
		}
	}
	return points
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
