package simulation

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const maxPartNumber = 2

// uploadParts runs a multipart upload, which may replace a part. It leaves the upload open after an error.
func (g *gateway) uploadParts(key string) error {
	created, err := g.commitCommand(
		indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{Bucket: g.bucket, Upload: model.Upload{Key: key}}}, nil)
	if err != nil {
		return err
	}
	upload := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: g.bucket, Key: key}, ID: created.Upload}
	for range 1 + g.random.IntN(3) {
		blob, placement, err := g.writeBlob(key)
		if err != nil {
			return err
		}
		part := model.Part{
			Number: 1 + g.random.IntN(maxPartNumber), Size: int64(blob.Size), Blobs: []model.BlobRef{blob},
		}
		// A part with an unknown outcome may arrive later, and race with the completion.
		_, _ = g.commitCommand(
			indexcmd.Command{PutPart: &indexcmd.PutPart{Upload: upload, Part: part, Placement: placement}}, nil)
	}
	if g.drawChance(0.2) {
		_, err := g.commitCommand(indexcmd.Command{AbortUpload: &upload}, nil)
		return err
	}
	return g.completeUpload(upload)
}

func (g *gateway) completeUpload(upload indexcmd.UploadRef) error {
	query := indexquery.Query{ListParts: &indexquery.ListPartsQuery{Upload: upload, Limit: maxPartNumber}}
	results, _, err := g.QueryAll(context.Background(), []indexquery.Query{query})
	if err != nil {
		return err
	}
	if results[0].Error != nil {
		return results[0].Error
	}
	request := g.beginMutation(upload.Target.Key)
	command := &indexcmd.CompleteUpload{Upload: upload, Object: model.Object{MD5: request.tag}}
	for _, part := range results[0].Parts.Parts {
		command.Object.Parts = append(command.Object.Parts, model.PartSummary{Number: part.Number, Size: part.Size})
		command.Object.Size, command.Revisions = command.Object.Size+part.Size, append(command.Revisions, part.Revision)
	}
	_, err = g.commitCommand(indexcmd.Command{CompleteUpload: command}, request)
	g.oracle.observeOutcome(request, err)
	return err
}
