package mirror

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

const (
	// minUploadRate, in bytes a second, sets the timeout of a request with a body.
	minUploadRate      = 16 << 10
	maxConcurrentParts = 4
	// completionTimeout allows for a store that assembles the parts before it answers.
	completionTimeout = 15 * time.Minute
	// maxTagHeaderSize is half of the 8 KiB that S3 allows for the headers of a PUT.
	maxTagHeaderSize = 4 << 10
)

// sourceContent is the body of a source object.
type sourceContent struct {
	object *model.Object
	open   OpenContent
	// bytes bounds the blobs that are being read.
	bytes     *semaphore.Weighted
	transfers *transferLimiter
}

// streamRange passes a range of the body to consume. An HTTP transport can read a body after its
// request has returned, so a pipe stands between it and the source's reader.
func (c sourceContent) streamRange(
	ctx context.Context, offset, length int64, consume func(context.Context, io.Reader) error,
) error {
	reservedSize := min(length, model.MaxContentSize)
	if err := c.bytes.Acquire(ctx, reservedSize); err != nil {
		return err
	}
	defer c.bytes.Release(reservedSize)
	return c.transfers.runTransfer(ctx, length,
		func(ctx context.Context) error { return c.pipeRange(ctx, offset, length, consume) })
}

func (c sourceContent) pipeRange(
	ctx context.Context, offset, length int64, consume func(context.Context, io.Reader) error,
) error {
	if length == 0 {
		return consume(ctx, strings.NewReader(""))
	}
	source, err := c.open(ctx, c.object, offset, length)
	if err != nil {
		return fmt.Errorf("read the source: %w", err)
	}
	defer source.Close()
	reader, writer := io.Pipe()
	var copying sync.WaitGroup
	defer copying.Wait()
	defer reader.Close()
	copying.Go(func() {
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	})
	// The SDK would ignore the declared length of a *io.PipeReader.
	return consume(ctx, struct{ io.Reader }{reader})
}

func convertTags(object *model.Object) []types.Tag {
	tags := []types.Tag{}
	for _, tag := range object.Attributes.Tags {
		tags = append(tags, types.Tag{Key: &tag.Name, Value: &tag.Value})
	}
	return tags
}

// encodeTags returns the value of x-amz-tagging, in the order of the keys.
func encodeTags(tags []types.Tag) string {
	values := url.Values{}
	for _, tag := range tags {
		values.Set(aws.ToString(tag.Key), aws.ToString(tag.Value))
	}
	return strings.ReplaceAll(values.Encode(), "+", "%20")
}

// hasOversizedTags reports whether the tags of object may need a request of their own.
func hasOversizedTags(object *model.Object) bool {
	return len(encodeTags(convertTags(object))) > maxTagHeaderSize
}

func buildUploadHeader(object *model.Object) http.Header {
	header := buildHeader(object)
	if len(object.Attributes.Tags) > 0 {
		header.Set("X-Amz-Tagging", encodeTags(convertTags(object)))
	}
	if object.Attributes.IsPublic {
		header.Set("X-Amz-Acl", string(types.ObjectCannedACLPublicRead))
	}
	if object.StorageClass != model.ClassStandard {
		header.Set("X-Amz-Storage-Class", object.StorageClass.String())
	}
	return header
}

// withAttributes sends the headers as they are stored. The SDK's fields would parse Expires.
func withAttributes(object *model.Object) func(*s3.Options) {
	return func(options *s3.Options) {
		for name, values := range buildUploadHeader(object) {
			options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(name, values[0]))
		}
	}
}

func (s *keySync) putObject(ctx context.Context, content sourceContent) error {
	// An access key may have the right to upload with tags, but not to change them, so the header comes first.
	err := s.recordWrite(s.destination.uploadWithSignatureFallback(ctx, s.getTarget(), content))
	if !isRefusal(err) || isOverload(err) || !hasOversizedTags(content.object) {
		return err
	}
	object, untagged := content.object, *content.object
	untagged.Attributes.Tags, content.object = nil, &untagged
	if err := s.recordWrite(s.destination.uploadWithSignatureFallback(ctx, s.getTarget(), content)); err != nil {
		return err
	}
	return s.updateCopy(ctx, object, updateTags)
}

// uploadWithSignatureFallback repeats an upload that got 403 if its headers have a second canonical form.
func (d *destination) uploadWithSignatureFallback(ctx context.Context, target location, content sourceContent) error {
	err := d.uploadContent(ctx, target, content)
	if getStatus(err) != http.StatusForbidden || len(reduceHeaderWhitespace(buildHeader(content.object))) == 0 {
		return err
	}
	return d.uploadContent(context.WithValue(ctx, reducedWhitespaceKey{}, true), target, content)
}

// needsSplit reports whether object has no parts and exceeds one PUT, as a salvaged multipart upload can. Its copy
// has another ETag.
func (d *destination) needsSplit(object *model.Object) bool {
	return object.PartCount == 0 && object.Size > d.maxPutSize
}

func splitObject(object model.Object, partSize int64) *model.Object {
	object.Parts = nil
	for offset := int64(0); offset < object.Size; offset += partSize {
		object.Parts = append(object.Parts, model.PartSummary{Size: min(partSize, object.Size-offset)})
	}
	object.PartCount = len(object.Parts)
	return &object
}

func (d *destination) uploadContent(ctx context.Context, target location, content sourceContent) error {
	if d.needsSplit(content.object) {
		content.object = splitObject(*content.object, d.maxPutSize)
	}
	object := content.object
	if object.PartCount > 0 {
		return d.putMultipartObject(ctx, target, content)
	}
	return content.streamRange(ctx, 0, object.Size, func(ctx context.Context, body io.Reader) error {
		_, err := d.sendPut(ctx, target, body, object)
		return err
	})
}

// sendPut returns the header of the response.
func (d *destination) sendPut(
	ctx context.Context, target location, body io.Reader, object *model.Object,
) (http.Header, error) {
	header := buildUploadHeader(object)
	header.Set("Content-Md5", base64.StdEncoding.EncodeToString(object.MD5[:]))
	response, err := d.sendRequest(ctx, http.MethodPut, target, header, body, object.Size)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return response.Header, d.confirmUpload(ctx, target, object, response)
}

// putMultipartObject keeps the source's part sizes, and with them its ETag.
func (d *destination) putMultipartObject(ctx context.Context, target location, content sourceContent) error {
	upload, err := d.client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &target.bucket, Key: &target.key}, withAttributes(content.object))
	if err != nil {
		return err
	}
	parts, err := d.uploadParts(ctx,
		s3.UploadPartInput{Bucket: &target.bucket, Key: &target.key, UploadId: upload.UploadId}, content)
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	if err == nil {
		_, err = d.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &target.bucket, Key: &target.key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
	}
	if err != nil {
		d.abortUpload(ctx, target, upload.UploadId)
	}
	return err
}

// abortUpload ignores a failure, after which the destination's expiry of uploads frees the parts.
func (d *destination) abortUpload(ctx context.Context, target location, uploadID *string) {
	_, _ = d.client.AbortMultipartUpload(ctx,
		&s3.AbortMultipartUploadInput{Bucket: &target.bucket, Key: &target.key, UploadId: uploadID})
}

func (d *destination) uploadParts(
	ctx context.Context, template s3.UploadPartInput, content sourceContent,
) ([]types.CompletedPart, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentParts)
	completed := make([]types.CompletedPart, len(content.object.Parts))
	var nextOffset int64
	for index, part := range content.object.Parts {
		input, offset := template, nextOffset
		input.PartNumber, input.ContentLength, nextOffset = new(int32(index+1)), &part.Size, offset+part.Size
		group.Go(func() (err error) {
			completed[index].PartNumber = input.PartNumber
			for attempt, backoff := 1, (wait.Backoff{}); ; attempt++ {
				completed[index].ETag, err = d.uploadPart(ctx, input, content, offset)
				if err == nil || attempt == maxAttempts || isRefusal(err) ||
					wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxRetryDelay)) != nil {
					return err
				}
			}
		})
	}
	return completed, group.Wait()
}

// uploadPart reads the part twice, because a manifest has no digest for it.
func (d *destination) uploadPart(
	ctx context.Context, input s3.UploadPartInput, content sourceContent, offset int64,
) (etag *string, err error) {
	digest, local := md5.New(), content
	local.transfers = &transferLimiter{} // This read does not use the link.
	err = local.streamRange(ctx, offset, *input.ContentLength, func(_ context.Context, body io.Reader) error {
		_, err := io.Copy(digest, body)
		return err
	})
	if err != nil {
		return nil, err
	}
	err = content.streamRange(ctx, offset, *input.ContentLength, func(ctx context.Context, body io.Reader) error {
		input.Body, input.ContentMD5 = body, new(base64.StdEncoding.EncodeToString(digest.Sum(nil)))
		output, err := d.client.UploadPart(ctx, &input, withUnsignedBody)
		if err == nil {
			etag = output.ETag
		}
		return err
	})
	return etag, err
}
