package xmldoc

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// `aws s3 sync` uploads a file that is newer than its listed time. With --exact-timestamps it downloads an object
// unless that time equals its file's, which it sets to a whole second.
// See journal/bugs/listed-time-precedes-its-version.md.
func TestNoListedTimeSuitsEverySync(t *testing.T) {
	second := time.Date(2027, 1, 8, 14, 5, 0, 0, time.UTC)
	writtenAt, uploadedAt, rewrittenAt := second.Add(100e6), second.Add(300e6), second.Add(600e6)
	checkListedTime := func(listed time.Time) (skipsUnchanged, uploadsRewritten, downloadsOnce bool) {
		return !writtenAt.After(listed), rewrittenAt.After(listed), listed.Equal(listed.Truncate(time.Second))
	}
	for offset := -time.Second; offset <= 2*time.Second; offset += time.Millisecond {
		skipsUnchanged, uploadsRewritten, downloadsOnce := checkListedTime(second.Add(offset))
		require.False(t, skipsUnchanged && uploadsRewritten && downloadsOnce, offset)
	}

	var document Builder
	document.AddTime("LastModified", uploadedAt.UnixMilli())
	listed, err := time.Parse(time.RFC3339, regexp.MustCompile(`2027[^<]*`).FindString(string(document.data)))
	require.NoError(t, err)
	_, uploadsRewritten, downloadsOnce := checkListedTime(listed)
	require.True(t, uploadsRewritten && downloadsOnce)
}
