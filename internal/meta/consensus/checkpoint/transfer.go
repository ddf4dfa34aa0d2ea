package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/wire"
)

const (
	// A change of the source loses every file. A transfer therefore waits for a source that has failed as long as a
	// second copy of those files would take at recopyBytesPerSecond, up to maxSourceTimeout.
	recopyBytesPerSecond = 64 << 20
	maxSourceTimeout     = 15 * time.Minute
	sourceRetryDelay     = time.Second
)

var errRoundEnded = errors.New("the refresh interval has passed")

// transfer is the state of one call of Fetch. It copies in rounds, each from one checkpoint.
type transfer struct {
	Receiver
	address, directory string
	record             stagedRecord
	refresh            refreshPolicy

	mutex sync.Mutex
	// verifiedNames has the files of record that this transfer has verified.
	verifiedNames map[string]bool
	// processedBytes sums the sizes of the files that were ever added to verifiedNames.
	processedBytes int64
}

// Fetch copies a checkpoint of the member at address to directory. It keeps the complete files of an earlier call
// that was interrupted, also by a crash: all if the member still has that checkpoint, and otherwise the tables that
// its new checkpoint shares.
func (r Receiver) Fetch(ctx context.Context, address, directory string) (*wire.Checkpoint, error) {
	record, err := readStagedRecord(r.FS, directory)
	if err != nil {
		return nil, err
	}
	t := &transfer{Receiver: r, address: address, directory: directory, record: record}
	t.verifiedNames = map[string]bool{}
	if r.PrefersRecordedSource && t.computeSourceTimeout() >= sourceRetryDelay {
		t.address = record.Address
	}
	var failedAt time.Time
	for {
		startBytes := t.processedBytes
		switch err := t.runRound(ctx); {
		case err == nil:
			// An install may change the files, so they must not be resumed after it has begun.
			path := getRecordPath(directory)
			return &t.record.Checkpoint, errors.Join(r.FS.Remove(path), syncParent(r.FS, path))
		case errors.Is(err, errCorruptCopy):
			return nil, errors.Join(err, Discard(r.FS, directory))
		case errors.Is(err, errRoundEnded):
			failedAt, t.refresh.isAfterRefresh = time.Time{}, true
			r.closeCheckpoint(ctx, t.address, t.record.Checkpoint.ID)
		default:
			if failedAt.IsZero() || t.processedBytes-startBytes >= recopyBytesPerSecond {
				failedAt = time.Now()
			}
			if time.Since(failedAt)+sourceRetryDelay > t.computeSourceTimeout() || ctx.Err() != nil {
				return nil, err
			}
			t.logProgress("the snapshot transfer failed, and stays with its source", "error", err)
			if wait.Sleep(ctx, sourceRetryDelay) != nil {
				return nil, err
			}
		}
	}
}

// computeSourceTimeout returns how long the source may fail before Fetch does.
func (t *transfer) computeSourceTimeout() time.Duration {
	missing, err := listMissingFiles(t.FS, t.directory, t.record.Checkpoint.Files)
	if err != nil {
		return 0
	}
	storedBytes := sumSizes(t.record.Checkpoint.Files) - sumSizes(missing)
	return min(time.Duration(storedBytes/recopyBytesPerSecond)*time.Second, maxSourceTimeout)
}

// runRound opens a checkpoint, and copies it until it is complete or the refresh interval has passed.
func (t *transfer) runRound(ctx context.Context) error {
	if err := t.openCheckpoint(ctx); err != nil {
		return err
	}
	round := t.record.Checkpoint
	round.Files = slices.DeleteFunc(slices.Clone(round.Files),
		func(file wire.CheckpointFile) bool { return t.verifiedNames[file.Name] })
	// The oldest tables are the most likely to be in the next checkpoint. The other files never are, and zero
	// wraps around to the highest value.
	slices.SortStableFunc(round.Files, func(a, b wire.CheckpointFile) int {
		return cmp.Compare(uint64(a.TableModifiedAt)-1, uint64(b.TableModifiedAt)-1)
	})
	remainingBytes := sumSizes(round.Files)
	t.logProgress("copying a checkpoint", "index", round.Position.Index, "remaining_bytes", remainingBytes)
	var timeout time.Duration
	if t.refresh.beginRound(remainingBytes, t.processedBytes) {
		timeout = t.RefreshInterval
	}
	return t.download(ctx, t.address, &round, t.directory, downloadOptions{
		timeout: timeout,
		onVerified: func(file wire.CheckpointFile) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.verifiedNames[file.Name] = true
			t.processedBytes += file.Size
		},
	})
}

// openCheckpoint resumes the recorded checkpoint, or replaces the record by a new one.
func (t *transfer) openCheckpoint(ctx context.Context) error {
	ctx, cancel := t.applyCallTimeout(ctx)
	defer cancel()
	opened, err := wire.MethodOpenCheckpoint.Call(ctx, t.Client, t.address,
		&wire.OpenCheckpointRequest{ResumedID: t.record.Checkpoint.ID, ReceiverID: t.ID})
	if err != nil || opened.ID == t.record.Checkpoint.ID {
		return err
	}
	next := stagedRecord{Address: t.address, Checkpoint: *opened}
	shared := t.record.findSharedTables(next)
	maps.DeleteFunc(t.verifiedNames, func(name string, _ bool) bool { return !shared[name] })
	// After a failure either record may be stored, so the next round keeps no file.
	t.record = stagedRecord{}
	if err := replaceStagedRecord(t.FS, t.directory, shared, next); err != nil {
		return err
	}
	t.record = next
	return nil
}

func (t *transfer) logProgress(message string, attributes ...any) {
	if t.Logger != nil {
		t.Logger.With("source", t.address, "total_bytes", sumSizes(t.record.Checkpoint.Files)).
			Info(message, attributes...)
	}
}

// refreshPolicy ends the refreshes of a transfer once one has lost half of what its round had copied. The source's
// compactions could otherwise replace tables as fast as they are copied, and the transfer would never end.
type refreshPolicy struct {
	isDisabled, isAfterRefresh bool
	// remainingBytes and processedBytes are the arguments of the last beginRound.
	remainingBytes, processedBytes int64
}

// beginRound reports whether the round may end in a refresh.
func (p *refreshPolicy) beginRound(remainingBytes, processedBytes int64) bool {
	if p.isAfterRefresh && 2*(p.remainingBytes-remainingBytes) <= processedBytes-p.processedBytes {
		p.isDisabled = true
	}
	p.isAfterRefresh, p.remainingBytes, p.processedBytes = false, remainingBytes, processedBytes
	return !p.isDisabled
}
