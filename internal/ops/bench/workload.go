// Package bench is a load generator for any S3 endpoint. It verifies every byte that it reads,
// and in an open loop it times each request from its intended start.
package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Operation is a kind of S3 request.
type Operation string

// The operations.
const (
	OperationGet    Operation = "get"
	OperationRange  Operation = "range"
	OperationHead   Operation = "head"
	OperationPut    Operation = "put"
	OperationDelete Operation = "delete"
	OperationList   Operation = "list"
)

// keyDistribution says which object a read requests.
type keyDistribution string

const (
	keysZipf    keyDistribution = "zipf"
	keysNewest  keyDistribution = "newest"
	keysUniform keyDistribution = "uniform"
	keysLibrary keyDistribution = "library"
	keysViral   keyDistribution = "viral"
)

// The target workload, with small objects in place of photos.
const (
	DefaultMix   = "get:60,put:8"
	DefaultKeys  = "zipf:70,newest:20,uniform:10"
	DefaultSizes = "1KiB-4KiB:50,4KiB-8KiB:45,8KiB-32KiB:5"
)

// Workload describes the objects and the requests. Mix, Keys and Sizes are weighted lists of the
// form "value:weight,value:weight"; a missing weight is 1.
type Workload struct {
	// Mix lists operations.
	Mix string `json:"mix"`
	// Keys lists key distributions: zipf, newest, uniform, library and viral. Only newest and library, which is
	// uniform, also select the uploads of the run.
	Keys string `json:"keys"`
	// Sizes lists sizes, such as "4KiB", ranges of sizes, such as "1MiB-3MiB", and lognormal distributions, such as
	// "2MB~0.5": a median, and the standard deviation of the size's natural logarithm.
	Sizes string `json:"sizes"`
	// Renditions stores each photo once for each entry of Sizes. The weights then apply to reads.
	Renditions bool `json:"renditions,omitempty"`
	// Photos is the number of preloaded photos.
	Photos int `json:"photos"`
	// Skew is the exponent of the zipf and newest distributions.
	Skew float64 `json:"skew"`
	// Bursts lists periods in which an open loop multiplies a rate. See parseBursts.
	Bursts string `json:"bursts,omitempty"`
	// Variation is the standard deviation of the logarithm of each operation's rate, which an open loop draws again
	// in each second. The mean rates stay the same.
	Variation float64 `json:"variation,omitempty"`
	// Seed, Photos, Sizes and Renditions determine the keys and bytes of the preloaded objects.
	Seed uint64 `json:"seed"`
}

// parsedWorkload is a validated Workload.
type parsedWorkload struct {
	Workload
	operations    weightedList[Operation]
	distributions weightedList[keyDistribution]
	sizeRanges    weightedList[sizeRange]
	bursts        []burst
}

func parseWorkload(workload Workload) (*parsedWorkload, error) {
	if workload.Photos < 1 {
		return nil, fmt.Errorf("photos is %d, and must be at least 1", workload.Photos)
	}
	if !(workload.Skew >= 0 && workload.Skew <= 10) {
		return nil, fmt.Errorf("skew is %g, and must be from 0 to 10", workload.Skew)
	}
	if !(workload.Variation >= 0 && workload.Variation <= maxVariation) {
		return nil, fmt.Errorf("variation is %g, and must be from 0 to %d", workload.Variation, maxVariation)
	}
	operations, mixErr := parseWeightedList("mix", workload.Mix, parseOperation)
	distributions, keysErr := parseWeightedList("keys", workload.Keys, newEnumParser(
		keysZipf, keysNewest, keysUniform, keysLibrary, keysViral))
	sizeRanges, sizesErr := parseWeightedList("sizes", workload.Sizes, parseSizeDistribution)
	bursts, burstsErr := parseBursts(workload.Bursts)
	return &parsedWorkload{workload, operations, distributions, sizeRanges, bursts},
		errors.Join(mixErr, keysErr, sizesErr, burstsErr)
}

var parseOperation = newEnumParser(
	OperationGet, OperationRange, OperationHead, OperationPut, OperationDelete, OperationList)

func newEnumParser[T ~string](values ...T) func(string) (T, error) {
	return func(text string) (T, error) {
		if !slices.Contains(values, T(text)) {
			return "", fmt.Errorf("%q is not one of %v", text, values)
		}
		return T(text), nil
	}
}

// weightedList is a discrete probability distribution. Its shares add up to 1.
type weightedList[T comparable] struct {
	values []T
	shares []float64
}

func parseWeightedList[T comparable](name, text string, parseValue func(string) (T, error)) (weightedList[T], error) {
	var list weightedList[T]
	for entry := range strings.SplitSeq(text, ",") {
		valueText, weightText, hasWeight := strings.Cut(entry, ":")
		if !hasWeight {
			weightText = "1"
		}
		value, err := parseValue(valueText)
		if err != nil {
			return list, fmt.Errorf("%s: %w", name, err)
		}
		weight, err := strconv.ParseFloat(weightText, 64)
		if err != nil || !(weight > 0 && weight <= 1e9) {
			return list, fmt.Errorf("%s: the weight in %q is not a positive number of at most 1e9", name, entry)
		}
		list.values, list.shares = append(list.values, value), append(list.shares, weight)
	}
	list.normalize()
	return list, nil
}

// normalize makes the shares add up to 1, and returns their former sum.
func (l weightedList[T]) normalize() (total float64) {
	for _, share := range l.shares {
		total += share
	}
	for index := range l.shares {
		l.shares[index] /= total
	}
	return total
}

// selectIndex maps a uniform sample in [0, 1) to an index of the list.
func (l weightedList[T]) selectIndex(sample float64) int {
	for index, share := range l.shares {
		sample -= share
		if sample < 0 {
			return index
		}
	}
	return len(l.shares) - 1
}

func (l weightedList[T]) selectValue(sample float64) T { return l.values[l.selectIndex(sample)] }

func (l weightedList[T]) getShare(value T) float64 {
	total := 0.0
	for index, share := range l.shares {
		if l.values[index] == value {
			total += share
		}
	}
	return total
}

// selectZipfRank maps a uniform sample in [0, 1) to a rank in [0, count) by inverting the
// continuous power law x^-skew on [1, count+1). rand.Zipf cannot be used: it needs a skew above 1
// and a fixed count.
func selectZipfRank(sample float64, count int, skew float64) int {
	limit := float64(count + 1)
	var position float64
	if skew == 1 {
		position = math.Pow(limit, sample)
	} else {
		position = math.Pow(1+sample*(math.Pow(limit, 1-skew)-1), 1/(1-skew))
	}
	return min(max(int(position)-1, 0), count-1)
}
