package metanode

import (
	"context"
	"fmt"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/copyclaims"
	"photostore/internal/meta/index/query"
)

// A stale list waits for dueErasureIntervals, in which a further move or a delete may save its rewrite. The deleted
// key has left the metadata nodes by overdueErasureIntervals, and should have left the data nodes too.
const (
	dueErasureIntervals     = 2
	overdueErasureIntervals = 4
)

// staleCopies is the leader's part of the rewrites of stale copies.
type staleCopies struct {
	mutex  sync.Mutex
	claims *copyclaims.Table
	// dueBelow is the first generation that no check of erasure has asked for.
	dueBelow model.Generation
}

// findRewriteObstacle returns why no gateway may rewrite a copy now, or the empty string.
func findRewriteObstacle(v *query.View) string {
	switch {
	case v.Settings.IsClosed || v.IsRestoreUnfinished():
		return "a restore is unfinished"
	case v.Settings.BackgroundPaused:
		return "background work is paused"
	case v.Settings.IndexFull:
		return "the index is full"
	}
	return ""
}

func (n *node) claimCopies(
	_ context.Context, _ *controller.Runner, request *wire.ClaimCopiesRequest,
) (*wire.CopyClaim, error) {
	n.staleCopies.mutex.Lock()
	defer n.staleCopies.mutex.Unlock()
	claim := new(wire.CopyClaim)
	return claim, n.index.ReadView(func(v *query.View) {
		if findRewriteObstacle(v) == "" {
			dueCopies := v.ScanStaleCopies(dueErasureIntervals*n.erasureInterval, n.staleCopies.dueBelow)
			claim.Copies = n.staleCopies.claims.Claim(request, dueCopies, time.Now(), v.Settings.GCGrace)
			claim.BytesPerSecond = v.Settings.BackgroundBytesPerSecond
		}
	})
}

func (n *node) expediteCopies(
	_ context.Context, _ *controller.Runner, generation *model.Generation,
) (*wire.ExpediteCopiesResponse, error) {
	n.staleCopies.mutex.Lock()
	defer n.staleCopies.mutex.Unlock()
	response := new(wire.ExpediteCopiesResponse)
	return response, n.index.ReadView(func(v *query.View) {
		n.staleCopies.dueBelow = max(n.staleCopies.dueBelow, min(*generation, v.Generation)+1)
		response.Obstacle = n.explainStaleCopies(v)
	})
}

// explainStaleCopies is findRewriteObstacle, and also reports failures. The caller holds staleCopies.mutex.
func (n *node) explainStaleCopies(v *query.View) string {
	obstacle := findRewriteObstacle(v)
	if count := n.staleCopies.claims.CountFailures(time.Now()); obstacle == "" && count > 0 {
		return fmt.Sprintf("%d rewrites have failed, and the gateways' logs say why", count)
	}
	return obstacle
}

// adviseOnStaleCopies returns at most one element.
func (n *node) adviseOnStaleCopies() (advice []statusapi.Advice) {
	// The status must not fail with the index, whose error has been logged.
	_ = n.index.ReadView(func(v *query.View) {
		labels, age := v.DescribeStaleLabels()
		// The default interval is the least, since a short one does not make the rewrites faster.
		if age <= overdueErasureIntervals*max(n.erasureInterval, DefaultErasureInterval) {
			return
		}
		remedy := "keep a gateway running, and raise the limit on background traffic"
		if obstacle := findRewriteObstacle(v); obstacle != "" {
			remedy = "remove the cause: " + obstacle
		}
		advice = append(advice, statusapi.Advice{Remedy: remedy, Problem: fmt.Sprintf(
			"the blobs of %d moved or copied objects have held a deleted key or attribute for up to %v",
			labels.Count, age.Round(time.Hour))})
	})
	return advice
}
