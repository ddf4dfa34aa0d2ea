package md5lanes

import "github.com/klauspost/cpuid/v2"

//go:generate go run generate.go

//go:noescape
func hashBlocksAVX2(state *laneState, pointers *[laneCount]*byte, size int)

//go:noescape
func hashBlocksAVX512(state *laneState, pointers *[laneCount]*byte, size int)

// listKernels returns the kernels that this processor supports, the fastest first.
func listKernels() (kernels []kernel) {
	if cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512VL) {
		avx512 := kernel{name: "AVX-512", hashBlocks: hashBlocksAVX512, minStreamCount: 2}
		// One lane beats crypto/md5 only if a vector instruction takes one cycle. It takes two on AMD Zen 5.
		if cpuid.CPU.VendorID == cpuid.Intel {
			avx512.minStreamCount = 1
		}
		kernels = append(kernels, avx512)
	}
	if cpuid.CPU.Supports(cpuid.AVX2) {
		kernels = append(kernels, kernel{name: "AVX2", hashBlocks: hashBlocksAVX2, minStreamCount: 2})
	}
	return append(kernels, scalarKernel)
}
