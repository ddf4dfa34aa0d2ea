package objects

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/spool"
)

// insertCallback returns a reader of data that calls callback at offset.
func insertCallback(data []byte, offset int, callback func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:offset]), callbackReader(callback), bytes.NewReader(data[offset:]))
}

// reserveFreeMemory takes every unit that is free, and returns the function that releases them.
func reserveFreeMemory(t *testing.T, memory *Memory) (release func()) {
	permit, isAcquired := memory.gate.TryAcquire(int64((1 - memory.GetUtilization()) * MinMemoryBytes))
	require.True(t, isAcquired)
	return permit.Release
}

func TestUploadThatOverflowsTheSpoolContinuesInMemory(t *testing.T) {
	data := generateBytes(model.MaxContentSize + 2_000_000)
	for _, spoolSize := range []int64{spool.BlockSize, 1 << 20} {
		for _, stallOffset := range []int{0, 500_000, 1_500_000, model.MaxContentSize + 1, len(data)} {
			synctest.Test(t, func(t *testing.T) {
				store, _ := newTestStore(t)
				applyPressure(t, store, spoolSize)
				checkReservation := callbackReader(func() {
					assert.Greater(t, store.memory.GetUtilization(), pressureUtilization)
				})
				body := insertCallback(data, stallOffset, func() { time.Sleep(time.Second) })
				object, err := putPayload(t, store, Payload{
					Reader: io.MultiReader(body, checkReservation), Size: int64(len(data)),
				})
				require.NoError(t, err, "spool of %d bytes, stall at %d", spoolSize, stallOffset)
				requireRange(t, store, object, 0, data)
			})
		}
	}
}

func TestUploadKeepsItsMemoryBetweenBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newTestStore(t)
		data := generateBytes(model.MaxContentSize + 1<<20)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startedAt := time.Now()
		body := insertCallback(data, 1<<20, func() {
			reserveFreeMemory(t, store.memory)
			go func() { _, _ = store.memory.reserveBlob(ctx, directionDownload, model.MaxContentSize, false) }()
			synctest.Wait()
		})
		object, err := putPayload(t, store, Payload{Reader: body, Size: int64(len(data))})
		require.NoError(t, err)
		assert.EqualValues(t, len(data), object.Size)
		assert.Zero(t, time.Since(startedAt))
	})
}

func TestSpooledUploadOutlastsExhaustedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newTestStore(t)
		applyPressure(t, store, 1<<30)
		data := generateBytes(2_000_000)
		body := insertCallback(data, 1_000_000, func() {
			time.Sleep(time.Second)
			time.AfterFunc(2*time.Minute, reserveFreeMemory(t, store.memory))
		})
		object, err := putPayload(t, store, Payload{Reader: body, Size: int64(len(data))})
		require.NoError(t, err)
		requireRange(t, store, object, 0, data)
	})
}

func TestSpooledDownloadFinishesWhileOthersHoldAllMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := newTestStore(t)
		const offset = 1000
		data := generateBytes(6*model.MaxContentSize + 100_001)
		object := putBytes(t, store, data)
		output, flushedAt := &slowOutput{}, time.Now()
		output.checkFlush = func() {
			assert.LessOrEqual(t, time.Since(flushedAt), admission.MaxWait)
			flushedAt = time.Now()
			if store.memory.GetUtilization() == 0 {
				reserveFreeMemory(t, store.memory)
			} else {
				assert.LessOrEqual(t, output.spooled.Len(), maxUnmeteredSize)
			}
		}
		reader, err := store.OpenReader(spool.WithOutput(t.Context(), output), object, offset, object.Size-2*offset)
		require.NoError(t, err)
		defer reader.Close()
		_, err = reader.WriteTo(&output.spooled)
		require.NoError(t, err)
		require.NoError(t, output.FlushSpool())
		assert.True(t, bytes.Equal(data[offset:len(data)-offset], output.received.Bytes()))
	})
}

func TestSpooledUploadIsRefusedIfMemoryStaysExhausted(t *testing.T) {
	// With the smaller spool, the upload needs memory before its last byte.
	for _, spoolSize := range []int64{1500 << 10, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			store, _ := newTestStore(t)
			applyPressure(t, store, spoolSize)
			data, startedAt := generateBytes(2_000_000), time.Now()
			body := insertCallback(data, 1_000_000, func() {
				time.Sleep(time.Second)
				time.AfterFunc(time.Hour, reserveFreeMemory(t, store.memory))
			})
			_, err := putPayload(t, store, Payload{Reader: body, Size: int64(len(data))})
			assert.Equal(t, model.CodeOverloaded, model.CodeOf(err), "spool of %d bytes", spoolSize)
			assert.Less(t, time.Since(startedAt), 6*time.Minute)
			assert.Zero(t, store.memory.spool.GetUsedSize())
			time.Sleep(2 * time.Hour)
		})
	}
}
