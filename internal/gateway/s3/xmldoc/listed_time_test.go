package xmldoc

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

// `aws s3 sync` uploads a file again if it is newer than the listed time of its object.
func TestKnownBugListedTimePrecedesAFileOfTheSameSecond(t *testing.T) {
	fileTime := time.Date(2027, 1, 8, 14, 5, 0, 100e6, time.UTC)
	var document Builder
	document.AddTime("LastModified", fileTime.Add(200*time.Millisecond).UnixMilli())
	listedTime, err := time.Parse(time.RFC3339, regexp.MustCompile(`2027[^<]*`).FindString(string(document.data)))
	require.NoError(t, err)
	if listedTime.Before(fileTime) {
		err = fmt.Errorf("a file of %v is listed with %v after its upload", fileTime, listedTime)
	}
	knownbug.ExpectFailure(t, err)
}
