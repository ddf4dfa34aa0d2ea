package wakeup

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const childVariable = "WAKEUP_TEST_CHILD"

// The child prints a line at each wakeup, and ends at the first delay of most of a pause.
func TestDelayIncludesAPauseOfTheProcess(t *testing.T) {
	const pause = 200 * time.Millisecond
	if os.Getenv(childVariable) != "" {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.NoError(t, SampleDelays(ctx, 10*time.Millisecond, func(delay time.Duration) {
			if fmt.Println(delay); delay > pause/2 {
				cancel()
			}
		}))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	// A pause between two sleeps is not measured, so the test repeats it.
	for lines, pauseCount := bufio.NewScanner(output), 0; lines.Scan(); pauseCount++ {
		require.Less(t, pauseCount, 100)
		time.Sleep(2 * time.Millisecond)
		require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
		time.Sleep(pause)
		require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	}
	require.NoError(t, child.Wait())
}
