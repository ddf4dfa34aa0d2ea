package requestlog

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// faultyDestination blocks until isReady is closed. Its first failureCount writes then fail halfway.
type faultyDestination struct {
	isReady      chan struct{}
	failureCount int
	bytes.Buffer
}

func (d *faultyDestination) Write(data []byte) (int, error) {
	<-d.isReady
	if d.failureCount > 0 {
		d.failureCount--
		count, _ := d.Buffer.Write(data[:len(data)/2])
		return count, syscall.ENOSPC
	}
	return d.Buffer.Write(data)
}

// countLines returns the number of lines by message, and for "lines dropped" the sum of their counts.
func countLines(t *testing.T, data []byte) map[string]int {
	counts := map[string]int{}
	for line := range bytes.Lines(data) {
		entry := struct {
			Msg   string
			Count int
		}{Count: 1}
		require.NoError(t, json.Unmarshal(line, &entry))
		counts[entry.Msg] += entry.Count
	}
	return counts
}

func TestStalledDestinationBlocksNoCallerAndEveryLineIsAccountedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := &faultyDestination{isReady: make(chan struct{}), failureCount: 3}
		log := New(destination, "gateway-1", slog.New(slog.DiscardHandler), nil)
		synctest.Wait()
		key := slog.String("key", "\"\n"+strings.Repeat("k", 2*maxWriteSize))
		const bufferLineCount = maxPendingSize / (2 * maxWriteSize)
		addLines := func(priority Priority, message string, count int) {
			for range count {
				log.AddLine(priority, message, key)
			}
		}
		addLines(LowPriority, "read", bufferLineCount)
		addLines(HighPriority, "write", bufferLineCount/3)
		addLines(HighPriority, "late write", bufferLineCount)
		close(destination.isReady)
		log.Close()

		counts := countLines(t, destination.Bytes())
		require.Equal(t, bufferLineCount/3, counts["write"], "reads displace no write")
		require.Equal(t, 2*bufferLineCount, counts["read"]+counts["late write"]+counts["lines dropped"])
		require.EqualValues(t, counts["lines dropped"], testutil.ToFloat64(log.droppedTotal))
		require.Less(t, destination.Len(), maxPendingSize+maxWriteSize)
		require.Equal(t, []int{1, 1}, []int{counts["log opened"], counts["log closed"]})
	})
}

func TestFileIsCreatedAgainAfterRotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "requests.log")
	synctest.Test(t, func(t *testing.T) {
		file, err := OpenFile(path)
		require.NoError(t, err)
		log := New(file, "gateway-1", slog.New(slog.DiscardHandler), nil)
		synctest.Wait()
		require.NoError(t, os.Rename(path, path+".1"))
		time.Sleep(rotationCheckInterval)
		log.Close()
	})
	for name, message := range map[string]string{path + ".1": "log opened", path: "log closed"} {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, map[string]int{message: 1}, countLines(t, data))
	}
}

func BenchmarkAddLine(b *testing.B) {
	log := New(io.Discard, "gateway-1", slog.New(slog.DiscardHandler), nil)
	defer log.Close()
	b.ReportAllocs()
	for b.Loop() {
		log.AddLine(HighPriority, "PutObject", slog.String("access_key", "PSABCDEFGHIJKLMNOPQR"),
			slog.String("bucket", "photos"), slog.String("key",
				"users/1234567/originals/IMG_0001.jpg"), slog.Int("status", 200),
			slog.String("client", "192.0.2.1:50000"), slog.String("request_id",
				"0123456789abcdef"), slog.Int("duration_ms", 12))
	}
}
