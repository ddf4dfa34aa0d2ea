package metaclient

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// Committer is implemented by *Client.
type Committer interface {
	CommitAllFor(context.Context, Requester, []indexcmd.Command) ([]indexcmd.CommandResult, error)
}

// ForbidBackdating keeps uploads from adding versions below those that a query has shown (promise P2). It
// fails with model.CodeNoSuchUpload if one may have done so since, and the caller then repeats the query.
func ForbidBackdating(
	ctx context.Context, committer Committer, requester Requester, uploads []indexcmd.UploadRef,
) error {
	if len(uploads) == 0 {
		return nil
	}
	commands := make([]indexcmd.Command, len(uploads))
	for index := range uploads {
		commands[index].ForbidBackdating = &uploads[index]
	}
	results, err := committer.CommitAllFor(ctx, requester, commands)
	for _, result := range results {
		if result.Error != nil {
			return result.Error
		}
	}
	return err
}

// ReadBucketUsage returns linearizable counts.
func (c *Client) ReadBucketUsage(ctx context.Context) ([]indexquery.BucketUsage, error) {
	for {
		result, _, err := c.Query(ctx, indexquery.Query{BucketUsage: true})
		if err == nil {
			err = ForbidBackdating(ctx, c, NoRequester, result.OvertakenUploads)
		}
		if model.CodeOf(err) != model.CodeNoSuchUpload {
			return result.BucketUsage, err
		}
	}
}
