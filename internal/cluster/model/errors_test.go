package model

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorKeepsItsCauseAndItsOwnClass(t *testing.T) {
	cause := Errorf(CodeBlobMissing, "read: %w", io.EOF)
	err := fmt.Errorf("get: %w", Errorf(CodeUnavailable, "no replica: %w", cause))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, &Error{Code: CodeUnavailable, Message: "get: no replica: read: EOF"}, ClassifyError(err))
}
