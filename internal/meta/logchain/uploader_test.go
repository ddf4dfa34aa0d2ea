package logchain

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// newSlowUploader returns an uploader whose uploads take an hour, and the errors with which they have ended.
func newSlowUploader(stopped chan struct{}) (*Uploader, chan error) {
	outcomes := make(chan error, 2)
	upload := func(ctx context.Context, id *recoverylog.CheckpointID) (*recoverylog.CheckpointRef, error) {
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
		}
		outcomes <- context.Cause(ctx)
		return &recoverylog.CheckpointRef{ID: *id, ErasedUntil: 9}, ctx.Err()
	}
	getPending := func() recoverylog.CheckpointID { return 0 }
	return &Uploader{Upload: upload, GetPending: getPending, Stopped: stopped}, outcomes
}

// startAndLeaveUpload ends its call after a minute, like a leader that loses its term.
func startAndLeaveUpload(t *testing.T, uploader *Uploader, id recoverylog.CheckpointID) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := uploader.AwaitCheckpoint(ctx, &wire.AwaitCheckpointRequest{ID: id, StartsUpload: true, MaxErasedUntil: 5})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestLaterLeaderReceivesTheOutcomeOfAnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploader, outcomes := newSlowUploader(nil)
		startedAt := time.Now()
		startAndLeaveUpload(t, uploader, 1)
		_, err := uploader.AwaitCheckpoint(t.Context(), &wire.AwaitCheckpointRequest{ID: 2})
		require.Equal(t, model.CodeNotFound, model.CodeOf(err))
		for range 2 {
			uploaded, err := uploader.AwaitCheckpoint(t.Context(), &wire.AwaitCheckpointRequest{ID: 1})
			require.NoError(t, err)
			require.Equal(t, &recoverylog.CheckpointRef{ID: 1, ErasedUntil: 5}, uploaded)
			require.Equal(t, time.Hour, time.Since(startedAt))
		}
		require.Len(t, outcomes, 1)
	})
}

func TestUploadEndsWithALaterUploadAndWithItsMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopped := make(chan struct{})
		uploader, outcomes := newSlowUploader(stopped)
		startAndLeaveUpload(t, uploader, 1)
		startAndLeaveUpload(t, uploader, 2)
		require.ErrorIs(t, <-outcomes, errUploadReplaced)
		close(stopped)
		require.ErrorIs(t, <-outcomes, context.Canceled)
	})
}

func TestUploadEndsOnceItsCheckpointIsNoLongerPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploader, outcomes := newSlowUploader(nil)
		startedAt := time.Now()
		// The index of the member has checkpoint 1 as the pending one only in the second minute.
		uploader.GetPending = func() recoverylog.CheckpointID {
			return recoverylog.CheckpointID(time.Since(startedAt) / time.Minute)
		}
		startAndLeaveUpload(t, uploader, 1)
		require.ErrorIs(t, <-outcomes, errUploadReplaced)
		require.Equal(t, 2*time.Minute, time.Since(startedAt))
	})
}

// failingStore fails with code until recoversAt.
type failingStore struct {
	code       model.Code
	recoversAt time.Time
}

func (s failingStore) WriteRecoveryBlob(
	_ context.Context, owner indexcmd.AddRecoveryBlob, _ []byte,
) (indexcmd.AddRecoveryBlob, error) {
	if time.Now().Before(s.recoversAt) {
		return owner, model.Errorf(s.code, "injected failure")
	}
	return owner, nil
}

func TestUploadRetriesABlobOnlyAfterTransientErrors(t *testing.T) {
	export := func(_ context.Context, writer io.Writer) (model.EntryID, error) {
		_, err := writer.Write([]byte("files"))
		return model.EntryID{}, err
	}
	for _, test := range []struct {
		code      model.Code
		outage    time.Duration
		isSuccess bool
	}{
		{model.CodeUnavailable, time.Minute, true},
		{model.CodeOutcomeUnknown, time.Minute, true},
		{model.CodeUnavailable, 2 * blobRetryTimeout, false},
		{model.CodeConflict, time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, err := UploadCheckpoint(t.Context(), failingStore{test.code, time.Now().Add(test.outage)}, 1, 3, export)
			require.Equal(t, test.isSuccess, err == nil, "%+v: %v", test, err)
		})
	}
}
