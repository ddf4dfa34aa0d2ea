package archive

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFollowerDoesNotRetryAFormatRefusal(t *testing.T) {
	f := &follower{FollowConfig: FollowConfig{Logger: slog.New(slog.DiscardHandler)}}
	require.NoError(t, f.pauseAfterFailure(t.Context(), model.Errorf(model.CodeUnavailable, "no leader")))
	refusal := model.Errorf(model.CodeUnavailable,
		"the cluster has format 5 and this process implements format 4: upgrade photostore")
	require.ErrorIs(t, f.pauseAfterFailure(t.Context(), refusal), refusal)
}
