package hugepages

import (
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseCode asks the kernel to keep the executable's code in huge pages of the page cache, which all its processes
// share. That saves a node 2% of its CPU time for small requests (journal/runtime-settings.md). Call it before Disable.
//
// The pages stay small if the kernel lacks huge pages for files, or if another process is collapsing the same ones.
func CollapseCode() {
	for _, mapping := range listCodeMappings() {
		size := mapping.EndAddr - mapping.StartAddr
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, size, unix.MADV_COLLAPSE)
	}
}

// listCodeMappings returns the executable mappings of files, or none if /proc is unreadable.
func listCodeMappings() []*procfs.ProcMap {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	return slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return !mapping.Perms.Execute || mapping.Inode == 0
	})
}
