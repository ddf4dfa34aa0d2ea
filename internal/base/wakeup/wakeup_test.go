package wakeup

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const childVariable = "WAKEUP_TEST_CHILD"

// The child prints a line before its first sleep, and ends at the first delay of most of a pause.
func TestDelayIncludesAPauseOfTheProcess(t *testing.T) {
	const pause = 200 * time.Millisecond
	if os.Getenv(childVariable) != "" {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		fmt.Println("started")
		require.NoError(t, SampleDelays(ctx, 10*time.Millisecond, func(delay time.Duration) {
			if delay > pause/2 {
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
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	var hasFinished atomic.Bool
	go func() {
		lines.Scan() // The second line is the child's result.
		hasFinished.Store(true)
	}()
	// A pause between two sleeps is not measured, so the test repeats it.
	for pauseCount := 0; !hasFinished.Load(); pauseCount++ {
		require.Less(t, pauseCount, 100)
		require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
		time.Sleep(pause)
		require.NoError(t, child.Process.Signal(syscall.SIGCONT))
		time.Sleep(pause / 4)
	}
	require.NoError(t, child.Wait())
}
