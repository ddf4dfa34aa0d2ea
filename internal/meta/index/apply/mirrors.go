package apply

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) updateMirror(command *indexcmd.UpdateMirror) error {
	report, reports := command.Report, slices.Clone(t.Mirrors)
	if err := validateName("mirror name", report.Name); err != nil {
		return err
	}
	report.ReportedAt = t.batch.time
	index, exists := slices.BinarySearchFunc(reports, report.Name,
		func(stored model.MirrorReport, name string) int { return cmp.Compare(stored.Name, name) })
	switch {
	case command.Forget && exists:
		reports = slices.Delete(reports, index, index+1)
	case command.Forget:
		return model.Errorf(model.CodeNotFound, "no mirror named %q has reported", report.Name)
	case exists:
		reports[index] = report
	case len(reports) == model.MaxMirrorCount:
		return model.Errorf(model.CodeInvalidRequest, "the cluster has %d mirrors, which is the limit", len(reports))
	default:
		reports = slices.Insert(reports, index, report)
	}
	t.Mirrors = reports
	t.setRecord(rows.TableMirrors.EncodePrefix(), reports)
	return nil
}
