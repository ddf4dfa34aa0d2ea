package diskqueue

import (
	"time"

	"photostore/internal/base/average"
)

const (
	// costSmoothing is the reciprocal of a completion's weight in a costModel.
	costSmoothing = 16
	// maxErrorRatio bounds the effect of one slow completion, such as the one that ends a stall.
	maxErrorRatio = 4
)

// costModel predicts the disk time of an operation as a positioning time plus a time for each byte.
type costModel struct {
	positioningNanoseconds, nanosecondsPerByte float64
	sampleCount                                int
}

// newCostModel returns an arbitrary guess, which the first few completions replace.
func newCostModel() costModel { return costModel{positioningNanoseconds: 1e6, nanosecondsPerByte: 2} }

func (m *costModel) estimateCost(bytes int64) time.Duration {
	return 1 + time.Duration(m.positioningNanoseconds+m.nanosecondsPerByte*float64(bytes))
}

func (m *costModel) estimateTransferTime(bytes int64) time.Duration {
	return time.Duration(m.nanosecondsPerByte * float64(bytes))
}

// estimateBytes returns the bytes that the disk transfers in duration.
func (m *costModel) estimateBytes(duration time.Duration) int64 {
	const maxBytes = 1 << 40
	return int64(min(float64(duration)/m.nanosecondsPerByte, maxBytes))
}

// addSample divides the relative error between the two terms, by their shares of the estimate. Small
// operations so correct the positioning time and large ones the bandwidth, and both terms stay positive.
func (m *costModel) addSample(bytes int64, actual time.Duration) {
	// A term that is negligible for every size could not grow again.
	const minBreakEvenBytes, maxBreakEvenBytes = 16 << 10, 16 << 20
	m.sampleCount++
	estimate := float64(m.estimateCost(bytes))
	step := (min(float64(max(actual, time.Microsecond))/estimate, maxErrorRatio) - 1) /
		float64(min(1+(m.sampleCount+3)/4, costSmoothing))
	positioningShare := m.positioningNanoseconds / estimate
	m.positioningNanoseconds *= 1 + step*positioningShare
	m.nanosecondsPerByte *= 1 + step*(1-positioningShare)
	m.positioningNanoseconds = max(m.positioningNanoseconds, m.nanosecondsPerByte*minBreakEvenBytes)
	m.nanosecondsPerByte = max(m.nanosecondsPerByte, m.positioningNanoseconds/maxBreakEvenBytes)
}

// followModel moves m towards recent, as the mean of at most maxSampleCount calls.
func (m *costModel) followModel(recent *costModel, maxSampleCount int) {
	m.sampleCount = min(m.sampleCount+1, maxSampleCount)
	m.positioningNanoseconds = average.Move(m.positioningNanoseconds, recent.positioningNanoseconds,
		1/float64(m.sampleCount))
	m.nanosecondsPerByte = average.Move(m.nanosecondsPerByte, recent.nanosecondsPerByte, 1/float64(m.sampleCount))
}
