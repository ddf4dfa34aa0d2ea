package undo

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/test/knownbug"
)

// Version 2 is written a minute after targetTime. Even its slow date follows that of version 1, so it is not raised.
func TestKnownBugUndoMissesAWriteUnderSlowClocks(t *testing.T) {
	targetTime := time.Unix(1e9, 0)
	runWithClockOffset := func(offset time.Duration) Action {
		index := singleKeyIndex{history: indexread.KeyHistory{
			{
				Version: 2, ModifiedAt: targetTime.Add(time.Minute + offset).UnixMilli(),
				Origin: model.VersionOrigin{IsKnown: true},
			},
			{Version: 1, ModifiedAt: targetTime.Add(-time.Hour).UnixMilli(), IsDeleteMarker: true},
		}}
		action, _ := index.runUndo(t, targetTime)
		return action
	}
	require.Equal(t, ActionHide, runWithClockOffset(0))
	var violation error
	if action := runWithClockOffset(-10 * time.Minute); action != ActionHide && action != ActionUnknown {
		violation = fmt.Errorf("the action is %q, expected %q or %q", action, ActionHide, ActionUnknown)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugUndoMissesATagChangeBeforeASlowOverwrite(t *testing.T) {
	index := singleKeyIndex{history: indexread.KeyHistory{
		{Version: 2, ModifiedAt: 2000, Origin: model.VersionOrigin{IsKnown: true, Predecessor: 1}},
		{Version: 1, ModifiedAt: 1000, TagsReplacedAt: 8000},
	}}
	var violation error
	if action, _ := index.runUndo(t, time.UnixMilli(5000)); action != ActionUnknown {
		violation = fmt.Errorf("the action is %q, expected %q", action, ActionUnknown)
	}
	knownbug.ExpectFailure(t, violation)
}
