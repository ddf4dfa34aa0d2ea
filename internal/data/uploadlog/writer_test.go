package uploadlog

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/data/segment"
)

// countZeroFills appends commits of the given sizes to a file of sizeBytes, until the next one does not fit.
func countZeroFills(t *testing.T, sizeBytes int64, commitSizes ...int64) (fillCount int, zeroCount int64) {
	file := &logFile{sizeBytes: sizeBytes}
	for index, offset := 0, int64(0); ; index++ {
		commitBytes := commitSizes[index%len(commitSizes)]
		if offset += commitBytes; offset > sizeBytes {
			return fillCount, zeroCount
		}
		count := file.planZeroFill(offset, commitBytes)
		require.GreaterOrEqual(t, count, int64(0))
		require.LessOrEqual(t, offset+count, sizeBytes)
		if count > 0 {
			fillCount, zeroCount = fillCount+1, zeroCount+count
		}
	}
}

func TestSmallCommitsOverwriteZeros(t *testing.T) {
	fillCount, zeroCount := countZeroFills(t, maxFileBytes, 4096)
	require.Less(t, fillCount, maxFileBytes/4096/50)
	require.Greater(t, zeroCount, int64(maxFileBytes*9/10))
}

func TestLargeCommitsWriteFewZeros(t *testing.T) {
	_, zeroCount := countZeroFills(t, maxFileBytes, maxSmallCommitBytes)
	require.Zero(t, zeroCount)
	_, zeroCount = countZeroFills(t, maxFileBytes, 2<<20, 200<<10, 16<<10)
	require.Less(t, zeroCount, int64(maxFileBytes/100))
}

func TestZeroFillKeepsEveryRecord(t *testing.T) {
	log := openLog(t)
	texts := map[segment.Entry]string{}
	for index := range 200 {
		text := strings.Repeat(strconv.Itoa(index)+" ", 1+index*index%50*index%13*100)
		if index%70 == 69 {
			text = strings.Repeat("large", maxSmallCommitBytes)
		}
		texts[appendText(t, log, text)] = text
	}
	for e, text := range texts {
		content, err := log.ReadExtent(e.Segment, segment.Extent{Start: int64(e.Offset), End: e.GetEndOffset()})
		require.NoError(t, err)
		require.Contains(t, string(content.Bytes), text)
		content.Release()
	}
}

func BenchmarkSmallCommit(b *testing.B) {
	log, text := openLog(b), strings.Repeat("x", 2500)
	for b.Loop() {
		log.ReleaseRecord(appendText(b, log, text))
	}
}
