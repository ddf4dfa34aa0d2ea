package query

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (v *View) readUnlinkedBlobs(query *indexquery.UnlinkedBlobsQuery) (*indexquery.UnlinkedBlobPage, error) {
	sources, cursor := []rows.Table{rows.TableStaged, rows.TablePart, rows.TablePendingDeletion}, query.Cursor
	if query.PendingOnly {
		sources = []rows.Table{rows.TablePendingDeletion}
	} else if query.CopyRecordsOnly {
		sources = []rows.Table{rows.TableLinkedCopy}
	}
	if len(cursor) == 0 {
		cursor = sources[0].EncodePrefix()
	}
	firstSource := slices.Index(sources, rows.Table(cursor[0]))
	if firstSource < 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "the cursor %x is not from an earlier page", cursor)
	}
	page, copyRowCount := new(indexquery.UnlinkedBlobPage), 0
	for _, source := range sources[firstSource:] {
		if rows.Table(cursor[0]) != source {
			cursor = source.EncodePrefix()
		}
		for key, value := range v.ScanRange(cursor, rows.ComputePrefixEnd(source.EncodePrefix())) {
			if max(len(page.Blobs), copyRowCount) >= maxInventoryCount {
				page.Next = slices.Clone(key)
				return page, nil
			}
			upload := model.UploadID(rows.DecodeNumber(key))
			switch source {
			case rows.TableStaged:
				page.Blobs = append(page.Blobs, v.DecodeBlob(key, value))
			case rows.TablePart:
				page.Blobs = append(page.Blobs, rows.DecodeRecord[model.Part](&v.Reader, value).Blobs...)
			case rows.TableLinkedCopy:
				if record := rows.DecodeRecord[rows.LinkedCopy](&v.Reader, value).Record; record != nil {
					page.Blobs, page.CopyRows = append(page.Blobs, *record), append(page.CopyRows, slices.Clone(key))
				}
				upload, copyRowCount = 0, copyRowCount+1
			default:
				isStripe := func(blob model.BlobRef) bool { return blob.ID.IsFragment() }
				pending := rows.DecodeRecord[rows.PendingDeletion](&v.Reader, value).Blobs
				page.Blobs = append(page.Blobs, slices.DeleteFunc(pending, isStripe)...)
				upload = 0
			}
			for len(page.Uploads) < len(page.Blobs) {
				page.Uploads = append(page.Uploads, upload)
				if query.PendingOnly {
					page.PendingRows = append(page.PendingRows, rows.DecodeNumber(key))
				}
			}
		}
	}
	return page, nil
}
