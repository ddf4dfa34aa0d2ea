package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
)

func TestFailedUploadLogIsAdvised(t *testing.T) {
	f := newFleet(t, partitionCount, newRackedRegistrations(4, 1))
	f.nodes[0].report.UploadLog = &statusapi.UploadLog{Error: "no space left"}
	f.runFor(5 * time.Second)
	require.Contains(t, fmt.Sprint(f.getStatus().Advice),
		"the upload log has failed, so uploads wait for the disk: no space")
}
