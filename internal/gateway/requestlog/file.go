package requestlog

import (
	"fmt"
	"os"
	"time"
)

// rotationCheckInterval is how long lines may still go to a file that has been renamed.
const rotationCheckInterval = time.Second

// File appends to the file at a path, and creates it again after a log rotation has moved it.
// It is not safe for concurrent use.
type File struct {
	path      string
	file      *os.File
	checkedAt time.Time
}

// OpenFile opens or creates the file at path.
func OpenFile(path string) (*File, error) {
	f := &File{path: path}
	return f, f.reopenFile()
}

func (f *File) reopenFile() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return fmt.Errorf("open the request log: %w", err)
	}
	_ = f.file.Close() // It fails for nil, on the first call.
	f.file, f.checkedAt = file, time.Now()
	return nil
}

func (f *File) Write(data []byte) (int, error) {
	if time.Since(f.checkedAt) >= rotationCheckInterval {
		if err := f.reopenFile(); err != nil {
			return 0, err
		}
	}
	return f.file.Write(data)
}
