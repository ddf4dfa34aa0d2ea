package md5lanes

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
)

const (
	laneCount = 8
	// maxCallSize bounds the time in assembly, which cannot be preempted, to about 100 µs.
	maxCallSize = 64 << 10
	// crypto/md5 encodes a hash as a prefix, four state words, a partial block and the size, all big-endian.
	// Package hash promises that later releases decode this encoding.
	stateOffset = 4
	sizeOffset  = stateOffset + md5.Size + md5.BlockSize
	encodedSize = sizeOffset + 8
)

// laneState has each of the four state words for each lane.
type laneState [4][laneCount]uint32

// kernel is an implementation of the MD5 block function.
type kernel struct {
	name string
	// hashBlocks hashes size bytes, a positive multiple of md5.BlockSize, from each pointer.
	hashBlocks func(state *laneState, pointers *[laneCount]*byte, size int)
	// minStreamCount is the least number of streams for which hashBlocks is faster than crypto/md5.
	minStreamCount int
}

// scalarKernel leaves everything to crypto/md5.
var scalarKernel = kernel{name: "scalar", minStreamCount: laneCount + 1}

// getWidth returns the number of streams that one core should hash.
func (k kernel) getWidth() int {
	if k.hashBlocks == nil {
		return 1
	}
	return laneCount
}

// laneWrite is data for a hash of crypto/md5, which has hashedSize bytes so far.
type laneWrite struct {
	hash       hash.Hash
	hashedSize int64
	data       []byte
}

// laneRegisters is the memory that one worker passes to its kernel.
type laneRegisters struct {
	state    laneState
	pointers [laneCount]*byte
	encoded  [laneCount][encodedSize]byte
}

// writeAll performs up to laneCount writes, each to another hash. It modifies writes.
func (k kernel) writeAll(writes []laneWrite, registers *laneRegisters) {
	for index := range writes {
		write := &writes[index]
		headSize := min(int(-write.hashedSize&(md5.BlockSize-1)), len(write.data))
		write.hash.Write(write.data[:headSize])
		write.data = write.data[headSize:]
	}
	for len(writes) > 0 {
		isScalar := len(writes) < k.minStreamCount
		writes = slices.DeleteFunc(writes, func(write laneWrite) bool {
			if !isScalar && len(write.data) >= md5.BlockSize {
				return false
			}
			write.hash.Write(write.data)
			return true
		})
		if len(writes) >= k.minStreamCount {
			k.writeCommonBlocks(writes, registers)
		}
	}
}

// writeCommonBlocks advances all writes by the same number of blocks. No hash has a partial block.
func (k kernel) writeCommonBlocks(writes []laneWrite, registers *laneRegisters) {
	size := maxCallSize
	for lane := range laneCount {
		write := &writes[min(lane, len(writes)-1)] // An unused lane reads valid memory, and its result is ignored.
		registers.pointers[lane], size = &write.data[0], min(size, len(write.data)&^(md5.BlockSize-1))
	}
	for lane, write := range writes {
		encoded, err := write.hash.(encoding.BinaryAppender).AppendBinary(registers.encoded[lane][:0])
		if err != nil || len(encoded) != encodedSize {
			panic(fmt.Sprintf("md5lanes: a hash encodes to %d bytes, expected %d: %v", len(encoded), encodedSize, err))
		}
		for word := range registers.state {
			registers.state[word][lane] = binary.BigEndian.Uint32(encoded[stateOffset+4*word:])
		}
	}
	k.hashBlocks(&registers.state, &registers.pointers, size)
	for lane := range writes {
		write, encoded := &writes[lane], registers.encoded[lane][:]
		for word := range registers.state {
			binary.BigEndian.PutUint32(encoded[stateOffset+4*word:], registers.state[word][lane])
		}
		binary.BigEndian.PutUint64(encoded[sizeOffset:], binary.BigEndian.Uint64(encoded[sizeOffset:])+uint64(size))
		if err := write.hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(encoded); err != nil {
			panic(fmt.Errorf("md5lanes: decode a hash: %w", err))
		}
		write.data = write.data[size:]
	}
}
