package query

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (v *View) readStripes(ids []model.BlobID) ([]*model.Stripe, error) {
	if len(ids) > indexquery.MaxStripesPerQuery {
		return nil, model.Errorf(model.CodeInvalidArgument, "the query names %d blobs, expected at most %d",
			len(ids), indexquery.MaxStripesPerQuery)
	}
	stripes := make([]*model.Stripe, len(ids))
	for index, id := range ids {
		if row := v.FindStripe(id); row != nil {
			stripes[index] = &row.Stripe
		}
	}
	return stripes, nil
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
	for key := range v.ScanPrefix(rows.TableDamagedStripe.EncodePrefix()) {
		page.OldestDamage = new(model.Generation(rows.DecodeNumber(key)))
		break
	}
	return page
}
