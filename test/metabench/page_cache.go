package main

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// listTables returns the table files of the metadata node in directory.
func listTables(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "index", "*", "*.sst")) // The pattern is valid.
	return paths
}

// evictTables drops the tables of each metadata node from the page cache.
func evictTables(directories []string) {
	for _, directory := range directories {
		for _, path := range listTables(directory) {
			// A compaction may have removed the file.
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = file.Close()
			}
		}
	}
}
