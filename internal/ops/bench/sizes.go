package bench

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

const (
	maxObjectSize = 5 << 30
	// maxDeviationCount bounds a lognormal distribution on both sides.
	maxDeviationCount = 4
)

// sizeRange is an inclusive range of object sizes in bytes. They are uniform unless logDeviation is set.
type sizeRange struct {
	minimum, maximum     int64
	median, logDeviation float64
}

func parseSizeRange(text string) (sizeRange, error) {
	minimumText, maximumText, isRange := strings.Cut(text, "-")
	if !isRange {
		maximumText = minimumText
	}
	minimum, minimumErr := humanize.ParseBytes(minimumText)
	maximum, maximumErr := humanize.ParseBytes(maximumText)
	if minimumErr != nil || maximumErr != nil || minimum > maximum || maximum > maxObjectSize {
		return sizeRange{}, fmt.Errorf("%q is not a size such as 4KiB or a range such as 1MiB-3MiB, of at most 5GiB",
			text)
	}
	return sizeRange{minimum: int64(minimum), maximum: int64(maximum)}, nil
}

// parseSizeDistribution accepts a range, or MEDIAN~DEVIATION.
func parseSizeDistribution(text string) (sizeRange, error) {
	medianText, deviationText, isLognormal := strings.Cut(text, "~")
	if !isLognormal {
		return parseSizeRange(text)
	}
	median, medianErr := humanize.ParseBytes(medianText)
	deviation, deviationErr := strconv.ParseFloat(deviationText, 64)
	spread := math.Exp(maxDeviationCount * deviation)
	if medianErr != nil || deviationErr != nil || !(deviation > 0 && float64(median)*spread <= maxObjectSize) {
		return sizeRange{}, fmt.Errorf("%q is not a median and a positive deviation, such as 2MB~0.5, "+
			"whose sizes are at most 5GiB", text)
	}
	return sizeRange{int64(float64(median) / spread), int64(float64(median) * spread), float64(median), deviation}, nil
}

// selectSize maps a uniform hash to a size.
func (r sizeRange) selectSize(hash uint64) int64 {
	if r.logDeviation == 0 {
		return r.minimum + int64(hash%uint64(r.maximum-r.minimum+1))
	}
	normal := math.Sqrt2 * math.Erfinv(float64(hash>>11)/(1<<52)-1)
	return int64(min(max(r.median*math.Exp(r.logDeviation*normal), float64(r.minimum)), float64(r.maximum)))
}
