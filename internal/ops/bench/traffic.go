package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const maxVariation = 2

// burst multiplies the rate of one operation, or of all if operation is empty. Its times are whole seconds of the
// measured part of a run, and period is zero unless it repeats.
type burst struct {
	operation             Operation
	factor                float64
	start, length, period int
}

var burstPattern = regexp.MustCompile(`^(\w+):([0-9.]+)@(\w+)\+(\w+)(?:/(\w+))?$`)

// parseBursts parses a list of OPERATION:FACTOR@START+LENGTH[/PERIOD], which may be empty.
func parseBursts(text string) (bursts []burst, err error) {
	for entry := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		match := burstPattern.FindStringSubmatch(entry)
		if match == nil {
			return nil, fmt.Errorf("bursts: %q does not have the form put:5@30s+10s or all:2@0s+5s/1m", entry)
		}
		var parsed burst
		if match[1] != "all" {
			if parsed.operation, err = parseOperation(match[1]); err != nil {
				return nil, fmt.Errorf("bursts: %w", err)
			}
		}
		parsed.factor, err = strconv.ParseFloat(match[2], 64)
		if err != nil || parsed.factor < 0.001 || parsed.factor > 1000 {
			return nil, fmt.Errorf("bursts: the factor in %q is not a number from 0.001 to 1000", entry)
		}
		for index, seconds := range []*int{&parsed.start, &parsed.length, &parsed.period} {
			if text := match[3+index]; text != "" {
				duration, err := time.ParseDuration(text)
				if err != nil || duration%time.Second != 0 {
					return nil, fmt.Errorf("bursts: %q in %q is not a duration of whole seconds", text, entry)
				}
				*seconds = int(duration / time.Second)
			}
		}
		bursts = append(bursts, parsed)
	}
	return bursts, nil
}

func (b burst) getFactor(operation Operation, second int) float64 {
	elapsed := second - b.start
	if b.period > 0 && elapsed > 0 {
		elapsed %= b.period
	}
	if elapsed < 0 || elapsed >= b.length || (b.operation != "" && b.operation != operation) {
		return 1
	}
	return b.factor
}

// computeTraffic returns the mix of one second of an open loop, and its rate as a multiple of Load.Rate.
// Generators with the same Seed vary together.
func (w *parsedWorkload) computeTraffic(second int) (mix weightedList[Operation], rateFactor float64) {
	random := rand.New(rand.NewPCG(w.Seed, hashInteger(uint64(second))))
	mix = weightedList[Operation]{values: w.operations.values}
	for index, share := range w.operations.shares {
		// The factor is lognormal with a mean of 1.
		share *= math.Exp(w.Variation*random.NormFloat64() - w.Variation*w.Variation/2)
		for _, burst := range w.bursts {
			share *= burst.getFactor(mix.values[index], second)
		}
		mix.shares = append(mix.shares, share)
	}
	return mix, mix.normalize()
}
