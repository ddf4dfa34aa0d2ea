package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestSilentMirrorIsDownAfterTheMembersTimeHasDecreased(t *testing.T) {
	t.Parallel()
	now := time.Now()
	reports := []model.MirrorReport{{ReportedAt: now.UnixMilli()}}
	require.True(t, DescribeMirrors(now.Add(-time.Second), reports)[0].IsUp)
	require.False(t, DescribeMirrors(now.Add(-time.Hour), reports)[0].IsUp)
}
