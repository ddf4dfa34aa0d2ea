package md5lanes

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// FuzzKernels gives each lane its own prefix and write, whose sizes are pairs of bytes in sizes.
func FuzzKernels(f *testing.F) {
	f.Add([]byte{}, []byte{0, 0})
	f.Add([]byte("content"), []byte{0, 64, 1, 63, 63, 1, 64, 255, 65, 13, 0, 0, 200, 128, 7, 77})
	background := generateBytes(4096)
	f.Fuzz(func(t *testing.T, content, sizes []byte) {
		content = append(content[:len(content):len(content)], background...)
		for _, kernel := range listKernels() {
			var writes []laneWrite
			var expected [][md5.Size]byte
			for lane := range min(laneCount, len(sizes)/2) {
				prefixSize := int(sizes[2*lane])
				data := content[lane:][:prefixSize+5*int(sizes[2*lane+1])]
				write := laneWrite{hash: md5.New(), hashedSize: int64(prefixSize), data: data[prefixSize:]}
				write.hash.Write(data[:prefixSize])
				writes, expected = append(writes, write), append(expected, md5.Sum(data))
			}
			kernel.writeAll(append([]laneWrite{}, writes...), &laneRegisters{})
			for lane, write := range writes {
				require.Equal(t, expected[lane][:], write.hash.Sum(nil), "kernel %s, lane %d", kernel.name, lane)
			}
		}
	})
}

func TestConcurrentStreamsMatchTheStandardLibrary(t *testing.T) {
	content := generateBytes(1 << 20)
	for _, kernel := range listKernels() {
		hasher := &Hasher{kernel: kernel}
		var clients sync.WaitGroup
		for seed := range uint64(5 * laneCount) {
			clients.Go(func() {
				random, stream, expected := rand.New(rand.NewPCG(seed, 0)), hasher.NewStream(), md5.New()
				var addedSize int64
				for range 30 {
					data := content[random.IntN(1000):][:random.IntN(1<<random.IntN(19))]
					stream.AddSlice(data)
					expected.Write(data)
					addedSize += int64(len(data))
					minSize := random.Int64N(addedSize + 1)
					hashedSize := stream.AwaitSize(minSize)
					assert.True(t, minSize <= hashedSize && hashedSize <= addedSize,
						"hashedSize is %d, expected %d to %d", hashedSize, minSize, addedSize)
				}
				assert.Equal(t, [md5.Size]byte(expected.Sum(nil)), stream.ComputeSum(), "kernel %s", kernel.name)
			})
		}
		clients.Wait()
		hasher.mutex.Lock()
		assert.Zero(t, hasher.activeCount)
		assert.Empty(t, hasher.ready)
		hasher.mutex.Unlock()
	}
}

func BenchmarkKernels(b *testing.B) {
	content := generateBytes(laneCount * maxCallSize)
	for _, kernel := range listKernels() {
		for _, streamCount := range []int{1, 2, laneCount} {
			b.Run(fmt.Sprintf("%s/%d", kernel.name, streamCount), func(b *testing.B) {
				b.SetBytes(int64(streamCount * maxCallSize))
				writes, registers := make([]laneWrite, streamCount), &laneRegisters{}
				for b.Loop() {
					for lane := range writes {
						writes[lane] = laneWrite{hash: md5.New(), data: content[lane*maxCallSize:][:maxCallSize]}
					}
					kernel.writeAll(writes, registers)
				}
			})
		}
	}
}
