package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// `photostore check-erased` counts its grace period from these settings.
func TestBackdatedPutThatLeavesNoVersionIsRecordedAsDiscarded(t *testing.T) {
	t.Parallel()
	for _, versioning := range []model.Versioning{
		model.VersioningOff, model.VersioningSuspended, model.VersioningEnabled,
	} {
		p := beginOvertakenPut(t, versioning)
		p.deleteVersion(model.LatestVersion, indexcmd.Condition{})
		p.advanceTime(2*time.Second, time.Second)
		committedAfter := p.now.UnixMilli()
		p.requirePut()
		if settings := p.GetSettings(); versioning == model.VersioningEnabled {
			require.Zero(t, settings.PutDiscardedAt)
		} else {
			require.Greater(t, settings.PutDiscardedAt, committedAfter)
			require.Greater(t, settings.MaxDiscardedPutAge, int64(2000))
		}
	}
}
