package apply

import (
	"cmp"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// minMirrorClockStep exceeds the error of a reading of the members' clocks.
const minMirrorClockStep = 2 * time.Second

// correctMirrorTimes subtracts a backward step of the members' time, in milliseconds, from each report. Only the
// entries of model.Format4 need it.
func (t *Transaction) correctMirrorTimes(stepSize int64) {
	if stepSize < minMirrorClockStep.Milliseconds() || len(t.Mirrors) == 0 {
		return
	}
	t.Mirrors = slices.Clone(t.Mirrors)
	for index := range t.Mirrors {
		report := &t.Mirrors[index]
		for _, timestamp := range []*int64{&report.ReportedAt, &report.CurrentAt, &report.ErasedUntil} {
			*timestamp = max(0, *timestamp-stepSize)
		}
	}
	t.setRecord(rows.TableMirrors.EncodePrefix(), t.Mirrors)
}

func (t *Transaction) updateMirror(command *indexcmd.UpdateMirror) (result indexcmd.CommandResult, err error) {
	report, reports := command.Report, slices.Clone(t.Mirrors)
	if err := validateName("mirror name", report.Name); err != nil {
		return result, err
	}
	if t.Format >= model.Format5 {
		report = report.ApplyClockResets(t.ClockResets)
	}
	report.ReportedAt = t.batch.time
	if t.Format < model.Format4 {
		report.RecheckCount, report.Buckets = 0, nil
	} else if t.Format == model.Format4 {
		// The mirror's times are compared with other clocks, and a fast one would hide its lag.
		result.ModifiedAt = max(t.LeaderTime, t.WallTime)
		lead := max(0, t.batch.clientTime-result.ModifiedAt)
		report.ReportedAt -= lead
		if !command.UsesSourceClock {
			report.CurrentAt, report.ErasedUntil = max(0, report.CurrentAt-lead), max(0, report.ErasedUntil-lead)
		}
		// The members' time may have decreased since the mirror's last reading of it.
		report.ErasedUntil = min(report.ErasedUntil, result.ModifiedAt)
	}
	index, exists := slices.BinarySearchFunc(reports, report.Name,
		func(stored model.MirrorReport, name string) int { return cmp.Compare(stored.Name, name) })
	if command.RepeatsErasure && t.Format == model.Format4 {
		if exists {
			report.ErasedUntil = min(report.ErasedUntil, reports[index].ErasedUntil)
		} else {
			report.ErasedUntil = 0
		}
	}
	switch {
	case command.Forget && exists:
		reports = slices.Delete(reports, index, index+1)
	case command.Forget:
		return result, model.Errorf(model.CodeNotFound, "no mirror named %q has reported", report.Name)
	case exists:
		if err := checkSameMirror(&reports[index], &report); err != nil && t.Format >= model.Format4 {
			return result, err
		}
		reports[index] = report
	case len(reports) == model.MaxMirrorCount:
		return result, model.Errorf(model.CodeInvalidRequest,
			"the cluster has %d mirrors, which is the limit", len(reports))
	default:
		reports = slices.Insert(reports, index, report)
	}
	t.Mirrors = reports
	t.setRecord(rows.TableMirrors.EncodePrefix(), reports)
	return result, nil
}

// checkSameMirror refuses a report that would hide a queue or a copy of stored, on which `check-erased` relies.
func checkSameMirror(stored, report *model.MirrorReport) error {
	const remedy = "choose another --name, or run `photostore mirror forget` if nothing will update that copy again"
	if stored.Directory != report.Directory || stored.Destination != report.Destination {
		return model.Errorf(model.CodeInvalidRequest, "the name %q belongs to the mirror from %s to %s; %s",
			stored.Name, stored.Directory, stored.Destination, remedy)
	}
	for _, bucket := range stored.Buckets {
		if _, isKept := slices.BinarySearch(report.Buckets, bucket); !isKept {
			return model.Errorf(model.CodeInvalidRequest, "the mirror %q also copies %s, which is not given now; "+
				"add it, %s", stored.Name, bucket, remedy)
		}
	}
	return nil
}
