package controller

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

const (
	// mirrorTimeout is the age of a report at which its mirror is down. The age is negative after
	// the members' time has decreased.
	mirrorTimeout = 15 * time.Second
	// maxMirrorLag equals the threshold of the alert PhotostoreMirrorBehind.
	maxMirrorLag = time.Minute
)

// DescribeMirrors returns the status of each mirror. The lag of a silent one keeps growing.
func DescribeMirrors(now time.Time, reports []model.MirrorReport) []statusapi.MirrorStatus {
	mirrors := []statusapi.MirrorStatus{}
	for _, report := range reports {
		mirror := statusapi.MirrorStatus{
			Name: report.Name, Destination: report.Destination, Directory: report.Directory,
			IsUp:         now.Sub(time.UnixMilli(report.ReportedAt)).Abs() < mirrorTimeout,
			LagSeconds:   float64(max(0, now.UnixMilli()-report.CurrentAt)) / 1000,
			PendingCount: report.PendingCount, FailedCount: report.FailedCount, DelayedCount: report.DelayedCount,
			HeldCount: report.HeldCount, HoldReason: report.HoldReason, LastError: report.LastError,
			ErasedUntil: time.UnixMilli(report.ErasedUntil).UTC(), RecheckCount: report.RecheckCount,
		}
		if mirror.ErasedUntil.Sub(now) >= mirrorTimeout { // A fast clock has dated it, so it would cover later deletes.
			mirror.ErasedUntil = time.UnixMilli(0).UTC()
		}
		if report.IsScanning {
			mirror.Scan = &statusapi.MirrorScan{DoneCount: report.ScannedCount, ObjectCount: report.ObjectCount}
		}
		mirrors = append(mirrors, mirror)
	}
	return mirrors
}

// RegisterMirrorMetrics exports the worst value of any mirror, or zero if there is none.
func RegisterMirrorMetrics(
	registry prometheus.Registerer, readTime func() time.Time, listReports func() []model.MirrorReport,
) {
	register := func(name, help string, measure func(statusapi.MirrorStatus) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (worst float64) {
			for _, mirror := range DescribeMirrors(readTime(), listReports()) {
				worst = max(worst, measure(mirror))
			}
			return worst
		})
	}
	register("photostore_mirror_lag_seconds", "Age of the oldest change that a mirror has yet to send.",
		func(mirror statusapi.MirrorStatus) float64 { return mirror.LagSeconds })
	register("photostore_mirror_failed_changes", "Changes that a mirror has failed to send, and retries.",
		func(mirror statusapi.MirrorStatus) float64 { return float64(mirror.FailedCount) })
	register("photostore_mirror_held_changes", "Changes that a mirror holds back until an operator accepts them.",
		func(mirror statusapi.MirrorStatus) float64 { return float64(mirror.HeldCount) })
}

func adviseOnMirrors(status *statusapi.Status) (all []statusapi.Advice) {
	for _, mirror := range status.Mirrors {
		lag := time.Duration(mirror.LagSeconds) * time.Second
		var advice statusapi.Advice
		switch {
		case !mirror.IsUp:
			advice.Problem, advice.Remedy = fmt.Sprintf("is down and %s behind", lag), "start it again, or remove it"
			advice.Command = formatCommand("photostore mirror forget", []string{mirror.Name})
		case status.Settings.IsClosed:
			continue // The mirror waits for `photostore open`.
		case lag > maxMirrorLag && mirror.Scan != nil && mirror.LastError == "":
			advice.Problem = fmt.Sprintf("is %s behind until it has compared every object", lag)
			advice.Remedy = "do not fail over before that"
		case lag > maxMirrorLag:
			advice.Problem = fmt.Sprintf("is %s behind: %s", lag, cmp.Or(mirror.LastError, "no request has failed"))
			advice.Remedy = "check the destination and the link to it"
		case mirror.HoldReason != "":
			advice.Problem = "changes no existing object, because " + mirror.HoldReason
			advice.Remedy = "on its host, save what you need of the keys in held.jsonl, and then accept the source"
			advice.Command = formatCommand("photostore mirror accept --dir", []string{mirror.Directory})
		case mirror.FailedCount > 0:
			advice.Problem = fmt.Sprintf("cannot send %d changes: %s", mirror.FailedCount, mirror.LastError)
			advice.Remedy = "read its log"
		default:
			continue
		}
		advice.Problem = "the mirror " + mirror.Name + " " + advice.Problem
		all = append(all, advice)
	}
	return all
}
