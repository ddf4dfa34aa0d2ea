package s3

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
)

// maxConcurrentPartReads bounds the parts that one completion reads at once.
const maxConcurrentPartReads = 4

var errPartChanged = errors.New("a part was replaced, or its upload was completed")

// fillPartChecksums gives every part a checksum of algorithm. It reads the parts that were uploaded
// without one, which happens if a client names the algorithm only in CompleteMultipartUpload.
func (h *Handler) fillPartChecksums(r *request, parts []model.Part, algorithm model.ChecksumAlgorithm) error {
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(maxConcurrentPartReads)
	for index := range parts {
		part := &parts[index]
		if algorithm == model.ChecksumNone || part.Checksum.Algorithm == algorithm || ctx.Err() != nil {
			continue
		}
		query := &indexquery.ListPartsQuery{
			Upload: r.getUploadRef(), AfterNumber: part.Number - 1, Limit: 1, IncludeBlobs: true,
		}
		group.Go(func() error {
			result, _, err := h.index.Query(ctx, indexquery.Query{ListParts: query})
			if err != nil {
				return err
			}
			stored := result.Parts.Parts
			if len(stored) == 0 || stored[0].Revision != part.Revision {
				return errPartChanged
			}
			part.Checksum, err = h.computePartChecksum(ctx, &stored[0], algorithm)
			return err
		})
	}
	return group.Wait()
}

func (h *Handler) computePartChecksum(
	ctx context.Context, part *model.Part, algorithm model.ChecksumAlgorithm,
) (model.Checksum, error) {
	reader, err := h.objects.OpenReader(ctx,
		&model.Object{Size: part.Size, Blobs: part.Blobs, Seals: part.Seals}, 0, part.Size)
	if err != nil {
		return model.Checksum{}, err
	}
	defer reader.Close()
	hash := objects.NewChecksumHash(algorithm)
	_, err = reader.WriteTo(hash)
	return model.Checksum{Algorithm: algorithm, Value: hash.Sum(nil)}, err
}
