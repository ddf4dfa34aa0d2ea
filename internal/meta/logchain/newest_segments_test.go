package logchain

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
	"photostore/test/knownbug"
)

func TestKnownBugLossOfTheTwoNewestSegmentsHidesTheOthers(t *testing.T) {
	const segmentCount = 10
	segments, newest := buildSegments(segmentCount, 0)
	checkWalk := func(intactCount uint64) error {
		found, err := listSegments(newest, 0, true, func(ref recoverylog.SegmentRef) (Segment, error) {
			if ref.Last.Index > intactCount {
				return Segment{}, ErrGap
			}
			return segments[ref.Last.Index], nil
		})
		require.ErrorIs(t, err, ErrGap)
		if uint64(len(found)) != intactCount {
			return fmt.Errorf("the walk finds %d of %d intact segments", len(found), intactCount)
		}
		return nil
	}
	require.NoError(t, checkWalk(segmentCount-1))
	knownbug.ExpectFailure(t, checkWalk(segmentCount-2))
}
