package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

const fileVersion = 1

type fileContent struct {
	Version int      `json:"version"`
	Groups  []*Group `json:"groups"`
}

// WriteFile stores groups as gzip-compressed JSON.
func WriteFile(path string, groups []*Group) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(fileContent{fileVersion, groups}),
		compressor.Close(), file.Close())
}

// ReadFile returns the groups that WriteFile stored.
func ReadFile(path string) ([]*Group, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var stored fileContent
	if err := json.NewDecoder(decompressor).Decode(&stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if stored.Version != fileVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, stored.Version, fileVersion)
	}
	return stored.Groups, nil
}
