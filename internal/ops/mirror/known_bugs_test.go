package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

// measureFinalLag writes 10 objects a second for 15 s to a source whose destination stores one object in each
// putDuration. It returns the time from the last write until the destination has every object.
func measureFinalLag(t *testing.T, putDuration time.Duration) (lag time.Duration) {
	const objectCount, writeInterval = 150, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		disk := make(chan struct{}, 1)
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
			logReadInterval: time.Second,
			beforePut: func() {
				disk <- struct{}{}
				time.Sleep(putDuration)
				<-disk
			},
		}
		_, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		for index := range objectCount {
			time.Sleep(writeInterval)
			s.changeSource(fmt.Sprint("photo", index), "content")
		}
		for copiedCount := 0; copiedCount < objectCount; lag += writeInterval {
			require.Less(t, lag, time.Hour)
			time.Sleep(writeInterval)
			s.runLocked(func() { copiedCount = len(s.destination) })
		}
	})
	return lag
}

func TestKnownBugLagExceedsItsLimitAtASlowDestination(t *testing.T) {
	const lagLimit = 5 * time.Second
	require.Less(t, measureFinalLag(t, 50*time.Millisecond), lagLimit)
	var violation error
	if lag := measureFinalLag(t, 200*time.Millisecond); lag > lagLimit {
		violation = fmt.Errorf("the lag is %s, expected at most %s", lag, lagLimit)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugLateWriteRevivesAnObjectUntilItsRecheck(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() { s.writeStatus = http.StatusGatewayTimeout })
		s.changeAndWait("photo", "content")
		s.runLocked(func() { s.writeStatus = 0 })
		s.changeAndWait("photo", "")
		s.runLocked(func() { s.destination["photo"] = "content" }) // The write without an answer arrives.
		time.Sleep(10 * time.Second)
		s.runLocked(func() {
			if len(s.destination) > 0 {
				violation = errors.New("the destination has had the deleted object for 10 s")
			}
		})
	})
	knownbug.ExpectFailure(t, violation)
}
