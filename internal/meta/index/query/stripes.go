package query

import (
	"iter"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (v *View) readStripes(ids []model.BlobID) (stripes []*model.Stripe, firstLiveShards []uint8, _ error) {
	if len(ids) > indexquery.MaxStripesPerQuery {
		return nil, nil, model.Errorf(model.CodeInvalidArgument, "the query names %d blobs, expected at most %d",
			len(ids), indexquery.MaxStripesPerQuery)
	}
	stripes, firstLiveShards = make([]*model.Stripe, len(ids)), make([]uint8, len(ids))
	for index, id := range ids {
		if row := v.FindStripe(id); row != nil {
			stripes[index], firstLiveShards[index] = &row.Stripe, row.FindFirstLiveShard()
		}
	}
	return stripes, firstLiveShards, nil
}

func (v *View) readCodingQueue(query *indexquery.CodingQuery) *indexquery.CodingPage {
	page := &indexquery.CodingPage{Counts: v.Coding}
	end := rows.ComputePrefixEnd(rows.TableCodingQueue.EncodePrefix())
	for key, value := range v.ScanRange(rows.EncodeQueueKey(query.From), end) {
		queued := v.DecodeQueuedBlob(key, value)
		if queued == nil {
			break
		}
		if len(page.Blobs) >= min(query.Limit, maxInventoryCount) {
			page.Next = &queued.Blob
			break
		}
		page.Blobs = append(page.Blobs, *queued)
	}
	for key, value := range v.ScanPrefix(rows.TableDamagedStripe.EncodePrefix()) {
		page.OldestDamage = new(model.Generation(rows.DecodeNumber(key)))
		if damage := rows.DecodeRecord[rows.StripeDamage](&v.Reader, value); damage != nil {
			page.OldestDamageAge = v.Uptime - damage.Uptime
		}
		break
	}
	if query.DamagedFrom != nil {
		page.DamagedStripes = listStripes(v.ScanDamagedStripes(*query.DamagedFrom))
	}
	if query.GroupFrom != nil {
		page.GroupStripes = listStripes(v.ScanGroup(*query.GroupFrom))
	}
	return page
}

func listStripes(stripes iter.Seq[*rows.Stripe]) (listed []indexquery.ListedStripe) {
	for row := range stripes {
		listed = append(listed, indexquery.ListedStripe{
			ID: row.Stripe.ID, LiveMembers: slices.Collect(row.LiveMembers()), DamagedIn: row.DamagedIn,
		})
		if len(listed) == indexquery.MaxStripesPerPage {
			break
		}
	}
	return listed
}
