package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"photostore/internal/cluster/model"
)

// A bucket without versioning has one way to keep bytes that no policy publishes: an unfinished multipart upload.
// A delayed copy that the policy publishes is therefore moved into such an upload of its key, which the operator can
// complete. The key has rowHidden from before the creation of that upload until after its abort.

const (
	// hiddenPartSize keeps each UploadPartCopy short.
	hiddenPartSize = 256 << 20
	maxPartCount   = 10_000
)

// hideCopy deletes the key's copy only once an upload has all its bytes.
func (s *keySync) hideCopy(ctx context.Context) error {
	target := s.getTarget()
	earlierIDs, err := s.destination.listUploadIDs(ctx, target)
	if err != nil {
		return err
	}
	if !s.mayHaveHiddenCopy {
		err := s.queue.updateState(func(_ *state, u *update) { u.setRow(s.name.encodeRowKey(rowHidden), true) })
		if err != nil {
			return err
		}
		s.mayHaveHiddenCopy = true
	}
	if err := s.destination.copyIntoUpload(ctx, target); err != nil {
		return err
	}
	// The delete of an interrupted attempt may still arrive, so its upload has stayed until now.
	if err := s.destination.abortUploads(ctx, target, earlierIDs); err != nil {
		return err
	}
	return s.recordWrite(s.destination.deleteObject(ctx, target))
}

func (d *destination) copyIntoUpload(ctx context.Context, target location) error {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	header, err := d.headObject(ctx, target)
	if header == nil {
		return cmp.Or(err, errors.New("the copy has disappeared"))
	}
	size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err != nil {
		return fmt.Errorf("read the Content-Length of the copy: %w", err)
	}
	object := convertHeader(header)
	tags, err := d.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &target.bucket, Key: &target.key})
	if err == nil {
		for _, tag := range tags.TagSet {
			object.Attributes.Tags = append(object.Attributes.Tags,
				model.Pair{Name: aws.ToString(tag.Key), Value: aws.ToString(tag.Value)})
		}
	} else if getStatus(err) != http.StatusNotImplemented {
		return err
	}
	upload, err := d.client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &target.bucket, Key: &target.key}, withAttributes(object))
	if err != nil {
		return err
	}
	if err = d.copyParts(ctx, target, upload.UploadId, size); err != nil {
		d.abortUpload(ctx, target, upload.UploadId)
	}
	return err
}

// copyParts fails unless the upload then lists size bytes.
func (d *destination) copyParts(ctx context.Context, target location, uploadID *string, size int64) error {
	partSize := max(hiddenPartSize, size/maxPartCount+1)
	for offset := int64(0); offset == 0 || offset < size; offset += partSize {
		input := &s3.UploadPartCopyInput{
			Bucket: &target.bucket, Key: &target.key, UploadId: uploadID, PartNumber: new(int32(offset/partSize + 1)),
			CopySource: new(target.formatCopySource()),
		}
		if size > partSize {
			input.CopySourceRange = new(fmt.Sprintf("bytes=%d-%d", offset, min(offset+partSize, size)-1))
		}
		if _, err := d.client.UploadPartCopy(ctx, input); err != nil {
			return err
		}
	}
	var listedSize int64
	pages := s3.NewListPartsPaginator(d.client,
		&s3.ListPartsInput{Bucket: &target.bucket, Key: &target.key, UploadId: uploadID})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		for _, part := range page.Parts {
			listedSize += aws.ToInt64(part.Size)
		}
	}
	if listedSize != size {
		return newUnconfirmedError("UploadPartCopy", nil)
	}
	return nil
}

// removeHiddenCopy aborts the uploads of the key.
func (s *keySync) removeHiddenCopy(ctx context.Context) error {
	uploadIDs, err := s.destination.listUploadIDs(ctx, s.getTarget())
	if err != nil {
		return err
	}
	return s.destination.abortUploads(ctx, s.getTarget(), uploadIDs)
}

// listUploadIDs returns the unfinished uploads of exactly the key of target.
func (d *destination) listUploadIDs(ctx context.Context, target location) (uploadIDs []*string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	page, err := d.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{
		Bucket: &target.bucket, Prefix: &target.key, EncodingType: types.EncodingTypeUrl,
	})
	if getErrorCode(err) == string(model.CodeNoSuchBucket) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, upload := range page.Uploads {
		// SeaweedFS states an encoding that it does not apply. No encoding of a longer key equals the prefix.
		if isListedKey(upload.Key, page.EncodingType, target) || aws.ToString(upload.Key) == target.key {
			uploadIDs = append(uploadIDs, upload.UploadId)
		}
	}
	return uploadIDs, nil
}

func (d *destination) abortUploads(ctx context.Context, target location, uploadIDs []*string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, uploadID := range uploadIDs {
		_, err := d.client.AbortMultipartUpload(ctx,
			&s3.AbortMultipartUploadInput{Bucket: &target.bucket, Key: &target.key, UploadId: uploadID})
		if err != nil && getErrorCode(err) != string(model.CodeNoSuchUpload) {
			return err
		}
	}
	return nil
}
