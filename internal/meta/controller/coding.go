package controller

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/telemetry"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
	"photostore/internal/meta/stripeplan"
)

func (v View) buildStripeView() stripeplan.View {
	return stripeplan.View{
		State: v.State, Map: v.Map, Settings: v.Settings,
		ReadGroupUsage: v.readGroupUsage, ReadQueue: v.ReadCodingQueue,
	}
}

// StepCoding calls stripeplan.Planner.Step. It may run beside the other steps.
func (c *Controller) StepCoding(now time.Time, view View) (*indexcmd.Command, error) {
	stripeView := view.buildStripeView()
	stripeView.ReadSpareSpace = func() map[model.NodeID]stripeplan.SpareSpace { return c.measureSpareSpace(now, view) }
	return c.stripes.Step(now, stripeView)
}

// measureSpareSpace applies the spaceBudget of the moves to a change of the code.
func (c *Controller) measureSpareSpace(now time.Time, view View) map[model.NodeID]stripeplan.SpareSpace {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshSummary(now, view)
	fleet := c.detector.buildFleetReport(c.summary.placementMap)
	if !fleet.isComplete {
		return nil
	}
	budget, spare := newSpaceBudget(c.summary, fleet, view.ReadUsage()), map[model.NodeID]stripeplan.SpareSpace{}
	for node := range c.summary.placementMap.Nodes() {
		disk := budget.disks[node.ID]
		spare[node.ID] = stripeplan.SpareSpace{
			BatchBytes: disk.getSpareBytes(budget.reservedFraction),
			TotalBytes: disk.getSpareBytes(budget.minFinalFraction) - disk.plannedBytes,
		}
	}
	return spare
}

// ClaimStripes calls stripeplan.Planner.Claim.
func (c *Controller) ClaimStripes(
	now time.Time, view View, request *wire.ClaimStripesRequest,
) (*wire.StripeClaim, error) {
	return c.stripes.Claim(now, view.buildStripeView(), request)
}

// FlushCoding calls stripeplan.Planner.Flush.
func (c *Controller) FlushCoding(now time.Time, view View) (*wire.FlushCodingResponse, error) {
	return c.stripes.Flush(now, view.buildStripeView())
}

func (r *Runner) runCoding(ctx context.Context) {
	wait.RunSteps(ctx, r.flushes, func() time.Duration {
		command, err := r.controller.StepCoding(time.Now(), r.cluster.GetView())
		if command != nil {
			proposalContext, cancel := context.WithTimeout(ctx, proposalTimeout)
			defer cancel()
			if err = r.cluster.ProposeCommand(proposalContext, command); err == nil {
				return StepInterval
			}
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("the planning of stripes failed", "error", err)
		}
		return stripeplan.StepInterval
	})
}

// ClaimStripes serves wire.MethodClaimStripes.
func (r *Runner) ClaimStripes(request *wire.ClaimStripesRequest) (*wire.StripeClaim, error) {
	return r.controller.ClaimStripes(time.Now(), r.cluster.GetView(), request)
}

// FlushCoding serves wire.MethodFlushCoding.
func (r *Runner) FlushCoding() (*wire.FlushCodingResponse, error) {
	defer wait.Notify(r.flushes)
	return r.controller.FlushCoding(time.Now(), r.cluster.GetView())
}

// describeCoding requires c.summary. usage has the replicated blobs.
func (c *Controller) describeCoding(view View, usage planner.Usage) *statusapi.Coding {
	coding := c.stripes.GetStatus()
	if coding == nil {
		return nil
	}
	var codedBytes, replicatedBytes int64
	for id, slot := range view.readGroupUsage() {
		code := view.Map.GetGroup(model.GroupID(id)).Code
		coding.FragmentBytes += slot.Bytes * int64(code.GetSlotCount())
		codedBytes += slot.Bytes * int64(code.DataCount)
	}
	for _, partition := range usage {
		replicatedBytes += partition.Bytes
	}
	coding.CodedFraction = float64(codedBytes) / float64(max(1, codedBytes+replicatedBytes))
	return coding
}

func adviseOnCoding(status *statusapi.Status) (all []statusapi.Advice) {
	if groups := status.Groups; groups.IsUnavailable() {
		all = append(all, statusapi.Advice{
			Problem: fmt.Sprintf("%d of %d stripe groups have too few verified fragments",
				groups.Unreadable, groups.Total),
			Remedy:  "start the data nodes that are down on their old disks; if you cannot, list the affected objects",
			Command: "photostore fsck", DelaysMoves: true,
		})
	} else if groups != nil && groups.UnderSpread > 0 {
		remedy := "replace the data nodes that have failed or are full; the fragments then move by themselves"
		if coding := status.Coding; coding != nil && coding.Code == "" {
			remedy = coding.Obstacle + "; or copy the coded objects to STANDARD"
		}
		all = append(all, statusapi.Advice{
			Problem: fmt.Sprintf("%d of %d stripe groups have their fragments in too few zones, racks or hosts",
				groups.UnderSpread, groups.Total),
			Remedy: remedy,
		})
	}
	if groups := status.Groups; groups != nil && groups.DelayingRetirement > 0 {
		advice := statusapi.Advice{
			Problem: "stripes whose erasure code needs the retiring data nodes",
			Remedy:  "wait until they are rewritten into a code for the remaining nodes", DelaysMoves: true,
		}
		if status.Coding != nil && status.Coding.Obstacle != "" {
			advice.Remedy = "remove what stops their rewrite: " + status.Coding.Obstacle
		}
		all = append(all, advice)
	}
	switch coding := status.Coding; {
	case coding == nil:
	case coding.IsRewriteOverdue:
		advice := statusapi.Advice{
			Problem: fmt.Sprintf("a stripe has held the parity of a deleted object for %v",
				(time.Duration(coding.OldestDamageSeconds) * time.Second).Round(time.Hour)),
			Remedy: "raise the limit on background traffic", Command: "photostore background --help",
		}
		if coding.Obstacle != "" {
			advice.Remedy, advice.Command = "remove the cause: "+coding.Obstacle, ""
		}
		all = append(all, advice)
	case coding.Code == "" && coding.QueuedBlobs > 0:
		all = append(all, statusapi.Advice{
			Problem: "objects in a coded storage class keep their replicas", Remedy: coding.Obstacle,
		})
	}
	return all
}

func emitCodingMetrics(status *statusapi.Status, emit func(string, string, float64, prometheus.Labels)) {
	groups, coding := cmp.Or(status.Groups, &statusapi.GroupCounts{}), cmp.Or(status.Coding, &statusapi.Coding{})
	for state, count := range map[string]int{
		"complete": groups.Total - groups.Incomplete - groups.UnderSpread, "under_spread": groups.UnderSpread,
		"incomplete": groups.Incomplete - groups.Unreadable, "unreadable": groups.Unreadable,
	} {
		emit("stripe_groups", "Stripe groups by state.", float64(count), prometheus.Labels{"state": state})
	}
	emitFlag := func(name, help string, isSet bool) { emit(name, help, telemetry.EncodeFlag(isSet), nil) }
	emitFlag("stripes_at_risk", "1 if some stripe survives no further node failure, although replicas would.",
		status.Groups != nil && groups.ToleratedNodes == 0 && status.ReplicaCount > 1)
	emit("coding_queue_blobs", "Blobs that wait for a stripe.", float64(coding.QueuedBlobs), nil)
	emitFlag("coding_blocked", "1 while some blobs of the coding queue cannot be coded.",
		coding.Obstacle != "" && coding.QueuedBlobs > 0)
	emit("stripes", "Stripes of erasure-coded blobs.", float64(coding.Stripes), nil)
	emit("damaged_stripes", "Stripes that a member has left.", float64(coding.DamagedStripes), nil)
	emit("oldest_stripe_damage_seconds", "Age of the oldest damage to a stripe.",
		float64(coding.OldestDamageSeconds), nil)
	emitFlag("stripe_rewrite_overdue", "1 if the rewrite of a damaged stripe has missed its deadline.",
		coding.IsRewriteOverdue)
	emit("fragment_bytes", "Raw bytes of all stripes.", float64(coding.FragmentBytes), nil)
	emit("coded_ratio", "Estimated part of the objects' bytes that is in stripes.", coding.CodedFraction, nil)
}
