package objects

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/spool"
)

// applyPressure gives store a spool, and reserves pressureUtilization of its memory.
func applyPressure(t *testing.T, store *Store, spoolSize int64) {
	file, err := spool.Open(t.TempDir(), spoolSize)
	require.NoError(t, err)
	store.memory = NewMemory(MinMemoryBytes, file, nil)
	_, err = store.memory.reserveBlob(t.Context(), directionDownload, MinMemoryBytes*pressureUtilization, false)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.Equal(t, pressureUtilization, store.memory.GetUtilization())
		assert.Zero(t, file.GetUsedSize())
		file.Close()
	})
}

// callbackReader is an empty reader that calls a function.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

func TestStalledUploadHoldsNoMemoryAndArrivesIntact(t *testing.T) {
	const blobSize = model.MaxContentSize
	source := generateBytes(2*blobSize + maxUnmeteredSize + 1)
	for _, testCase := range []struct{ size, stallOffset int }{
		{maxUnmeteredSize + 1, 0}, {
			maxUnmeteredSize + 2, maxUnmeteredSize + 1,
		}, {2_000_000, 1000}, {2_000_000, 1_500_000},
		{2_000_000, 2_000_000}, {blobSize, blobSize}, {blobSize + 1, blobSize}, {len(source), blobSize + 1},
		{len(source), blobSize + 300_000}, {len(source), 2 * blobSize},
	} {
		for _, declaredSize := range []int64{int64(testCase.size), -1} {
			t.Run(fmt.Sprint(testCase, declaredSize), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store, _ := newTestStore(t)
					applyPressure(t, store, 1<<30)
					data := source[:testCase.size]
					stall := callbackReader(func() {
						time.Sleep(time.Minute)
						assert.Equal(t, pressureUtilization, store.memory.GetUtilization())
					})
					body := io.MultiReader(bytes.NewReader(data[:testCase.stallOffset]),
						stall, bytes.NewReader(data[testCase.stallOffset:]))
					object, err := putPayload(t, store, Payload{
						Reader: iotest.HalfReader(body), Size: declaredSize, MaxSize: 5 << 30,
					})
					require.NoError(t, err)
					assert.Len(t, object.Blobs, (len(data)+blobSize-1)/blobSize)
					assert.Equal(t, md5.Sum(data), object.MD5)
					requireRange(t, store, object, 0, data)
				})
			})
		}
	}
}

func TestFastUploadUnderPressureNeverTouchesTheSpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newTestStore(t)
		applyPressure(t, store, 1<<30)
		for _, size := range []int{0, 5, model.MaxContentSize + 1<<20} {
			data := generateBytes(size)
			var pieces []io.Reader
			for offset := 0; offset < size; offset += spool.ProgressSize {
				pieces = append(pieces, bytes.NewReader(data[offset:min(size, offset+spool.ProgressSize)]),
					callbackReader(func() {
						time.Sleep(spool.SlowWait / 4)
						assert.Zero(t, store.memory.spool.GetUsedSize())
					}))
			}
			object, err := putPayload(t, store, Payload{Reader: io.MultiReader(pieces...), Size: -1, MaxSize: 5 << 30})
			require.NoError(t, err)
			requireRange(t, store, object, 0, data)
		}
	})
}

func TestSpooledUploadThatFailsCommitsNothing(t *testing.T) {
	data, refusal := generateBytes(2_000_000), errors.New("the signature of a chunk differs")
	stall := callbackReader(func() { time.Sleep(time.Second) })
	for _, testCase := range []struct {
		body      io.Reader
		spoolSize int64
		expected  string
	}{
		{io.MultiReader(stall, bytes.NewReader(data), iotest.ErrReader(refusal)), 1 << 30, refusal.Error()},
		{io.MultiReader(stall, bytes.NewReader(data[1:])), 1 << 30, "1999999 of the declared"},
		{io.MultiReader(stall, bytes.NewReader(data), iotest.ErrReader(refusal)), 1 << 20, refusal.Error()},
		{io.MultiReader(bytes.NewReader(data[1:]), stall), 1 << 20, "1999999 of the declared"},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, cluster := newTestStore(t)
			applyPressure(t, store, testCase.spoolSize)
			_, err := putPayload(t, store, Payload{Reader: testCase.body, Size: int64(len(data))})
			assert.ErrorContains(t, err, testCase.expected)
			assert.Empty(t, cluster.blobs)
		})
	}
}

// slowOutput is a spool.Output that spools every write.
type slowOutput struct {
	spooled, received bytes.Buffer
	checkFlush        func()
}

func (o *slowOutput) IsSpooling() bool { return o.spooled.Len() > 0 }

func (o *slowOutput) FlushSpool() error {
	o.checkFlush()
	_, err := o.spooled.WriteTo(&o.received)
	return err
}

func TestSpooledDownloadHoldsNoMemoryBetweenBlobs(t *testing.T) {
	store, _ := newTestStore(t)
	data := generateBytes(6*model.MaxContentSize + 1)
	object := putBytes(t, store, data)
	output := &slowOutput{}
	output.checkFlush = func() {
		assert.Zero(t, store.memory.GetUtilization())
		assert.LessOrEqual(t, output.spooled.Len(), maxBlobsInFlight*model.MaxContentSize)
	}
	reader, err := store.OpenReader(spool.WithOutput(t.Context(), output), object, 0, object.Size)
	require.NoError(t, err)
	_, err = reader.WriteTo(&output.spooled)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.NoError(t, output.FlushSpool())
	assert.True(t, bytes.Equal(data, output.received.Bytes()))
}

func TestShortRangesDoNotReserveTheirWholeBlobs(t *testing.T) {
	store, _ := newTestStore(t)
	object := putBytes(t, store, generateBytes(model.MaxContentSize+5000))
	store.memory = NewMemory(MinMemoryBytes, nil, nil)
	for index := range int64(100) {
		reader, err := store.OpenReader(t.Context(), object, model.MaxContentSize-100*index, 4096)
		require.NoError(t, err, "reader %d", index)
		defer reader.Close()
	}
}

func TestCopiesFinishWhileTheirSourcesHoldAllMemory(t *testing.T) {
	store, _ := newTestStore(t)
	data := generateBytes(model.MaxContentSize)
	source := putBytes(t, store, data)
	var readers []*Reader
	for store.memory.uploadGate.GetUtilization() < exhaustedUtilization {
		reader, err := store.OpenCopySource(t.Context(), source, 0, source.Size)
		require.NoError(t, err)
		defer reader.Close()
		readers = append(readers, reader)
	}
	for _, reader := range readers {
		object, err := putPayload(t, store, Payload{Reader: reader, Size: source.Size})
		require.NoError(t, err)
		assert.Equal(t, md5.Sum(data), object.MD5)
	}
}

func TestRefusalOfNewTransfersSparesThoseInProgressAndSmallOnes(t *testing.T) {
	store, _ := newTestStore(t)
	applyPressure(t, store, 1<<30)
	data := generateBytes(model.MaxContentSize + 1<<20)
	var refusal error
	store.memory.SetTransferCheck(func(context.Context, int64) error { return refusal })
	beginRefusals := func() { refusal = model.Errorf(model.CodeOverloaded, "injected") }
	body := io.MultiReader(callbackReader(beginRefusals), bytes.NewReader(data))
	object, err := putPayload(t, store, Payload{Reader: body, Size: int64(len(data))})
	require.NoError(t, err)

	_, err = putPayload(t, store, Payload{Reader: bytes.NewReader(data), Size: int64(len(data))})
	assert.Equal(t, model.CodeOverloaded, model.CodeOf(err))
	_, err = store.OpenReader(t.Context(), object, 0, object.Size)
	assert.Equal(t, model.CodeOverloaded, model.CodeOf(err))
	requireRange(t, store, putBytes(t, store, data[:1000]), 0, data[:1000])
}

// stalledBlobs completes no write until resumed is closed.
type stalledBlobs struct {
	Blobs
	resumed chan struct{}
}

func (b stalledBlobs) WriteBlob(
	ctx context.Context, label dataclient.Label, data *buffer.Buffer,
) (dataclient.StoredBlob, error) {
	<-b.resumed
	return b.Blobs.WriteBlob(ctx, label, data)
}

func TestStalledUploadsLeaveMemoryForDownloadsAndAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newTestStore(t)
		data := generateBytes(model.MaxContentSize)
		putData := func() *model.Object {
			object, err := putPayload(t, store, Payload{Reader: bytes.NewReader(data), Size: int64(len(data))})
			assert.NoError(t, err)
			return object
		}
		object, resumed := putData(), make(chan struct{})
		store.blobs = stalledBlobs{store.blobs, resumed}
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer close(resumed)
		for range MinMemoryBytes/len(data) + 2 {
			uploads.Go(func() { putData() })
		}
		time.Sleep(5 * time.Second)
		startedAt := time.Now()
		reader, err := store.OpenReader(t.Context(), object, 0, object.Size)
		require.NoError(t, err)
		assert.NoError(t, reader.Close())
		assert.Zero(t, time.Since(startedAt))
	})
}
