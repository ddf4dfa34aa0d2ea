package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEverySizeHasAClassThatFitsItClosely(t *testing.T) {
	previousClass, previousCapacity := findClass(0)
	for size := 1; size <= maxPooledSize; size++ {
		class, capacity := findClass(size)
		isSameClass := class == previousClass && capacity == previousCapacity
		isNextClass := class == previousClass+1 && size == previousCapacity+1 && capacity <= size+size/4
		if capacity < size || class >= classCount || (!isSameClass && !isNextClass) {
			t.Fatalf("size %d has class %d with capacity %d, after class %d with capacity %d",
				size, class, capacity, previousClass, previousCapacity)
		}
		previousClass, previousCapacity = class, capacity
	}
}

func TestRetainedBufferIsNotReused(t *testing.T) {
	retained := Get(1000).Retain()
	retained.Release()
	require.NotSame(t, retained, Get(1000))
	require.Len(t, retained.Bytes, 1000)
}

func TestUseAfterTheLastReleasePanics(t *testing.T) {
	for _, use := range []func(*Buffer){(*Buffer).Release, func(b *Buffer) { b.Retain() }} {
		released := Wrap([]byte("data"))
		released.Release()
		require.Panics(t, func() { use(released) })
	}
}
