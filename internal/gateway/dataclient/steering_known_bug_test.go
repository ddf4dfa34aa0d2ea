package dataclient

import (
	"fmt"
	"testing"

	"photostore/test/knownbug"
)

// With 24 clients, every disk writes at its full rate.
func TestKnownBugSaturatedDisksDefeatTheWriteWeights(t *testing.T) {
	var violation error
	if gain := measureWeightGain(t, 24); gain < minWeightGain {
		violation = fmt.Errorf("the node got %.1f%% more writes; expected 9%%", 100*gain)
	}
	knownbug.ExpectFailure(t, violation)
}
