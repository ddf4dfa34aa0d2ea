package fsck

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"photostore/internal/cluster/model"
)

const progressVersion = 1

// auditScope must be the same in every process that adds to one progress.
type auditScope struct {
	Cluster      model.ClusterID
	Lineage      model.Lineage
	Deep         bool
	NeedsSalvage bool
}

// progress is the results of an audit so far, and its remaining work. It is the content of Options.ProgressFile.
type progress struct {
	Version        int
	Scope          auditScope
	ManifestRanges map[int]manifestRange
	// PartitionRanges is nil until ManifestRanges is empty.
	PartitionRanges             map[int]partitionRange
	Report                      Report
	BlobCount, ReferencedCopies int64
}

func newProgress(scope auditScope, splits [][]byte) progress {
	ranges := map[int]manifestRange{}
	var cursor []byte
	for id, until := range append(splits, nil) {
		ranges[id], cursor = manifestRange{Cursor: cursor, Until: until}, until
	}
	return progress{
		Version: progressVersion, Scope: scope, ManifestRanges: ranges,
		Report: Report{Findings: []Finding{}, UnreachableNodes: map[string]string{}},
	}
}

// load reports whether path names a file. That must be the progress of an audit of scope.
func (p *progress) load(path string, scope auditScope) (isFound bool, _ error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if json.Unmarshal(encoded, p) != nil || p.Version != progressVersion || p.Report.UnreachableNodes == nil {
		return true, fmt.Errorf("%s is not a progress file of fsck with version %d", path, progressVersion)
	}
	if p.Scope != scope {
		return true, fmt.Errorf("%s belongs to an audit of %+v, and this one is of %+v; delete the file to start over",
			path, p.Scope, scope)
	}
	return true, nil
}

// save does nothing if path is empty.
func (p *progress) save(path string) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(p)
	if err != nil {
		return err
	}
	// The cursors and the findings hold object keys.
	if err := renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return fmt.Errorf("store the progress in %s: %w", path, err)
	}
	return nil
}

func removeProgress(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
