package upgrade

import (
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

const (
	// roleOther is that of a mirror, an archive, a console or a command.
	roleOther = "other"
	// maxAdviceNameCount bounds the names in one statusapi.Advice. statusapi.Upgrade has all of them.
	maxAdviceNameCount = 10
)

// report is the result of a check.
type report struct {
	upgrade statusapi.Upgrade
	members []Member
}

// addToStatus sets the releases, the upgrade and its advice. The rest of status must be complete.
func (r *report) addToStatus(status *statusapi.Status) {
	r.setMemberReleases(status)
	upgrade := r.upgrade
	status.Upgrade = &upgrade
	if upgrade.State == statusapi.UpgradeComplete {
		return
	}
	upgrade.Blockers = slices.Clone(upgrade.Blockers)
	for _, process := range status.ListProcesses() {
		if process.Release != "" && process.Release != model.Release && process.Role != "meta" {
			upgrade.State = statusapi.UpgradeBlocked
			upgrade.Blockers = append(upgrade.Blockers,
				statusapi.UpgradeBlocker{Cause: statusapi.BlockerOutdated, Role: process.Role, Name: process.Name})
		}
	}
	// A call does not name its sender, so it is reported only if no known node can have made it.
	isOutdatedNode := func(blocker statusapi.UpgradeBlocker) bool {
		return blocker.Cause == statusapi.BlockerOutdated && blocker.Role != roleOther
	}
	if slices.ContainsFunc(upgrade.Blockers, isOutdatedNode) {
		upgrade.Blockers = slices.DeleteFunc(upgrade.Blockers,
			func(blocker statusapi.UpgradeBlocker) bool { return blocker.Role == roleOther })
	}
	status.Advice = append(status.Advice, listAdvice(&upgrade)...)
}

func (r *report) setMemberReleases(status *statusapi.Status) {
	for index, node := range status.MetaNodes {
		for _, member := range r.members {
			if member.Name == node.Name {
				status.MetaNodes[index].Release = member.Release
				status.MetaNodes[index].MonitorAddress = member.MonitorAddress
			}
		}
	}
}

func listAdvice(upgrade *statusapi.Upgrade) (advice []statusapi.Advice) {
	namesByCause := map[statusapi.BlockerCause][]string{}
	for _, blocker := range upgrade.Blockers {
		name := blocker.Name
		if blocker.Role == roleOther {
			name = "a mirror, archive, console or command on " + name
		}
		namesByCause[blocker.Cause] = append(namesByCause[blocker.Cause], name)
	}
	add := func(cause statusapi.BlockerCause, condition, remedy, command string) {
		names := namesByCause[cause]
		if len(names) == 0 {
			return
		}
		if omittedCount := len(names) - maxAdviceNameCount; omittedCount > 0 {
			names = append(names[:maxAdviceNameCount], fmt.Sprintf("and %d more", omittedCount))
		}
		advice = append(advice, statusapi.Advice{
			Problem: fmt.Sprintf("the upgrade to format %d waits for processes that %s: %s",
				upgrade.TargetFormat, condition, strings.Join(names, ", ")),
			Remedy: remedy, Command: command,
		})
	}
	add(statusapi.BlockerOutdated, "do not run release "+model.Release, "restart them with the new binary", "")
	add(statusapi.BlockerDown, "are down", "start them with the new binary, or remove them from the cluster", "")
	add(statusapi.BlockerNoLog, "cannot create a file for the recovery log",
		"delete objects or other files on their disks, or repair their --log-dir", "")
	if upgrade.State == statusapi.UpgradeHeld {
		add(statusapi.BlockerHold, "have --hold-format",
			"finalize the upgrade once you will not return to an earlier release", "photostore upgrade finalize")
	}
	return advice
}
