package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"photostore/internal/base/headertext"
	"photostore/internal/cluster/model"
)

const allUsersURI = "http://acs.amazonaws.com/groups/global/AllUsers"

// difference says how an object of the destination differs from that of the source.
type difference struct {
	isMissing bool
	// inContent covers what only a PUT can change: the body, the content headers and the metadata.
	inContent, inTags, inACL bool
}

// copyState has the properties of the destination's object that are no difference by themselves.
type copyState struct {
	// modifiedAt is the zero time without a valid Last-Modified.
	modifiedAt time.Time
	// hasExpiry means that a lifecycle rule of the destination selects the copy.
	hasExpiry bool
	// mayHidePublicACL means that both objects read as private. GetObjectAcl omits a grant that the bucket's
	// settings ignore, and that grant takes effect again when they are removed.
	mayHidePublicACL bool
}

// precedesObject reports whether a lifecycle rule would expire the copy before object.
func (c copyState) precedesObject(object *model.Object) bool {
	return !c.modifiedAt.IsZero() && c.modifiedAt.Unix() < time.UnixMilli(object.ModifiedAt).Unix()
}

// buildHeader returns the content headers and the metadata of object, as a download from the source has them.
func buildHeader(object *model.Object) http.Header {
	header := http.Header{"Content-Type": {model.DefaultContentType}}
	for _, field := range object.Attributes.Headers {
		header.Set(field.Name, field.Value)
	}
	return header
}

// normalizeHeader selects the stored fields. A store may return metadata in RFC 2047 form, and HTTP
// drops the outer whitespace of a value.
func normalizeHeader(header http.Header) map[string]string {
	fields := map[string]string{}
	for name, values := range header {
		if strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(model.ContentHeaderNames, name) {
			fields[name] = headertext.DecodeMetadata(textproto.TrimString(strings.Join(values, ",")))
		}
	}
	return fields
}

// headObject returns nil if the object does not exist.
func (d *destination) headObject(ctx context.Context, target location) (http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := d.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &target.bucket, Key: &target.key})
	if status := getStatus(err); status == http.StatusNotFound || status == http.StatusBadRequest {
		if isAbsent, readErr := d.checkAbsence(ctx, target); isAbsent || readErr != nil {
			return nil, readErr
		}
		return nil, fmt.Errorf("GetObject found an object for which HeadObject returned %d", status)
	} else if status == http.StatusForbidden {
		return d.readListedHeader(ctx, target, err)
	} else if err != nil {
		return nil, err
	}
	return awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header, nil
}

// checkAbsence is true only if an S3 error code says that target does not exist. The response to a HEAD has no
// error code, and a proxy without a route to the store also answers 404.
func (d *destination) checkAbsence(ctx context.Context, target location) (isAbsent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := d.sendRequest(ctx, http.MethodGet, target, http.Header{"Range": {"bytes=0-0"}}, nil, 0)
	switch code := model.Code(getErrorCode(err)); {
	case err == nil:
		_, _ = io.CopyN(io.Discard, response.Body, 2) // The connection stays open only at the end of the body.
		return false, response.Body.Close()
	case code == model.CodeNoSuchKey, code == model.CodeNoSuchBucket, isInvalidKey(err):
		return true, nil
	case code == "InvalidRange", code == "InvalidObjectState": // The object is empty or archived.
		return false, nil
	case code == model.CodeAccessDenied:
		_, err = d.readListedHeader(ctx, target, err)
	}
	return false, err
}

// listedOnlyHeader marks a result of readListedHeader, which lacks the content headers and the metadata.
const listedOnlyHeader = "Listed-Only"

// readListedHeader replaces a read that has failed with refusal, as under a policy that takes down objects by
// a tag. It returns refusal unless the listing has the key.
func (d *destination) readListedHeader(ctx context.Context, target location, refusal error) (http.Header, error) {
	output, err := d.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{
		Bucket: &target.bucket, Prefix: &target.key, MaxKeys: new(int32(1)), EncodingType: types.EncodingTypeUrl,
	})
	if err != nil || len(output.Contents) == 0 || !isListedKey(output.Contents[0].Key, output.EncodingType, target) {
		return nil, refusal
	}
	listed, header := output.Contents[0], http.Header{listedOnlyHeader: {"true"}}
	header.Set("ETag", aws.ToString(listed.ETag))
	header.Set("Content-Length", strconv.FormatInt(aws.ToInt64(listed.Size), 10))
	header.Set("Last-Modified", aws.ToTime(listed.LastModified).UTC().Format(http.TimeFormat))
	return header, nil
}

func isListedKey(listed *string, encoding types.EncodingType, target location) bool {
	return decodeListedKey(listed, encoding) == target.key
}

func decodeListedKey(listed *string, encoding types.EncodingType) string {
	key := aws.ToString(listed)
	if encoding == types.EncodingTypeUrl {
		key, _ = url.QueryUnescape(key) // A malformed key becomes empty.
	}
	return key
}

// compareObject compares the bodies only by their ETags, and not at all if object needsSplit.
func (d *destination) compareObject(
	ctx context.Context, target location, object *model.Object,
) (found difference, copied copyState, err error) {
	header, err := d.headObject(ctx, target)
	if header == nil {
		return difference{isMissing: true}, copied, err
	}
	copied.modifiedAt, _ = http.ParseTime(header.Get("Last-Modified"))
	copied.hasExpiry = header.Get("X-Amz-Expiration") != ""
	if strings.Trim(header.Get("ETag"), `"`) != object.FormatETag() && !d.needsSplit(object) ||
		header[listedOnlyHeader] == nil && !maps.Equal(normalizeHeader(header), normalizeHeader(buildHeader(object))) {
		return difference{inContent: true}, copied, nil
	}
	if found.inTags, err = d.compareTags(ctx, target, object); err != nil {
		return found, copied, err
	}
	isPublic, hasACLs, err := d.readACL(ctx, target)
	found.inACL = hasACLs && isPublic != object.Attributes.IsPublic
	copied.mayHidePublicACL = hasACLs && !isPublic && !object.Attributes.IsPublic
	return found, copied, err
}

// compareTags finds no difference at a store without tags.
func (d *destination) compareTags(
	ctx context.Context, target location, object *model.Object,
) (isDifferent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	tags, err := d.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &target.bucket, Key: &target.key})
	if getStatus(err) == http.StatusNotImplemented {
		return false, nil
	}
	return err == nil && encodeTags(tags.TagSet) != encodeTags(convertTags(object)), err
}

func (d *destination) readACL(ctx context.Context, target location) (isPublic, hasACLs bool, err error) {
	return d.readVersionACL(ctx, target, nil)
}

// readVersionACL takes nil for the current version.
func (d *destination) readVersionACL(
	ctx context.Context, target location, version *string,
) (isPublic, hasACLs bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	acl, err := d.client.GetObjectAcl(ctx,
		&s3.GetObjectAclInput{Bucket: &target.bucket, Key: &target.key, VersionId: version})
	if getStatus(err) == http.StatusNotImplemented {
		return false, false, nil
	}
	return err == nil && slices.ContainsFunc(acl.Grants, func(grant types.Grant) bool {
		return grant.Grantee != nil && aws.ToString(grant.Grantee.URI) == allUsersURI
	}), true, err
}

// compareBody reads both bodies. A copy that cannot be read counts as different, because an upload repairs it.
func (d *destination) compareBody(
	ctx context.Context, target location, content sourceContent,
) (isDifferent bool, err error) {
	err = content.streamRange(ctx, 0, content.object.Size, func(ctx context.Context, body io.Reader) error {
		sourceDigest, copyDigest := sha256.New(), sha256.New()
		if _, err := io.Copy(sourceDigest, body); err != nil {
			return fmt.Errorf("read the source: %w", err)
		}
		output, err := d.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &target.bucket, Key: &target.key})
		if err == nil {
			defer output.Body.Close()
			_, err = io.Copy(copyDigest, output.Body)
		}
		isDifferent = err != nil || !bytes.Equal(sourceDigest.Sum(nil), copyDigest.Sum(nil))
		return nil
	})
	return isDifferent, err
}

// mayIgnorePublicACLs is true if bucket has IgnorePublicAcls, and the access key may read that setting.
func (d *destination) mayIgnorePublicACLs(ctx context.Context, bucket string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := d.client.GetPublicAccessBlock(ctx, &s3.GetPublicAccessBlockInput{Bucket: &bucket})
	switch status := getStatus(err); {
	case status == http.StatusBadRequest, status == http.StatusForbidden, status == http.StatusNotFound,
		status == http.StatusNotImplemented:
		return false, nil
	case err != nil:
		return false, fmt.Errorf("read the public access block: %w", err)
	}
	settings := output.PublicAccessBlockConfiguration
	return settings != nil && aws.ToBool(settings.IgnorePublicAcls), nil
}
