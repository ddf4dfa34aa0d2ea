package diskqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneOperationStartsJustBeforeALongOneEnds(t *testing.T) {
	for name, test := range map[string]struct {
		activeKind    Kind
		waitingClass  Class
		expectedCount int
	}{
		"a read behind a write":   {Write, ClientRead, 1},
		"a commit behind a write": {Write, Commit, 1},
		"a repair behind a write": {Write, Repair, 0},
		"a read behind an fsync":  {Sync, ClientRead, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := New()
			q.scheduler = newHardDiskScheduler()
			active := q.NewJob(Commit)
			active.BeginOperation(test.activeKind, 4e6)
			started := make(chan *Job, 2)
			for range cap(started) {
				go func() {
					job := q.NewJob(test.waitingClass)
					job.BeginOperation(Read, 0)
					started <- job
				}()
			}
			time.Sleep(active.operation.cost * 3 / 4)
			require.Empty(t, started, name)
			time.Sleep(active.operation.cost / 4)
			require.Len(t, started, test.expectedCount, name)
			time.Sleep(hangTimeout / 2)
			require.Len(t, started, test.expectedCount, "%s: a stalled disk gets no further work", name)
			active.Finish()
			for range cap(started) {
				(<-started).Finish()
			}
		})
	}
}
