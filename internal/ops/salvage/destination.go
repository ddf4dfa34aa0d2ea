package salvage

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"mime"
	"path"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	objectBucketPrefix   = "salvaged-"
	fragmentBucketPrefix = "fragments-"
	maxBucketNameSize    = 63
	// bucketCreator marks the buckets that salvage may write to. No access key has this ID.
	bucketCreator = "photostore salvage"

	// metadataPrefix begins the names of the user metadata that salvage adds.
	metadataPrefix = "x-amz-meta-salvage-"
	idHeader       = metadataPrefix + "id"
)

// Version is a version for Options.WriteVersion to store.
type Version struct {
	Bucket            *model.Bucket
	Key               string
	Attributes        model.Attributes
	ChecksumAlgorithm model.ChecksumAlgorithm
	Size              int64
	Content           io.Reader
}

// formatDestination returns the bucket and key under which an upload is salvaged.
func (u *upload) formatDestination(bucket, key string) (string, string) {
	if u.position == "" {
		return formatBucketName(objectBucketPrefix, bucket), key
	}
	shortenedKey := strings.ToValidUTF8(key[:min(len(key), model.MaxKeySize-len(u.position)-1)], "")
	return formatBucketName(fragmentBucketPrefix, bucket), shortenedKey + "/" + u.position
}

func formatBucketName(prefix, bucket string) string {
	name := prefix + bucket
	if len(name) <= maxBucketNameSize {
		return name
	}
	hash := sha256.Sum256([]byte(bucket))
	suffix := fmt.Sprintf("-%x", hash[:6])
	return strings.TrimRight(name[:maxBucketNameSize-len(suffix)], ".-") + suffix
}

// buildVersion keeps the upload's attributes, but never makes it public.
func (u *upload) buildVersion(bucket *model.Bucket, key string) Version {
	version := Version{Bucket: bucket, Key: key, Size: u.getSize()}
	var headers []model.Pair
	addHeader := func(name, value string) { headers = append(headers, model.Pair{Name: name, Value: value}) }
	if u.summary != nil {
		original := u.summary.Attributes
		// An object that was copied back from an earlier salvage has that salvage's metadata.
		headers = slices.DeleteFunc(slices.Clone(original.Headers), func(header model.Pair) bool {
			return strings.HasPrefix(header.Name, metadataPrefix)
		})
		version.Attributes.Tags, version.ChecksumAlgorithm = original.Tags, u.summary.Checksum.Algorithm
		addHeader(metadataPrefix+"etag", u.summary.FormatETag())
		if original.IsPublic {
			addHeader(metadataPrefix+"acl", "public-read")
		}
	} else if contentType := mime.TypeByExtension(path.Ext(key)); contentType != "" {
		addHeader("content-type", contentType)
	}
	if u.writtenAt != 0 {
		addHeader(metadataPrefix+"written-at", time.UnixMicro(u.writtenAt).UTC().Format(time.RFC3339Nano))
	}
	addHeader(idHeader, u.id)
	version.Attributes.Headers = headers
	return version
}

func (u *upload) isSalvagedAs(version *model.Object) bool {
	return slices.Contains(version.Attributes.Headers, model.Pair{Name: idHeader, Value: u.id})
}

// ensureBucket returns a bucket that salvage has created, and in which a write replaces nothing.
func (s *salvager) ensureBucket(ctx context.Context, name string) (*model.Bucket, error) {
	resolution, err := s.index.Resolve(ctx, "", name, "", model.LatestVersion)
	if err == nil && resolution.Bucket == nil {
		created := &model.Bucket{Name: name, Creator: bucketCreator, Versioning: model.VersioningEnabled}
		_, err = s.index.Commit(ctx, indexcmd.Command{CreateBucket: created})
		if err == nil || model.CodeOf(err) == model.CodeBucketExists {
			resolution, err = s.index.Resolve(ctx, "", name, "", model.LatestVersion)
		}
	}
	switch bucket := resolution.Bucket; {
	case err != nil:
		return nil, err
	case bucket == nil || bucket.Creator != bucketCreator:
		return nil, fmt.Errorf(
			"salvage did not create the bucket %q, and does not write to it; move its objects and delete it", name)
	case bucket.Versioning != model.VersioningEnabled:
		return nil, fmt.Errorf("the bucket %q does not have versioning enabled, so a write could replace an object",
			name)
	}
	return resolution.Bucket, nil
}

// listVersions returns the manifests of all versions of a key, whose bucket need not exist.
func (s *salvager) listVersions(ctx context.Context, bucket, key string) (versions []*model.Object, err error) {
	newest, err := s.index.Resolve(ctx, "", bucket, key, model.LatestVersion)
	if err != nil || newest.Object == nil {
		return nil, err
	}
	versions = append(versions, newest.Object)
	for hasMore := newest.Bucket.Versioning != model.VersioningOff; hasMore; {
		result, _, err := s.index.Query(ctx, indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
			Range:       indexquery.ListRange{Bucket: newest.Bucket.ID, Prefix: key, After: key, Limit: 1},
			AllVersions: true, AfterVersion: versions[len(versions)-1].Version,
		}})
		if err != nil {
			return nil, err
		}
		listed := result.Objects.Objects
		hasMore = len(listed) > 0 && listed[0].Key == key
		if !hasMore {
			break
		}
		older, err := s.index.Resolve(ctx, "", bucket, key, listed[0].Version)
		if err != nil {
			return nil, err
		}
		if older.Object != nil {
			versions = append(versions, older.Object)
		}
	}
	return versions, nil
}
