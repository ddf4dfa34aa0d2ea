package index

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func (v *view) readUnlinkedBlobs(query *indexquery.UnlinkedBlobsQuery) (*indexquery.UnlinkedBlobPage, error) {
	sources, cursor := []table{tableStaged, tablePart, tablePendingDeletion}, query.Cursor
	if len(cursor) == 0 {
		cursor = sources[0].encodePrefix()
	}
	firstSource := slices.Index(sources, table(cursor[0]))
	if firstSource < 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the cursor %x is not from an earlier page", cursor)
	}
	page := new(indexquery.UnlinkedBlobPage)
	for _, source := range sources[firstSource:] {
		if table(cursor[0]) != source {
			cursor = source.encodePrefix()
		}
		for key, value := range v.scanRange(cursor, computePrefixEnd(source.encodePrefix())) {
			if len(page.Blobs) >= maxInventoryCount {
				page.Next = slices.Clone(key)
				return page, nil
			}
			upload := model.UploadID(decodeNumber(key))
			switch source {
			case tableStaged:
				page.Blobs = append(page.Blobs, v.decodeBlob(key, value))
			case tablePart:
				page.Blobs = append(page.Blobs, decodeRecord[model.Part](&v.rowReader, value).Blobs...)
			default:
				page.Blobs = append(page.Blobs, decodeRecord[pendingDeletionRow](&v.rowReader, value).Blobs...)
				upload = 0
			}
			for len(page.Uploads) < len(page.Blobs) {
				page.Uploads = append(page.Uploads, upload)
			}
		}
	}
	return page, nil
}
