package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"photostore/internal/ops/bench"
)

// readBackReport is the outcome of a read-back. Its methods accept nil, for a run without one.
type readBackReport struct {
	KeyCount int    `json:"key_count"`
	Error    string `json:"error,omitempty"`
}

func runReadBack(
	ctx context.Context, generator *bench.Generator, shard bench.Shard, earlier []bench.Acknowledgements,
) *readBackReport {
	keyCount, err := generator.ReadBack(ctx, shard, earlier...)
	if err != nil {
		return &readBackReport{KeyCount: keyCount, Error: err.Error()}
	}
	return &readBackReport{KeyCount: keyCount}
}

func (r *readBackReport) getError() error {
	if r == nil || r.Error == "" {
		return nil
	}
	return fmt.Errorf("read-back failed: %s", r.Error)
}

func (r *readBackReport) printSuccess() {
	if r != nil && r.Error == "" {
		fmt.Printf("read-back: all %d keys are correct\n", r.KeyCount)
	}
}

// printReadBack prints the output of --read-back-only.
func (f *benchOutputFlags) printReadBack(report *readBackReport) error {
	if f.JSON {
		return errors.Join(printJSON(report), report.getError())
	}
	report.printSuccess()
	return report.getError()
}

func saveAcknowledgements(path string, acknowledged bench.Acknowledgements) error {
	content, err := json.Marshal(acknowledged)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

func loadAcknowledgements(paths []string) ([]bench.Acknowledgements, error) {
	loaded := make([]bench.Acknowledgements, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(content, &loaded[index]); err != nil || loaded[index].Version == 0 {
			return nil, errors.Join(fmt.Errorf("%s was not written by --acknowledgement-file", path), err)
		}
	}
	return loaded, nil
}
