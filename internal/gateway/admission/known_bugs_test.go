package admission

import (
	"fmt"
	"testing"

	"photostore/test/knownbug"
)

func TestKnownBugSaturatedGateRefusesAnOverloadLate(t *testing.T) {
	waits := offerToSaturatedGate(t, loadPhase{1.3, 2 * MaxWait})
	var violation error
	if median := waits[len(waits)/2]; median > stallTimeout {
		violation = fmt.Errorf("the median refusal came after %s, expected at most %s", median, stallTimeout)
	}
	knownbug.ExpectFailure(t, violation)
}
