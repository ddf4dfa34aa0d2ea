package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

var errKeyNotStorable = errors.New("the destination refuses such a key, or takes it for another")

// minioDirectorySuffix replaces the final slash of a key inside MinIO, whose responses do not show that.
const minioDirectorySuffix = "__XLDIR__"

// isInvalidKey reports whether the store can have no object with the key of a request. Other errors prove nothing.
func isInvalidKey(err error) bool {
	return slices.Contains([]string{"KeyTooLongError", "XMinioInvalidObjectName", "XMinioInvalidResourceName"},
		getErrorCode(err))
}

// listProbeKeys returns a key for each part of key that a store may change if it treats keys as file paths.
func listProbeKeys(key string) (probeKeys []string) {
	addProbe := func(isNeeded bool, probeKey string) {
		if isNeeded {
			probeKeys = append(probeKeys, probeKey)
		}
	}
	addProbe(strings.HasPrefix(key, "/"), "/photostore-probe")
	addProbe(strings.Contains(key, "//"), "photostore//probe")
	addProbe(strings.Contains("/"+key+"/", "/./"), "photostore/./probe")
	addProbe(strings.Contains("/"+key+"/", "/../"), "photostore/x/../probe")
	addProbe(strings.Contains(key, `\`), `photostore\probe`)
	addProbe(strings.HasSuffix(key, minioDirectorySuffix), "photostore-probe"+minioDirectorySuffix)
	return probeKeys
}

// checkKey returns errKeyNotStorable if a request for target could read, replace or delete another key's object.
func (d *destination) checkKey(ctx context.Context, target location) error {
	for _, probeKey := range listProbeKeys(target.key) {
		isKept, isKnown := d.keptProbeKeys.Load(probeKey)
		if !isKnown {
			var err error
			if isKept, err = d.probeKey(ctx, location{target.bucket, probeKey}); err != nil {
				return fmt.Errorf("test whether the destination keeps the key %q: %w", probeKey, err)
			}
			d.keptProbeKeys.Store(probeKey, isKept)
		}
		if !isKept.(bool) {
			return fmt.Errorf("%w, as a test with %q has shown", errKeyNotStorable, probeKey)
		}
	}
	return nil
}

// probeKey reports whether the store keeps the key of target unchanged. It begins a multipart upload, because
// the response names the key as the store has read it, and no object changes.
func (d *destination) probeKey(ctx context.Context, target location) (isKept bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if strings.HasSuffix(target.key, minioDirectorySuffix) {
		return d.probeDirectorySuffix(ctx, target.bucket)
	}
	upload, err := d.client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &target.bucket, Key: &target.key})
	if isInvalidKey(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	d.abortUpload(ctx, target, upload.UploadId)
	return aws.ToString(upload.Key) == target.key, nil
}

// probeDirectorySuffix is probeKey for minioDirectorySuffix. Only an object shows that alias, so it stores an empty
// one under a random key, and deletes it. If the delete fails, the next scan repeats it.
func (d *destination) probeDirectorySuffix(ctx context.Context, bucket string) (isKept bool, err error) {
	prefix := "photostore-probe-" + rand.Text()
	key := prefix + minioDirectorySuffix
	output, err := d.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return false, err
	}
	header, err := d.headObject(ctx, location{bucket, prefix + "/"})
	input := &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, VersionId: output.VersionId}
	if _, err := d.client.DeleteObject(ctx, input); err != nil { // The access key may be unable to delete a version.
		_ = d.deleteObject(ctx, location{bucket, key})
	}
	return header == nil, err
}

// isCopyAbsent serves a key that the destination or its proxy refuses in a path. It is false after any error.
func (s *keySync) isCopyAbsent(ctx context.Context) bool {
	var isCopied bool // The listing of MinIO may omit such a key.
	if err := s.queue.readRow(s.name.encodeRowKey(rowCopied), &isCopied); err != nil || isCopied {
		return false
	}
	prefix, _, _ := strings.Cut(s.name.Key, "\x00") // MinIO refuses U+0000 in a prefix too.
	page, err := s.destination.listFirstPage(ctx,
		&s3.ListObjectsV2Input{Bucket: new(s.Buckets[s.name.Bucket]), Prefix: &prefix, MaxKeys: new(int32(2))})
	return err == nil && !slices.Contains(page.keys, s.name.Key) && (page.nextKey == "" || page.nextKey > s.name.Key)
}
