package blobstore

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPut writes to six stores that share one disk, as the nodes of a local cluster do.
func BenchmarkPut(b *testing.B) {
	for _, shape := range []struct{ size, writersPerStore int }{
		{4 << 10, 1}, {4 << 10, 8}, {4 << 10, 64}, {2 << 20, 1}, {2 << 20, 8},
	} {
		b.Run(fmt.Sprintf("size=%d/writers=%d", shape.size, shape.writersPerStore), func(b *testing.B) {
			stores := make([]*Store, 6)
			for index := range stores {
				stores[index] = openStore(b, Options{Directory: b.TempDir()})
			}
			template := newBlobGenerator(0).generateBlob(shape.size)
			var writers sync.WaitGroup
			var startedCount atomic.Int64
			b.SetBytes(int64(shape.size))
			b.ResetTimer()
			startCPUTime := getProcessCPUTime(b)
			for index := range len(stores) * shape.writersPerStore {
				writers.Go(func() {
					blob, generator := template, newBlobGenerator(uint64(index))
					for count := startedCount.Add(1); count <= int64(b.N); count = startedCount.Add(1) {
						blob.Ref.ID = generator.generateID(model.Generation(count >> 16))
						if err := putBlob(stores[index%len(stores)], blob); err != nil {
							b.Error(err)
						}
					}
				})
			}
			writers.Wait()
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "puts/s")
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

// BenchmarkGet reads whole blobs from the page cache on one core.
func BenchmarkGet(b *testing.B) {
	for _, size := range []int{4 << 10, 2 << 20} {
		b.Run(fmt.Sprintf("size=%d", size), func(b *testing.B) {
			store, generator := openStore(b, Options{Directory: b.TempDir()}), newBlobGenerator(0)
			blobs := putBlobs(b, store, generator, 128<<20/size, size)
			requireStored(b, store, blobs...)
			buffer := make([]byte, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if err := store.Get(blobs[generator.IntN(len(blobs))].Ref.ID, 0, buffer); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkReclaim deletes every second blob of 512 MiB and times the return of the space.
func BenchmarkReclaim(b *testing.B) {
	for _, size := range []int{64 << 10, 256 << 10, 2 << 20} {
		b.Run(fmt.Sprintf("size=%d", size), func(b *testing.B) {
			var copiedBytes int64
			for b.Loop() {
				b.StopTimer()
				store := openStore(b, Options{Directory: b.TempDir()})
				deleteAllButEvery(b, store, putBlobs(b, store, newBlobGenerator(0), 512<<20/size, size), 2)
				b.StartTimer()
				copiedBytes = runUntilDone(b, store.reclaimStep)
			}
			b.ReportMetric(float64(copiedBytes>>20), "copied-MiB")
		})
	}
}

// BenchmarkOpen restarts a store of 20 million blobs in 600 partitions, one node's share of the ring.
func BenchmarkOpen(b *testing.B) {
	const blobCount, partitionCount = 20_000_000, 600
	options, generator := Options{Directory: b.TempDir(), ManualCommit: true}, newBlobGenerator(0)
	store, err := Open(options)
	require.NoError(b, err)
	require.NoError(b, store.SaveIdentity(Identity{DiskID: store.diskID, PartitionCount: model.MaxPartitionCount}))
	blob := generator.generateBlob(16)
	for index := range blobCount {
		partition, entropy := model.PartitionID(generator.IntN(partitionCount)), generator.generateID(0)
		blob.Ref.ID = model.NewBlobID(model.Generation(index>>16),
			partition, model.MaxPartitionCount, [12]byte(entropy[4:]))
		store.PutAsync(blob, func(err error) {
			if err != nil {
				b.Fatal(err)
			}
		})
		if index%20_000 == 0 {
			require.NoError(b, store.Sync())
		}
	}
	require.NoError(b, store.Close())
	for b.Loop() {
		// Release the previous store's index, so that the peak memory is that of one store.
		b.StopTimer()
		debug.FreeOSMemory()
		time.Sleep(time.Second)
		b.StartTimer()
		store, err := Open(options)
		require.NoError(b, err)
		require.EqualValues(b, blobCount, store.GetUsage().Blobs)
		require.NoError(b, store.Close())
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-RSS-MiB")
}
