package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/controller"
)

// checkStoppedMirror corrects a shared clock that is an hour fast after a mirror's last report. It returns an error
// if, after elapsed, the status claims that the mirror has sent a delete that followed the correction.
func checkStoppedMirror(t *testing.T, elapsed time.Duration) error {
	f := newFixtureWithFormat(t, 1, model.Format4)
	f.advanceTime(time.Hour, time.Hour)
	f.requireCommit(indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{
		Report: model.MirrorReport{Name: "second", ErasedUntil: f.now.UnixMilli()}, UsesSourceClock: true,
	}})
	f.now = f.now.Add(-time.Hour)
	deletedAt := f.now.Add(time.Minute)
	f.advanceTime(elapsed, 30*time.Second)
	if erasedUntil := controller.DescribeMirrors(f.now, f.ListMirrors())[0].ErasedUntil; erasedUntil.After(deletedAt) {
		return fmt.Errorf("ErasedUntil is %s, which covers the unsent delete of %s", erasedUntil, deletedAt)
	}
	return nil
}

func TestMirrorReportFromTheFutureProvesNoErasure(t *testing.T) {
	require.NoError(t, checkStoppedMirror(t, 30*time.Minute))
}

func TestStoppedMirrorCoversNoLaterDeleteAfterAClockCorrection(t *testing.T) {
	require.NoError(t, checkStoppedMirror(t, 2*time.Hour))
}

func TestOnlyANewPassRaisesAMirrorsErasure(t *testing.T) {
	f := newFixtureWithFormat(t, 1, model.Format4)
	commitReport := func(erasedUntil int64, isRepeated bool) int64 {
		f.requireCommit(indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{
			Report:          model.MirrorReport{Name: "second", ErasedUntil: erasedUntil},
			UsesSourceClock: true, RepeatsErasure: isRepeated,
		}})
		f.advanceTime(time.Minute, 30*time.Second)
		return f.ListMirrors()[0].ErasedUntil
	}
	require.Zero(t, commitReport(10, true))
	require.EqualValues(t, 20, commitReport(20, false))
	require.EqualValues(t, 20, commitReport(30, true))
	require.EqualValues(t, 10, commitReport(10, true))
}

func TestBackwardStepIsSubtractedFromAMirrorsReport(t *testing.T) {
	f := newFixtureWithFormat(t, 1, model.Format4)
	buildReport := func() model.MirrorReport {
		present := f.now.UnixMilli()
		return model.MirrorReport{Name: "second", ReportedAt: present, CurrentAt: present, ErasedUntil: present}
	}
	f.advanceTime(time.Hour, time.Minute)
	f.requireCommit(indexcmd.Command{
		UpdateMirror: &indexcmd.UpdateMirror{Report: buildReport(), UsesSourceClock: true},
	})
	f.now = f.now.Add(-time.Hour)
	expected := buildReport()
	f.advanceTime(2*time.Hour, time.Minute)
	require.Equal(t, []model.MirrorReport{expected}, f.ListMirrors())
}

func TestCorrectedSlowClockDoesNotAgeAStoppedMirror(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTime(time.Hour, time.Minute)
	reportedAt := f.now
	f.requireCommit(indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{
		Report: model.MirrorReport{Name: "second", CurrentAt: reportedAt.UnixMilli()}, UsesSourceClock: true,
	}})
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		f.now = f.now.Add(step)
		f.advanceTime(time.Minute, 30*time.Second)
	}
	require.Equal(t, reportedAt.UnixMilli(), f.ListMirrors()[0].CurrentAt)
}

func TestReportFromBeforeAClockResetCoversNoLaterChange(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTime(2*time.Hour, time.Minute)
	commitReport := func(name string, reportedAt time.Time) {
		report := model.MirrorReport{Name: name, CurrentAt: reportedAt.UnixMilli(), ErasedUntil: reportedAt.UnixMilli()}
		f.requireCommit(indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{Report: report}})
	}
	formerTime := f.now
	commitReport("stopped", formerTime)
	f.setClock(-time.Hour)
	resetAt := f.now
	commitReport("unaware", formerTime)
	f.advanceTime(2*time.Hour, time.Minute)
	require.Len(t, f.ListMirrors(), 2)
	for _, report := range f.ListMirrors() {
		require.WithinRange(t, time.UnixMilli(report.CurrentAt), resetAt.Add(-5*time.Second), resetAt)
		require.Equal(t, resetAt.UnixMilli(), report.ErasedUntil)
	}
}
