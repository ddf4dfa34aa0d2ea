package stripeplan

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// queuePageSize blobs are sorted together. Beyond about 1,000, a larger pool saves no more padding.
	queuePageSize = 8192
	// A blob waits for better neighbours for maxWait, or for waitGenerationCount generations if that is shorter. With
	// the default grace period they are equal.
	maxWait             = time.Hour
	waitGenerationCount = 4 * model.GenerationsPerGrace
)

// queueCursor goes round the coding queue. That is ordered by size and may hold months of transitions, so a second
// position goes round the damaged stripes, whose rewrites have a deadline.
type queueCursor struct {
	from        model.BlobRef
	damagedFrom indexquery.DamagePosition
}

// queuePage is the part of the coding queue from which one plan is made.
type queuePage struct {
	*indexquery.CodingPage
	// isWhole means that Blobs is the whole queue.
	isWhole bool
}

// readPage advances the cursor. The page's blobs are unique.
func (c *queueCursor) readPage(view *View, isDue func(model.Generation) bool) (queuePage, error) {
	page, err := view.ReadQueue(&indexquery.CodingQuery{From: c.from, Limit: queuePageSize})
	if err == nil && c.from != (model.BlobRef{}) && page.Counts.QueuedBlobs <= queuePageSize {
		c.from = model.BlobRef{}
		return c.readPage(view, isDue)
	} else if err != nil {
		return queuePage{}, err
	}
	isWhole := c.from == model.BlobRef{} && page.Next == nil
	if c.from = (model.BlobRef{}); page.Next != nil {
		c.from = *page.Next
	}
	if !isWhole && page.OldestDamage != nil && isDue(*page.OldestDamage) {
		err = c.addRewrites(view, page, isDue)
	}
	return queuePage{page, isWhole}, err
}

// addRewrites adds the members of the next damaged stripes to page.
func (c *queueCursor) addRewrites(view *View, page *indexquery.CodingPage, isDue func(model.Generation) bool) error {
	damage, err := view.ReadQueue(&indexquery.CodingQuery{DamagedFrom: &c.damagedFrom})
	if err != nil {
		return err
	}
	isListed := make(map[model.BlobID]bool, len(page.Blobs))
	for _, queued := range page.Blobs {
		isListed[queued.Blob.ID] = true
	}
	var last indexquery.DamagePosition
	for _, stripe := range damage.DamagedStripes {
		last = indexquery.DamagePosition{Generation: *stripe.DamagedIn, Stripe: stripe.ID}
		for _, member := range stripe.LiveMembers {
			if !isListed[member.ID] {
				page.Blobs = append(page.Blobs,
					indexquery.QueuedBlob{Blob: member, Reason: indexquery.ReasonRewrite, Since: last.Generation})
			}
		}
	}
	if c.damagedFrom = last; len(damage.DamagedStripes) < indexquery.MaxStripesPerPage || !isDue(last.Generation) {
		c.damagedFrom = indexquery.DamagePosition{}
	}
	return nil
}

func (v *View) getGenerationDuration() time.Duration {
	return v.Settings.GCGrace / model.GenerationsPerGrace
}

// hasWaited reports whether a blob that was queued in the generation since may have waited long enough.
func (v *View) hasWaited(since model.Generation) bool {
	generationCount := int64(v.State.Generation) - int64(since) + 1
	return generationCount > waitGenerationCount || time.Duration(generationCount)*v.getGenerationDuration() > maxWait
}

// planCodeReplacement returns a command that damages the next stripes of a group with an outdated code, or nil.
// It takes only the stripes that fit into p.budget.
func (p *Planner) planCodeReplacement(view *View) (*indexcmd.Command, error) {
	group, isFound := p.destinations.findOutdatedGroup(p.usage, p.outdatedFrom.GetGroup())
	if !isFound {
		p.outdatedFrom = model.NewStripeID(0, 0, [8]byte{})
		return nil, nil
	}
	if group != p.outdatedFrom.GetGroup() {
		p.outdatedFrom = model.NewStripeID(0, group, [8]byte{})
	}
	page, err := view.ReadQueue(&indexquery.CodingQuery{GroupFrom: &p.outdatedFrom})
	if err != nil {
		return nil, err
	}
	var members []model.BlobRef
	p.budget.isExhausted = false
	for _, stripe := range page.GroupStripes {
		if p.outdatedFrom = stripe.ID; stripe.DamagedIn != nil {
			continue
		} else if !p.budget.tryCharge(stripe.LiveMembers) {
			break
		}
		members = append(members, stripe.LiveMembers[0])
	}
	if !p.budget.isExhausted && len(page.GroupStripes) < indexquery.MaxStripesPerPage {
		p.outdatedFrom = model.NewStripeID(0, group+1, [8]byte{})
	}
	if len(members) == 0 {
		return nil, nil
	}
	return &indexcmd.Command{Maintenance: &indexcmd.Maintenance{QueueBlobs: members}}, nil
}
