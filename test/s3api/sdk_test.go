package s3api

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"io"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

const photoWidth, photoHeight = 640, 480

// generatePhotos returns JPEG files by name. The larger exceeds the multipart threshold of the AWS
// clients and of minio-go: like a motion photo, it has 17 MiB of other data after the image.
func generatePhotos(t testing.TB) map[string]string {
	picture, random := image.NewRGBA(image.Rect(0, 0, photoWidth, photoHeight)), rand.New(rand.NewPCG(1, 2))
	for index := range photoWidth * photoHeight {
		x, y := index%photoWidth, index/photoWidth
		picture.SetRGBA(x, y, color.RGBA{R: uint8(x), G: uint8(y), B: uint8(random.Uint32()), A: 255})
	}
	var encoded strings.Builder
	require.NoError(t, jpeg.Encode(&encoded, picture, nil))
	return map[string]string{smallPhoto: encoded.String(), largePhoto: encoded.String() + generateBody(17<<20)}
}

const smallPhoto, largePhoto = "kesä 2026+1.jpg", "motion.jpg"

func requireContent(t testing.TB, expected string, body io.ReadCloser) {
	t.Helper()
	defer body.Close()
	actual, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal([]byte(expected), actual),
		"received %d bytes that differ from the expected %d", len(actual), len(expected))
}

func (c client) TestAWSSDKForGo(t *testing.T) {
	ctx, sdk, photos := t.Context(), c.newSDK(), generatePhotos(t)
	_, err := sdk.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &c.bucket, Key: new(smallPhoto), Body: strings.NewReader(photos[smallPhoto]),
	})
	require.NoError(t, err)

	upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: &c.bucket, Key: new(largePhoto),
	})
	require.NoError(t, err)
	var completed types.CompletedMultipartUpload
	for index, body := range []string{photos[largePhoto][:9<<20], photos[largePhoto][9<<20:]} {
		number := new(int32(index + 1))
		part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &c.bucket, Key: upload.Key, UploadId: upload.UploadId,
			PartNumber: number, Body: strings.NewReader(body),
		})
		require.NoError(t, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{
			PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32,
		})
	}
	_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &c.bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &completed,
	})
	require.NoError(t, err)

	var listedCount int
	for pages := s3.NewListObjectsV2Paginator(sdk,
		&s3.ListObjectsV2Input{Bucket: &c.bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); listedCount++ {
		page, err := pages.NextPage(ctx)
		require.NoError(t, err)
		output, err := sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.bucket, Key: page.Contents[0].Key})
		require.NoError(t, err)
		requireContent(t, photos[*page.Contents[0].Key], output.Body)
	}
	require.Equal(t, len(photos), listedCount)
	_, err = sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.bucket, Key: new("missing")})
	require.ErrorAs(t, err, new(*types.NoSuchKey))
}

func (c client) TestMinioGo(t *testing.T) {
	ctx, photos := t.Context(), generatePhotos(t)
	endpoint, err := url.Parse(c.endpoint)
	require.NoError(t, err)
	sdk, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  miniocredentials.NewStaticV4(c.credentials.AccessKeyID, c.credentials.SecretAccessKey, ""),
		Secure: endpoint.Scheme == "https", Transport: c.httpClient.Transport,
	})
	require.NoError(t, err)
	for name, content := range photos {
		_, err := sdk.PutObject(ctx, c.bucket, name, strings.NewReader(content),
			int64(len(content)), minio.PutObjectOptions{ContentType: "image/jpeg"})
		require.NoError(t, err)
		_, err = sdk.CopyObject(ctx, minio.CopyDestOptions{Bucket: c.bucket, Object: "copies/" + name},
			minio.CopySrcOptions{Bucket: c.bucket, Object: name})
		require.NoError(t, err)
		object, err := sdk.GetObject(ctx, c.bucket, "copies/"+name, minio.GetObjectOptions{})
		require.NoError(t, err)
		requireContent(t, content, object)
	}
	address, err := sdk.PresignedGetObject(ctx, c.bucket, smallPhoto, time.Minute, nil)
	require.NoError(t, err)
	c.sendToURL("GET", address.String(), "").expectBody(photos[smallPhoto]).expectHeader("Content-Type", "image/jpeg")

	for failure := range sdk.RemoveObjects(ctx, c.bucket,
		sdk.ListObjects(ctx, c.bucket, minio.ListObjectsOptions{Recursive: true}), minio.RemoveObjectsOptions{}) {
		require.NoError(t, failure.Err)
	}
	require.NoError(t, sdk.RemoveBucket(ctx, c.bucket))
}
