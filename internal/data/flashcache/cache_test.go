package flashcache

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

func (f *fixture) countBlobsOnFlash(blobs []testBlob) (count int) {
	const patternSize = 16
	content := f.readAllFiles()
	for _, blob := range blobs {
		if bytes.Contains(content, blob.data[:patternSize]) ||
			bytes.Contains(content, blob.data[len(blob.data)-patternSize:]) {
			count++
		}
	}
	return count
}

func TestEveryRangeIsServedAcrossARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := slices.Concat(f.putBlobs(3, 1), f.putBlobs(2, 2*blockSize), f.putBlobs(2, 3*blockSize+7))
		f.restartCache(func(*Config) {})
		for _, blob := range slices.Concat(blobs, f.putBlobs(2, 100)) {
			bounds := []uint32{0, 1, blockSize - 1, blockSize, blockSize + 1, 2 * blockSize, blob.ref.Size}
			for _, start := range bounds {
				for _, end := range bounds {
					require.True(t, start > end || end > blob.ref.Size || f.readRange(blob, start, end-start))
				}
			}
		}
		statistics := f.GetStatistics()
		require.Equal(t, statistics.LookupCount, statistics.HitCount)
		require.EqualValues(t, 9, statistics.BlobCount)
	})
}

func TestFilesStayWithinTheSizeAndPopularBlobsStay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		popular := f.putBlobs(1, 100_000)
		for range 200 {
			f.putBlobs(1, 100_000)
			require.Equal(t, 1, f.countHits(popular))
		}
		require.InDelta(t, f.config.SizeBytes-100_000, len(f.readAllFiles()), 100_000)
		f.restartCache(func(config *Config) { config.SizeBytes = MinSizeBytes })
		require.InDelta(t, MinSizeBytes-100_000, len(f.readAllFiles()), 100_000)
	})
}

func TestDamagedBytesFromTheDiskAreNotCached(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blob := f.storeBlob(1000)
		for expectedHitCount, data := range [][]byte{make([]byte, 1000), blob.data} {
			f.OfferOldBlob(blob.ref, buffer.Wrap(data))
			synctest.Wait()
			require.Equal(t, expectedHitCount, f.countHits([]testBlob{blob}))
		}
	})
}

func TestDeletedBytesLeaveTheFlash(t *testing.T) {
	for name, deleteAndWait := range map[string]func(*fixture, []testBlob){
		"within the interval": func(f *fixture, blobs []testBlob) {
			f.deleteBlobs(blobs)
			require.True(f.t, f.GetStatistics().IsErasing)
			advanceClock(erasureInterval)
			require.False(f.t, f.GetStatistics().IsErasing)
		},
		"on request": func(f *fixture, blobs []testBlob) {
			f.deleteBlobs(blobs)
			require.NoError(f.t, f.WaitUntilErased(f.t.Context()))
		},
		"if they are offered after the deletion": func(f *fixture, blobs []testBlob) {
			f.deleteBlobs(blobs)
			f.OfferNewBlob(blobs[0].ref, buffer.Wrap(blobs[0].data))
			advanceClock(erasureInterval)
		},
		"if the cache missed the deletion": func(f *fixture, blobs []testBlob) {
			f.restartCache(func(*Config) { f.deleteBlobs(blobs) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.putBlobs(20, 3000)
				require.Equal(t, 20, f.countBlobsOnFlash(blobs))
				deleteAndWait(f, blobs[1:9])
				require.Zero(t, f.countBlobsOnFlash(blobs[1:9]))
				require.Equal(t, 12, f.countHits(blobs))
			})
		})
	}
}

func TestDiscardedCacheStaysEmpty(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.putBlobs(20, 3000)
		f.countHits(slices.Repeat(blobs[:1], 10))
		f.DiscardAll()
		advanceClock(erasureInterval)
		f.putBlobs(1, 3000)
		require.Empty(t, f.readAllFiles())
	})
}

func invertByte(content []byte) []byte {
	content[len(content)-100] ^= 0xff
	return content
}

func cutInHalf(content []byte) []byte { return content[:len(content)/2+1] }

func (f *fixture) replaceDirectory(source fs.FS) {
	require.NoError(f.t, os.RemoveAll(f.config.Directory))
	require.NoError(f.t, os.CopyFS(f.config.Directory, source))
}

// directoryFaults receive an earlier copy of the cache's directory.
var directoryFaults = map[string]func(f *fixture, earlier fs.FS){
	"lost":          func(f *fixture, _ fs.FS) { require.NoError(f.t, os.RemoveAll(f.config.Directory)) },
	"rolled back":   (*fixture).replaceDirectory,
	"corrupt blobs": func(f *fixture, _ fs.FS) { f.rewriteFiles(dataSuffix, invertByte) },
	"corrupt index": func(f *fixture, _ fs.FS) { f.rewriteFiles(indexSuffix, invertByte) },
	"torn blobs":    func(f *fixture, _ fs.FS) { f.rewriteFiles(dataSuffix, cutInHalf) },
	"torn index":    func(f *fixture, _ fs.FS) { f.rewriteFiles(indexSuffix, cutInHalf) },
	"zeroed blobs": func(f *fixture, _ fs.FS) {
		f.rewriteFiles(dataSuffix, func(content []byte) []byte { return make([]byte, len(content)) })
	},
	"misplaced blobs": func(f *fixture, _ fs.FS) {
		paths := f.listFiles(dataSuffix)
		require.NoError(f.t, os.Rename(paths[2], paths[3]))
	},
	"foreign": func(f *fixture, _ fs.FS) {
		other := newFixture(f.t, 2)
		other.putBlobs(40, 3000)
		f.replaceDirectory(os.DirFS(other.config.Directory))
	},
}

func TestDamagedDirectoryIsOnlyAColdCache(t *testing.T) {
	for name, injectFault := range directoryFaults {
		for _, state := range []string{"running", "stopped"} {
			t.Run(name+" while "+state, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					deleted, blobs, earlier := f.putBlobs(5, 3000), f.putBlobs(15, 3000), t.TempDir()
					require.NoError(t, os.CopyFS(earlier, os.DirFS(f.config.Directory)))
					f.deleteBlobs(deleted)
					blobs = append(blobs, f.putBlobs(20, 3000)...)
					advanceClock(erasureInterval)
					if state == "running" {
						injectFault(f, os.DirFS(earlier))
					} else {
						f.restartCache(func(*Config) { injectFault(f, os.DirFS(earlier)) })
					}
					isUnnoticed := state == "running" && strings.HasSuffix(name, "index")
					require.Equal(t, isUnnoticed, f.countHits(blobs) == len(blobs))

					advanceClock(erasureInterval + retryDelay)
					require.NoError(t, f.GetStatistics().Failure)
					require.Zero(t, f.countBlobsOnFlash(deleted))
					for _, blob := range blobs {
						if !f.readRange(blob, 0, blob.ref.Size) {
							f.OfferOldBlob(blob.ref, buffer.Wrap(blob.data))
						}
					}
					synctest.Wait()
					require.Equal(t, len(blobs), f.countHits(blobs))

					f.deleteBlobs(blobs)
					require.NoError(t, f.WaitUntilErased(t.Context()))
					f.rewriteFiles(dataSuffix, func(content []byte) []byte {
						require.Empty(t, bytes.Trim(content, "\x00"))
						return content
					})
				})
			})
		}
	}
}

func TestHungFlashDelaysOnlyAFewReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, resumed := f.putBlobs(50, 3000), make(chan struct{})
		f.interceptOpen.Store(new(func(string, int) error { <-resumed; return nil }))
		startTime := time.Now()
		f.putBlobs(2*maxQueuedWrites, 10)
		require.Zero(t, f.countHits(blobs))
		require.Equal(t, maxLateReads*readTimeout, time.Since(startTime))
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
		defer cancel()
		require.ErrorIs(t, f.WaitUntilErased(ctx), context.DeadlineExceeded)
		require.ErrorIs(t, f.GetStatistics().Failure, errStalled)

		close(resumed)
		synctest.Wait()
		require.NoError(t, f.GetStatistics().Failure)
		require.Equal(t, len(blobs), f.countHits(blobs))
	})
}

func TestFailingFlashIsReportedAndReturnsWarm(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.putBlobs(20, 3000)
		f.interceptOpen.Store(new(func(string, int) error { return syscall.EIO }))
		require.Zero(t, f.countHits(blobs))
		f.deleteBlobs(blobs[:5])
		advanceClock(time.Minute)
		require.ErrorIs(t, f.GetStatistics().Failure, syscall.EIO)
		require.ErrorIs(t, f.WaitUntilErased(t.Context()), syscall.EIO)

		f.interceptOpen.Store(nil)
		advanceClock(retryDelay)
		require.Equal(t, 15, f.countHits(blobs))
		require.Equal(t, 15, f.countBlobsOnFlash(blobs))
	})
}

func TestFullFlashCachesInTheSpaceThatItHas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.interceptOpen.Store(new(func(path string, _ int) error {
			if strings.HasSuffix(path, indexSuffix) && len(f.readAllFiles()) > 100_000 {
				return syscall.ENOSPC
			}
			return nil
		}))
		blobs := f.putBlobs(100, 3000)
		require.NoError(t, f.GetStatistics().Failure)
		require.Equal(t, 20, f.countHits(blobs[80:]))
		require.Equal(t, f.countHits(blobs), f.countBlobsOnFlash(blobs))
	})
}

func TestSharedDirectoryIsRefusedAndOtherFilesStay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, otherFile := f.putBlobs(5, 3000), filepath.Join(f.config.Directory, "region-7.txt")
		require.NoError(t, os.WriteFile(otherFile, nil, 0o600))
		f.restartCache(func(*Config) {})
		second := newFixture(t, 2)
		second.restartCache(func(config *Config) { config.Directory = f.config.Directory })
		require.ErrorContains(t, second.GetStatistics().Failure, "its own flash directory")
		require.Equal(t, 5, f.countHits(blobs))
		require.FileExists(t, otherFile)
	})
}

func FuzzDecodeIndex(f *testing.F) {
	f.Add(bytes.Repeat(encodeIndexEntry(1, model.BlobRef{Size: 100}), 3), int64(250))
	f.Fuzz(func(t *testing.T, content []byte, dataBytes int64) {
		for index, ref := range decodeIndex(1, content, dataBytes) {
			require.Equal(t, content[index*indexEntrySize:][:indexEntrySize], encodeIndexEntry(1, ref))
			dataBytes -= int64(computeRecordLength(ref))
			require.GreaterOrEqual(t, dataBytes, int64(0))
		}
	})
}

// A blob returns to a disk when a crash undoes its deletion, or when its partition moves back.
func TestErasedCopyOfAReturnedBlobIsNoErrorAfterARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.putBlobs(6, 5000)
		f.deleteBlobs(blobs[:4])
		advanceClock(erasureInterval)
		for _, blob := range blobs[:4] {
			f.catalog.Store(blob.ref.ID, blob.ref)
		}
		f.OfferNewBlob(blobs[3].ref, buffer.Wrap(blobs[3].data))
		synctest.Wait()
		f.restartCache(func(*Config) {})
		require.Zero(t, f.countHits(blobs[:3]))
		require.Zero(t, f.GetStatistics().ErrorCount)
		require.Equal(t, 3, f.countHits(blobs[3:]))
	})
}

func TestDeletedBlobsDoNotCountAsUsedBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.deleteBlobs(f.putBlobs(6, 5000))
		require.Zero(t, f.GetStatistics().UsedBytes)
		f.restartCache(func(*Config) {})
		require.Zero(t, f.GetStatistics().UsedBytes)
	})
}

func TestStartErasesABlobThatARollbackOfOnlyItsDataFileRestored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.putBlobs(2, 5000)
		oldContent, err := os.ReadFile(f.listFiles(dataSuffix)[0])
		require.NoError(t, err)
		f.deleteBlobs(blobs[:1])
		f.restartCache(func(*Config) { f.rewriteFiles(dataSuffix, func([]byte) []byte { return oldContent }) })
		require.False(t, bytes.Contains(f.readAllFiles(), blobs[0].data))
		require.Equal(t, 1, f.countHits(blobs))
	})
}
