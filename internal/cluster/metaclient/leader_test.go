package metaclient

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestTimeoutNamesTheLeadersRefusal(t *testing.T) {
	var attempts LeaderAttempts
	describeAttempt := func(err error) error {
		require.False(t, attempts.RecordAttempt(err))
		return attempts.DescribeTimeout(err)
	}
	refusal := model.Errorf(model.CodeUnavailable, "another membership change is in progress")
	err := describeAttempt(refusal)
	require.EqualError(t, err, "the retries timed out: another membership change is in progress")
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))

	err = describeAttempt(model.Errorf(model.CodeOutcomeUnknown, "no answer: %w", context.DeadlineExceeded))
	require.ErrorContains(t, err, refusal.Message)
	require.Equal(t, model.CodeOutcomeUnknown, model.CodeOf(err))

	err = describeAttempt(model.Errorf(model.CodeUnavailable, "request not sent: %w", syscall.ECONNREFUSED))
	require.ErrorContains(t, err, "no metadata leader answered")
}
