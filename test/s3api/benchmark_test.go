package s3api

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkOperations times one operation at a time through aws-sdk-go-v2. Put and Get are the
// references for the other operations of the same size.
func BenchmarkOperations(b *testing.B) {
	c := startEnvironment(b, 0).newClient(b, "http")
	for _, size := range []int{4 << 10, 2 << 20, 64 << 20} {
		for _, operation := range c.listTransfers(size) {
			b.Run(fmt.Sprintf("%s/%dKiB", operation.name, size>>10), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					require.NoError(b, operation.run())
				}
			})
		}
	}
	for _, keyCount := range []int{1, 1000} {
		c.benchmarkKeys(b, keyCount)
	}
}

type transfer struct {
	name string
	run  func() error
}

func (c client) listTransfers(size int) []transfer {
	ctx, sdk, body := c.t.Context(), c.newSDK(), generateBody(size)
	c.send("PUT", "source", body, "X-Amz-Acl: public-read").expectStatus(200)
	download := func(newRequest func() *http.Request) func() error {
		return func() error {
			response, err := c.httpClient.Do(newRequest())
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if count, err := io.Copy(io.Discard, response.Body); err != nil || count != int64(size) {
				return fmt.Errorf("status %d with %d of %d bytes: %w", response.StatusCode, count, size, err)
			}
			return nil
		}
	}
	copyTo := func(key string) func() error {
		return func() error {
			_, err := sdk.CopyObject(ctx, &s3.CopyObjectInput{
				Bucket: &c.bucket, Key: &key, CopySource: new(c.bucket + "/source"),
				MetadataDirective: "REPLACE", ACL: "public-read",
			})
			return err
		}
	}
	return []transfer{
		{"Put", func() error {
			_, err := sdk.PutObject(ctx, &s3.PutObjectInput{
				Bucket: &c.bucket, Key: new("target"), Body: strings.NewReader(body),
			})
			return err
		}},
		{"Multipart", func() error { return c.uploadInParts(sdk, body) }},
		{"Copy", copyTo("target")},
		{"CopyOntoItself", copyTo("source")},
		{"Get", download(func() *http.Request { return c.newRequest("GET", "source", "") })},
		{
			"PresignedGet", download(func() *http.Request {
				return newUnsignedRequest(c.t, "GET", c.presignURL("GET", "source"), "")
			}),
		},
		{"PublicGet", download(func() *http.Request { return c.withoutCredentials().newRequest("GET", "source", "") })},
	}
}

// uploadInParts sends all parts of 8 MiB at once, as the AWS CLI does up to ten.
func (c client) uploadInParts(sdk *s3.Client, body string) error {
	const partSize = 8 << 20
	ctx := c.t.Context()
	upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &c.bucket, Key: new("target")})
	if err != nil {
		return err
	}
	parts := make([]types.CompletedPart, (len(body)+partSize-1)/partSize)
	var group errgroup.Group
	for index := range parts {
		group.Go(func() error {
			number, content := new(int32(index+1)), body[index*partSize:min(len(body), (index+1)*partSize)]
			part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &c.bucket, Key: upload.Key, UploadId: upload.UploadId,
				PartNumber: number, Body: strings.NewReader(content),
			})
			if err == nil {
				parts[index] = types.CompletedPart{PartNumber: number, ETag: part.ETag}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &c.bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

// benchmarkKeys sends raw requests, because the SDK's XML parser would take longer than the server.
func (c client) benchmarkKeys(b *testing.B, keyCount int) {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("albums/%06d.jpg", index)
	}
	createKeys := func(c client) {
		c.sendConcurrently(min(keyCount, 50), func(sender client, index int) reply {
			sender.putKeys(keys[index*20 : min(keyCount, index*20+20)]...)
			return reply{}
		})
	}
	b.Run(fmt.Sprintf("List/%dKeys", keyCount), func(b *testing.B) {
		c.t = b
		createKeys(c)
		for b.Loop() {
			c.send("GET", "?list-type=2&encoding-type=url&prefix=albums/", "").expectStatus(200)
		}
	})
	b.Run(fmt.Sprintf("DeleteObjects/%dKeys", keyCount), func(b *testing.B) {
		c.t = b
		for b.Loop() {
			b.StopTimer()
			createKeys(c)
			b.StartTimer()
			c.send("POST", "?delete", buildDeleteDocument(true, keys...)).expectStatus(200).expectTexts("Error/Code")
		}
	})
}
