package mirror

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"photostore/internal/cluster/model"
)

const (
	// requestTimeout bounds a request without a body, and the wait for the answer to any other.
	requestTimeout = 20 * time.Second
	// defaultRegion takes no location constraint.
	defaultRegion = "us-east-1"
)

// DestinationConfig locates an S3 store and authenticates to it.
type DestinationConfig struct {
	// Endpoint is a URL without a path.
	Endpoint, Region             string
	AccessKeyID, SecretAccessKey string
}

// destination sends each request once, since the mirror must know of every write without an answer.
type destination struct {
	DestinationConfig
	client      *s3.Client
	httpClient  *http.Client
	signer      requestSigner
	probePrefix string
	probeCache  probeCache
	creations   creationTable
	// versionedBuckets has the results of mayHaveVersions.
	versionedBuckets sync.Map
	// queue keeps the passed probes across a restart.
	queue *queue
	// maxPutSize is the largest body of one request, in bytes.
	maxPutSize int64
}

// location names an object of the destination.
type location struct{ bucket, key string }

func newDestination(config DestinationConfig, concurrency int) *destination {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 2*concurrency
	transport.ResponseHeaderTimeout = requestTimeout
	httpClient := &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	provider := credentials.NewStaticCredentialsProvider(config.AccessKeyID, config.SecretAccessKey, "")
	signer := requestSigner{v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })}
	client := s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, UsePathStyle: true, Region: config.Region, Retryer: aws.NopRetryer{},
		Credentials: provider, HTTPClient: guardedClient{httpClient}, HTTPSignerV4: signer,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ContinueHeaderThresholdBytes: -1,
		// A photostore orders one client's writes by their dates, so these must come from the clock of sendRequest.
		DisableClockSkewCorrection: true,
	})
	return &destination{
		DestinationConfig: config, client: client, httpClient: httpClient, signer: signer, maxPutSize: 5 << 30,
		probePrefix: generateProbePrefix(),
	}
}

// withUnsignedBody lets a body stream. Its Content-MD5 is signed.
var withUnsignedBody = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// getStatus returns zero unless err has an HTTP response.
func getStatus(err error) int {
	if failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return failure.HTTPStatusCode()
	}
	return 0
}

// getErrorCode returns the S3 error code of err, or an empty string.
func getErrorCode(err error) string {
	if failure, hasCode := errors.AsType[smithy.APIError](err); hasCode {
		return failure.ErrorCode()
	}
	return ""
}

// isRefusal reports whether a request has certainly had no effect.
func isRefusal(err error) bool {
	status := getStatus(err)
	return status >= http.StatusMultipleChoices && status < http.StatusInternalServerError ||
		status == http.StatusNotImplemented
}

// isOverload reports whether the store has no room for any write, so that err says nothing about one object.
func isOverload(err error) bool {
	status := getStatus(err)
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable ||
		status == http.StatusInsufficientStorage
}

// prepareBucket creates a missing bucket, with versioning if source has it. An empty bucket gets versioning
// too, because an earlier attempt may have failed between the two requests.
func (d *destination) prepareBucket(ctx context.Context, name string, source *model.Bucket) (isEmpty bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	page, err := d.listOneKey(ctx, name)
	hasVersioning := source.Versioning == model.VersioningEnabled
	if getStatus(err) == http.StatusNotFound {
		err = d.createBucket(ctx, name, hasVersioning)
	} else if err == nil && name == source.Name && d.hasBucket(ctx, source) {
		return false, configurationError{fmt.Errorf("the destination bucket %s is the source bucket itself", name)}
	} else if err == nil && hasVersioning && len(page.keys) == 0 {
		err = d.completeCreation(ctx, name)
	}
	if isRefusal(err) {
		return false, configurationError{err}
	}
	return len(page.keys) == 0, err
}

// recreateBucket is prepareBucket for a bucket that has been removed. Copies may arrive between two attempts.
func (d *destination) recreateBucket(ctx context.Context, name string, source *model.Bucket) error {
	isEmpty, err := d.prepareBucket(ctx, name, source)
	if err != nil || isEmpty || source.Versioning != model.VersioningEnabled {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return d.completeCreation(ctx, name)
}

// hasBucket recognizes source by its time of creation.
func (d *destination) hasBucket(ctx context.Context, source *model.Bucket) bool {
	header, _ := d.headBucket(ctx, source.Name)
	return header.Get(model.CreationTimeHeader) == strconv.FormatInt(source.CreatedAt, 10)
}

func (d *destination) headBucket(ctx context.Context, bucket string) (http.Header, error) {
	output, err := d.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket})
	if err != nil {
		return nil, err
	}
	return awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header, nil
}

func (d *destination) createBucket(ctx context.Context, name string, hasVersioning bool) error {
	input := &s3.CreateBucketInput{Bucket: &name}
	if region := d.client.Options().Region; region != defaultRegion {
		input.CreateBucketConfiguration = &types.CreateBucketConfiguration{
			LocationConstraint: types.BucketLocationConstraint(region),
		}
	}
	if _, err := d.client.CreateBucket(ctx, input); err != nil {
		return fmt.Errorf("create the destination bucket %s: %w", name, err)
	}
	if hasVersioning {
		return d.enableVersioning(ctx, name)
	}
	return nil
}

// completeCreation enables versioning, unless the bucket's owner has configured it, the access key may not
// read that configuration, or the store has no versioning.
func (d *destination) completeCreation(ctx context.Context, name string) error {
	output, err := d.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &name})
	if isRefusal(err) || err == nil && output.Status != "" {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the versioning of the destination bucket %s: %w", name, err)
	}
	if err := d.enableVersioning(ctx, name); getStatus(err) != http.StatusNotImplemented {
		return err
	}
	return nil
}

func (d *destination) enableVersioning(ctx context.Context, name string) error {
	_, err := d.client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket:                  &name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	if err != nil {
		return fmt.Errorf("enable versioning of the destination bucket %s: %w", name, err)
	}
	return nil
}

func (d *destination) listOneKey(ctx context.Context, bucket string) (keyPage, error) {
	return d.listKeys(ctx, &s3.ListObjectsV2Input{Bucket: &bucket, MaxKeys: new(int32(1))})
}

// listKeysFrom starts at the first key if token is empty or has expired.
func (d *destination) listKeysFrom(ctx context.Context, bucket, token string) (keyPage, error) {
	input := &s3.ListObjectsV2Input{Bucket: &bucket}
	if token != "" {
		input.ContinuationToken = &token
	}
	page, err := d.listKeys(ctx, input)
	if input.ContinuationToken = nil; getStatus(err) == http.StatusBadRequest {
		return d.listKeys(ctx, input)
	}
	return page, err
}

// listKeys returns the first page that has a key. Its nextKey is a continuation token, because StartAfter skips keys
// at a store that does not list in byte order.
func (d *destination) listKeys(ctx context.Context, template *s3.ListObjectsV2Input) (page keyPage, err error) {
	input := *template
	input.EncodingType = types.EncodingTypeUrl
	for {
		pageCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		output, err := d.client.ListObjectsV2(pageCtx, &input)
		cancel()
		if err != nil {
			return page, fmt.Errorf("list the destination bucket %s: %w", *input.Bucket, err)
		}
		for _, object := range output.Contents {
			key := aws.ToString(object.Key)
			if output.EncodingType == types.EncodingTypeUrl {
				if key, err = url.QueryUnescape(key); err != nil {
					return page, fmt.Errorf("decode a key of the destination bucket %s: %w", *input.Bucket, err)
				}
			}
			page.keys = append(page.keys, key)
		}
		if !aws.ToBool(output.IsTruncated) {
			return page, nil
		}
		token := aws.ToString(output.NextContinuationToken)
		if token == "" || token == aws.ToString(input.ContinuationToken) {
			return page, fmt.Errorf("a truncated listing of the destination bucket %s has no new continuation token",
				*input.Bucket)
		}
		if input.ContinuationToken = &token; len(page.keys) > 0 {
			page.nextKey = token
			return page, nil
		}
	}
}

func (d *destination) deleteObject(ctx context.Context, target location) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := d.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &target.bucket, Key: &target.key})
	if err != nil {
		return err
	}
	if isAbsent, err := d.checkAbsence(ctx, target); !isAbsent {
		return newUnconfirmedError("DeleteObject", err)
	}
	return nil
}

// sendRequest uses only the SDK's signer, because its client would take most of the CPU time of a small object.
// It returns an error for a status above 299.
func (d *destination) sendRequest(
	ctx context.Context, method string, target location, header http.Header, body io.Reader, size int64,
) (*http.Response, error) {
	const unsignedPayload, maxErrorSize = "UNSIGNED-PAYLOAD", 8 << 10
	request, err := http.NewRequestWithContext(ctx, method,
		d.Endpoint+"/"+target.bucket+"/"+httpbinding.EscapePath(target.key, false), body)
	if err != nil {
		return nil, err
	}
	header.Set("X-Amz-Content-Sha256", unsignedPayload)
	request.Header, request.ContentLength = header, size
	credentials := aws.Credentials{AccessKeyID: d.AccessKeyID, SecretAccessKey: d.SecretAccessKey}
	if err := d.signer.SignHTTP(ctx, credentials, request, unsignedPayload, "s3", d.Region, time.Now()); err != nil {
		return nil, err
	}
	response, err := guardedClient{d.httpClient}.Do(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	var failure smithy.GenericAPIError
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	_ = xml.Unmarshal(content, &failure) // A proxy may send no XML.
	return nil, &smithyhttp.ResponseError{
		Response: &smithyhttp.Response{Response: response}, Err: fmt.Errorf("%s of an object: %w", method, &failure),
	}
}
