package migration

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"photostore/internal/base/headertext"
)

// addedFields are the metadata that rclone adds to a copy.
var addedFields = []string{"x-amz-meta-mtime", "x-amz-meta-btime", "x-amz-meta-md5chksum"}

var errChanged = errors.New("it has changed since it was listed")

// content is what a migration preserves of an object.
type content struct {
	digest []byte
	fields map[string]string
	// isSettled means that a later change of the object gives its listed entry another time. A store may list
	// whole seconds, and a change of metadata keeps the ETag.
	isSettled bool
	// modifiedAt is the listed time, in milliseconds since the Unix epoch.
	modifiedAt int64
}

// isCopyOf reports whether rclone has copied c from original, whose Last-Modified it stores as btime.
func (c content) isCopyOf(original content) bool {
	originalTime, err := time.Parse(time.RFC3339Nano, c.fields["x-amz-meta-btime"])
	return err == nil && originalTime.Unix() == time.UnixMilli(original.modifiedAt).Unix()
}

// hasRedundantBirthTime reports whether the metadata btime and mtime are the same second, as in rclone's copy.
func (c content) hasRedundantBirthTime() bool {
	birthTime, err := time.Parse(time.RFC3339Nano, c.fields["x-amz-meta-btime"])
	modifiedSeconds, _, _ := strings.Cut(c.fields["x-amz-meta-mtime"], ".")
	return err == nil && modifiedSeconds == strconv.FormatInt(birthTime.Unix(), 10)
}

func hasStatus(err error, statuses ...int) bool {
	failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	return hasResponse && slices.Contains(statuses, failure.HTTPStatusCode())
}

// readContent returns errChanged if the object no longer has the ETag and the size of listed.
func (r *Remote) readContent(ctx context.Context, listed *entry) (content, error) {
	object, err := r.client.GetObject(ctx,
		&s3.GetObjectInput{Bucket: &r.bucket, Key: new(r.prefix + listed.key), IfMatch: &listed.etag})
	if hasStatus(err, http.StatusNotFound, http.StatusPreconditionFailed) {
		return content{}, errChanged
	}
	digest, size := sha256.New(), int64(0)
	if err == nil {
		defer object.Body.Close()
		size, err = io.Copy(digest, object.Body)
	}
	if err != nil {
		return content{}, fmt.Errorf("read %q of %s: %w", listed.key, r.path, err)
	}
	if size != listed.size {
		return content{}, errChanged
	}
	fields := map[string]string{
		"Content-Type": aws.ToString(object.ContentType), "Cache-Control": aws.ToString(object.CacheControl),
		"Content-Disposition": aws.ToString(object.ContentDisposition),
		"Content-Encoding":    aws.ToString(object.ContentEncoding),
		"Content-Language":    aws.ToString(object.ContentLanguage),
	}
	for name, value := range object.Metadata {
		fields["x-amz-meta-"+strings.ToLower(name)] = headertext.DecodeMetadata(value)
	}
	readAt, _ := awsmiddleware.GetServerTime(object.ResultMetadata)
	isSettled := listed.modifiedAt > 0 && readAt.Unix() > time.UnixMilli(listed.modifiedAt).Unix()
	return content{digest.Sum(nil), fields, isSettled, listed.modifiedAt}, nil
}

// describeDifference returns an empty string if target preserves source.
func describeDifference(source, target content) string {
	if !bytes.Equal(source.digest, target.digest) {
		return "the bytes differ"
	}
	for _, name := range slices.Sorted(maps.Keys(source.fields)) {
		value, exists := target.fields[name]
		// rclone replaces btime when it copies its own copy back.
		if name == "x-amz-meta-btime" && target.isCopyOf(source) && source.hasRedundantBirthTime() {
			continue
		}
		// On the way back, the source is the copy.
		isAdded := slices.Contains(addedFields, name) && source.isCopyOf(target)
		if (!exists && !isAdded) || (exists && value != source.fields[name]) {
			return fmt.Sprintf("%s is %q at the target, expected %q", name, value, source.fields[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(target.fields)) {
		if _, exists := source.fields[name]; !exists && !slices.Contains(addedFields, name) {
			return "only the target has " + name
		}
	}
	return ""
}
