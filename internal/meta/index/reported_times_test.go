package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestFastClocksHideNoAge(t *testing.T) {
	f := newFixtureWithFormat(t, 1, model.Format4)
	present := f.now
	f.now = present.AddDate(1, 0, 0)
	f.requireCommit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{LastBackupAt: f.now.UnixMilli()}})
	require.Equal(t, present.UnixMilli(), f.GetSettings().LastBackupAt)

	currentAt := f.now.Add(-time.Hour).UnixMilli()
	f.requireCommit(indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{
		Report: model.MirrorReport{Name: "second", CurrentAt: currentAt, ErasedUntil: currentAt},
	}})
	expected := present.Add(-time.Hour).UnixMilli()
	require.Equal(t, []model.MirrorReport{
		{Name: "second", ReportedAt: present.UnixMilli(), CurrentAt: expected, ErasedUntil: expected},
	}, f.ListMirrors())
}

func TestMirrorReportReturnsTheSourceClock(t *testing.T) {
	f := newFixtureWithFormat(t, 1, model.Format4)
	present := f.now.UnixMilli()
	f.now = f.now.Add(time.Hour)
	report := model.MirrorReport{Name: "second", ReportedAt: present, CurrentAt: present, ErasedUntil: present}
	command := indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{Report: report, UsesSourceClock: true}}
	require.Equal(t, present, f.requireCommit(command).ModifiedAt)
	require.Equal(t, []model.MirrorReport{report}, f.ListMirrors())
}
