package harness

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
)

// NewS3Client returns an AWS SDK client of the named gateway. It never retries, so a test sees
// every error.
func (c *Cluster) NewS3Client(gatewayName string, adjustOptions ...func(*s3.Options)) *s3.Client {
	c.t.Helper()
	layout := c.GetLayout()
	transport := &http.Transport{MaxIdleConnsPerHost: 64}
	c.t.Cleanup(transport.CloseIdleConnections)
	return s3.New(s3.Options{
		BaseEndpoint: aws.String("http://" + c.GetNode(gatewayName).Address),
		UsePathStyle: true, Region: devcluster.Region,
		Credentials: credentials.NewStaticCredentialsProvider(layout.AccessKeyID, layout.SecretAccessKey, ""),
		HTTPClient:  SDKHTTPClient{&http.Client{Transport: transport, Timeout: Timeout}}, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, adjustOptions...)
}

// Bucket shortens the common calls on one bucket through one gateway.
type Bucket struct {
	Name   string
	Client *s3.Client
	t      testing.TB
}

// CreateBucket creates a bucket through gateway-1.
func (c *Cluster) CreateBucket(name string) *Bucket {
	c.t.Helper()
	bucket := c.OpenBucket(name, "gateway-1")
	_, err := bucket.Client.CreateBucket(c.t.Context(), &s3.CreateBucketInput{Bucket: &name})
	require.NoError(c.t, err)
	return bucket
}

// OpenBucket addresses an existing bucket through the named gateway.
func (c *Cluster) OpenBucket(name, gatewayName string) *Bucket {
	c.t.Helper()
	return &Bucket{Name: name, Client: c.NewS3Client(gatewayName), t: c.t}
}

// PutObject uploads content.
func (b *Bucket) PutObject(ctx context.Context, key string, content []byte) error {
	_, err := b.Client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Name, Key: &key, Body: bytes.NewReader(content)})
	return err
}

// GetObject downloads an object.
func (b *Bucket) GetObject(ctx context.Context, key string) ([]byte, error) {
	output, err := b.Client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Name, Key: &key})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

// DeleteObject deletes a key.
func (b *Bucket) DeleteObject(ctx context.Context, key string) error {
	_, err := b.Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.Name, Key: &key})
	return err
}

// PutCodedObject is PutRandomObject with a storage class for erasure coding.
func (b *Bucket) PutCodedObject(key string, size int) []byte {
	b.t.Helper()
	content := make([]byte, size)
	_, _ = rand.Read(content) // rand.Read never fails.
	_, err := b.Client.PutObject(b.t.Context(), &s3.PutObjectInput{
		Bucket: &b.Name, Key: &key, Body: bytes.NewReader(content), StorageClass: types.StorageClassStandardIa,
	})
	require.NoError(b.t, err)
	return content
}

// PutRandomObject uploads size random bytes, requires success, and returns them.
func (b *Bucket) PutRandomObject(key string, size int) []byte {
	b.t.Helper()
	content := make([]byte, size)
	_, _ = rand.Read(content) // rand.Read never fails.
	require.NoError(b.t, b.PutObject(b.t.Context(), key, content))
	return content
}

// RequireObject requires that one GET of key returns expected.
func (b *Bucket) RequireObject(key string, expected []byte) {
	b.t.Helper()
	content, err := b.GetObject(b.t.Context(), key)
	require.NoError(b.t, err)
	require.True(b.t, bytes.Equal(expected, content),
		"the %d bytes of %s differ from the %d written", len(content), key, len(expected))
}

// GetHTTPStatus returns the status of the response that caused an SDK error, or 0 if there was none.
func GetHTTPStatus(err error) int {
	if failure, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return failure.HTTPStatusCode()
	}
	return 0
}

// GetErrorCode returns the S3 error code in an SDK error, or "" if it has none.
func GetErrorCode(err error) string {
	if failure, ok := errors.AsType[smithy.APIError](err); ok {
		return failure.ErrorCode()
	}
	return ""
}

// PutRandomObjects stores count objects of size bytes, and returns their contents by key.
func (b *Bucket) PutRandomObjects(keyPrefix string, count, size int) map[string][]byte {
	objects := map[string][]byte{}
	for index := range count {
		key := fmt.Sprint(keyPrefix, index)
		objects[key] = b.PutRandomObject(key, size)
	}
	return objects
}

// RequireObjects calls RequireObject for each key.
func (b *Bucket) RequireObjects(expected map[string][]byte) {
	for key, content := range expected {
		b.RequireObject(key, content)
	}
}
