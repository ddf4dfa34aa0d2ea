package history

import (
	"slices"
	"strings"
	"time"
)

// position is what the listings of versions reveal about when a value was written.
//
// A versioned key remembers the order of all its writes, so the search would keep every order of every
// set of concurrent writes until a listing refutes it, and their number is exponential. A position
// refutes a wrong order at the write. It only removes orders, so it cannot make a wrong history pass.
type position struct {
	// markerCount is the number of older delete markers. The load never removes one.
	markerCount int
	newerValues []Value
}

func collectPositions(group *Group) map[Value]*position {
	positions := map[Value]*position{}
	for _, operation := range group.Operations {
		if operation.Kind != kindListVersions {
			continue
		}
		for _, values := range operation.Listing {
			markerCount := 0
			for index, value := range values {
				if value == deleteMarker {
					markerCount++
					continue
				}
				if positions[value] == nil {
					positions[value] = &position{markerCount: markerCount}
				}
				for _, newer := range values[index+1:] {
					if known := positions[value]; newer != deleteMarker && !slices.Contains(known.newerValues, newer) {
						known.newerValues = append(known.newerValues, newer)
					}
				}
			}
		}
	}
	return positions
}

// findEarliestEffect returns a time before which an indeterminate mutation had no effect. A put whose version no
// client has deleted can only follow each listing that lacks it. This too only removes orders.
func findEarliestEffect(group *Group, mutation *Operation) time.Duration {
	earliest := mutation.Start
	for _, other := range group.Operations {
		switch {
		case mutation.Kind != kindPut, other.Kind == kindDeleteVersion && other.Value == mutation.Value:
			return mutation.Start
		case other.Kind == kindListVersions && len(other.Listing) > 0 &&
			!slices.Contains(other.Listing[mutation.Key], mutation.Value):
			earliest = max(earliest, other.Start)
		}
	}
	return earliest
}

// matchesVersions reports whether versions can be the state right after the put of value.
func (p *position) matchesVersions(versions string, value Value) bool {
	return strings.HasSuffix(versions, string(rune(value))) &&
		strings.Count(versions, string(rune(deleteMarker))) == p.markerCount &&
		!slices.ContainsFunc(p.newerValues, func(newer Value) bool {
			return strings.ContainsRune(versions, rune(newer))
		})
}
