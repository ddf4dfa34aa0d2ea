package logwriter

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination strings.Builder
		writer := New(&destination, nil)
		defer writer.Close()
		fmt.Fprintln(writer, "last line")
		require.Equal(t, "last line\n", destination.String())
	})
}

func TestBlockedDestinationDelaysOneLineAndReportsTheGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer := New(destination, func(lineCount int) { fmt.Fprintln(destination, "dropped", lineCount) })
		defer writer.Close()
		const lineSize = 256
		const keptCount = 1 + maxQueuedBytes/lineSize
		startedAt := time.Now()
		for index := range keptCount + 7 {
			fmt.Fprintf(writer, "%*d\n", lineSize-1, index)
		}
		require.Equal(t, writeTimeout, time.Since(startedAt))

		lines := bufio.NewScanner(reader)
		for index := range keptCount {
			require.True(t, lines.Scan())
			require.Equal(t, fmt.Sprint(index), strings.TrimSpace(lines.Text()))
		}
		require.True(t, lines.Scan())
		require.Equal(t, "dropped 7", lines.Text())
	})
}
