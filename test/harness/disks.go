package harness

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/stretchr/testify/require"
)

// Wipe kills the node if it is running, and removes its directory.
func (c *Cluster) Wipe(name string) {
	c.t.Helper()
	c.Kill(name)
	require.NoError(c.t, os.RemoveAll(c.Dev.GetNodeDirectory(name)))
}

// SnapshotDisk copies the directory of a node that is stopped or paused, for RollBackDisk.
func (c *Cluster) SnapshotDisk(name string) (snapshotDirectory string) {
	c.t.Helper()
	snapshotDirectory = c.t.TempDir()
	require.NoError(c.t, os.CopyFS(snapshotDirectory, os.DirFS(c.Dev.GetNodeDirectory(name))))
	return snapshotDirectory
}

// RollBackDisk kills the node if it is running, and replaces its directory with a snapshot.
func (c *Cluster) RollBackDisk(name, snapshotDirectory string) {
	c.t.Helper()
	c.Wipe(name)
	require.NoError(c.t, os.CopyFS(c.Dev.GetNodeDirectory(name), os.DirFS(snapshotDirectory)))
}

// Location is a position in one of a node's files.
type Location struct {
	Path   string
	Offset int64
}

// FindBytes returns the first occurrence of pattern in each of the node's files. A short piece of
// a random object locates its replicas, because sealed records are also searched decrypted. The
// piece must not cross a multiple of model.BlockContentSize.
func (c *Cluster) FindBytes(name string, pattern []byte) []Location {
	c.t.Helper()
	return selectFirstOfEachFile(c.findAllBytes(name, pattern))
}

// findAllBytes is FindBytes with every occurrence. A file can hold an object twice, because a gateway writes a blob
// again under a new ID if its placement has changed before the commit.
func (c *Cluster) findAllBytes(name string, pattern []byte) []Location {
	c.t.Helper()
	keys := c.readDataKeys()
	return c.searchFiles(name, pattern, func(content []byte) []byte {
		if bytes.Contains(content, pattern) {
			return content
		}
		return decryptRecords(content, keys)
	})
}

// FindStoredBytes is FindBytes without decryption.
func (c *Cluster) FindStoredBytes(name string, pattern []byte) []Location {
	c.t.Helper()
	return selectFirstOfEachFile(c.searchFiles(name, pattern, func(content []byte) []byte { return content }))
}

func selectFirstOfEachFile(locations []Location) []Location {
	return slices.CompactFunc(locations, func(a, b Location) bool { return a.Path == b.Path })
}

// ReadStoredBytes returns size bytes from location, as the disk holds them.
func (c *Cluster) ReadStoredBytes(location Location, size int) []byte {
	c.t.Helper()
	content, err := os.ReadFile(location.Path)
	require.NoError(c.t, err)
	return content[location.Offset:][:size]
}

func (c *Cluster) searchFiles(name string, pattern []byte, decode func(content []byte) []byte) []Location {
	c.t.Helper()
	var locations []Location
	require.NoError(c.t,
		filepath.WalkDir(c.Dev.GetNodeDirectory(name), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			decoded := decode(content)
			for _, rest, isFound := bytes.Cut(decoded, pattern); isFound; _, rest, isFound = bytes.Cut(rest, pattern) {
				locations = append(locations, Location{path, int64(len(decoded) - len(rest) - len(pattern))})
			}
			if os.IsNotExist(err) {
				return nil // A running node removed the file.
			}
			return err
		}))
	return locations
}

// ListHolders returns the data nodes whose files contain pattern.
func (c *Cluster) ListHolders(pattern []byte) []string {
	c.t.Helper()
	var names []string
	for _, name := range c.ListNames(RoleData) {
		if len(c.FindBytes(name, pattern)) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// WaitForHolders returns ListHolders once it has count nodes. A hedged write leaves surplus copies until they are
// collected.
func (c *Cluster) WaitForHolders(pattern []byte, count int) (holders []string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		if holders = c.ListHolders(pattern); len(holders) != count {
			return fmt.Errorf("%v hold the pattern, expected %d nodes", holders, count)
		}
		return nil
	})
	return holders
}

// CorruptBytes inverts the first byte of each occurrence of pattern in the node's files, which must contain it.
func (c *Cluster) CorruptBytes(name string, pattern []byte) {
	c.t.Helper()
	locations := c.findAllBytes(name, pattern)
	require.NotEmpty(c.t, locations, "%s does not hold the pattern", name)
	for _, location := range locations {
		c.OverwriteBytes(location, []byte{^c.ReadStoredBytes(location, 1)[0]})
	}
}

// CorruptEveryCopy is CorruptBytes for each pattern on each data node. The nodes are paused for the
// writes, because the scrub could otherwise repair the first copy from the last.
func (c *Cluster) CorruptEveryCopy(patterns ...[]byte) {
	c.t.Helper()
	names := c.ListNames(RoleData)
	invertedBytes := map[Location]byte{}
	for _, name := range names {
		for _, pattern := range patterns {
			locations := c.findAllBytes(name, pattern)
			require.NotEmpty(c.t, locations, "%s does not hold the pattern", name)
			for _, location := range locations {
				invertedBytes[location] = ^c.ReadStoredBytes(location, 1)[0]
			}
		}
	}
	c.Pause(names...)
	defer c.Resume(names...)
	for location, inverted := range invertedBytes {
		c.OverwriteBytes(location, []byte{inverted})
	}
}

// OverwriteBytes writes content at location.
func (c *Cluster) OverwriteBytes(location Location, content []byte) {
	c.t.Helper()
	file, err := os.OpenFile(location.Path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	_, err = file.WriteAt(content, location.Offset)
	require.NoError(c.t, err)
}

// TamperWithSyncs attaches strace, which applies injection to every fsync and fdatasync of the node.
func (c *Cluster) TamperWithSyncs(name, injection string) (detach func()) {
	tracer := NewCommand(c.t, nil, "strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync",
		"--inject=fsync,fdatasync:"+injection, "--attach="+strconv.Itoa(c.GetNode(name).PID))
	require.NoError(c.t, tracer.Start())
	return func() {
		_ = tracer.Process.Signal(syscall.SIGTERM) // The tracer has exited if the node has.
		_ = tracer.Wait()
	}
}
