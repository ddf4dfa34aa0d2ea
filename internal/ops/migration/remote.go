package migration

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// readTimeout bounds the wait for the next byte of a response. The SDK has no default for S3.
var readTimeout = time.Minute

// RcloneConfig is the output of `rclone config dump`: the options of each remote.
type RcloneConfig map[string]map[string]string

// Remote is a bucket of an S3 store, or a prefix in it.
type Remote struct {
	client *s3.Client
	// path is REMOTE:BUCKET[/DIRECTORY], and prefix is empty or ends with a slash.
	path, bucket, prefix string
}

// OpenRemote takes a path as rclone does, such as old:photos or old:photos/albums.
func OpenRemote(ctx context.Context, remotes RcloneConfig, path string) (*Remote, error) {
	name, location, _ := strings.Cut(path, ":")
	bucket, prefix, _ := strings.Cut(strings.Trim(location, "/"), "/")
	options := remotes[name]
	if options["type"] != "s3" || bucket == "" {
		return nil, fmt.Errorf("%q is not REMOTE:BUCKET with a remote of type s3 in rclone.conf", path)
	}
	if prefix != "" {
		prefix += "/"
	}
	loaders := []func(*config.LoadOptions) error{
		config.WithRegion(cmp.Or(options["region"], "us-east-1")),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithReadTimeout(readTimeout)),
	}
	if keyID := options["access_key_id"]; keyID != "" {
		loaders = append(loaders, config.WithCredentialsProvider(
			credentials.NewStaticCredentialsProvider(keyID, options["secret_access_key"], options["session_token"])))
	} else if options["env_auth"] != "true" {
		return nil, fmt.Errorf("the remote %q has neither access_key_id nor env_auth = true", name)
	} else if profile := options["profile"]; profile != "" {
		loaders = append(loaders, config.WithSharedConfigProfile(profile))
	}
	loaded, err := config.LoadDefaultConfig(ctx, loaders...)
	if err != nil {
		return nil, fmt.Errorf("configure the remote %q: %w", name, err)
	}
	client := s3.NewFromConfig(loaded, func(settings *s3.Options) {
		// AWS_ENDPOINT_URL must not turn both remotes into one store.
		settings.BaseEndpoint, settings.ResponseChecksumValidation = nil, aws.ResponseChecksumValidationWhenRequired
		if endpoint := options["endpoint"]; endpoint != "" {
			if !strings.Contains(endpoint, "://") {
				endpoint = "https://" + endpoint
			}
			settings.BaseEndpoint, settings.UsePathStyle = &endpoint, options["force_path_style"] != "false"
		}
	})
	return &Remote{client: client, path: path, bucket: bucket, prefix: prefix}, nil
}

// entry is a listed object. Its key is relative to the prefix of its remote.
type entry struct {
	key, etag        string
	size, modifiedAt int64
}

// isDirectory reports whether rclone takes listed for a directory, and not for an object.
func (r *Remote) isDirectory(listed *entry) bool {
	return listed.size == 0 && strings.HasSuffix(r.prefix+listed.key, "/")
}

// listing reads the objects of a remote in the order of their keys.
type listing struct {
	remote  *Remote
	pages   *s3.ListObjectsV2Paginator
	entries []entry
	isAWS   bool
}

func (r *Remote) openListing() *listing {
	input := &s3.ListObjectsV2Input{Bucket: &r.bucket, Prefix: &r.prefix, EncodingType: types.EncodingTypeUrl}
	return &listing{remote: r, pages: s3.NewListObjectsV2Paginator(r.client, input)}
}

// peekEntry returns the first entry that has not been taken, or nil at the end.
func (l *listing) peekEntry(ctx context.Context) (*entry, error) {
	for len(l.entries) == 0 {
		if !l.pages.HasMorePages() {
			return nil, nil
		}
		page, err := l.pages.NextPage(ctx)
		if err != nil {
			return nil, fmt.Errorf("list %s: %w", l.remote.path, err)
		}
		server := awsmiddleware.GetRawResponse(page.ResultMetadata).(*smithyhttp.Response).Header.Get("Server")
		l.isAWS = server == "AmazonS3"
		for _, object := range page.Contents {
			key := aws.ToString(object.Key)
			if page.EncodingType == types.EncodingTypeUrl {
				if key, err = url.QueryUnescape(key); err != nil {
					return nil, fmt.Errorf("decode a key of %s: %w", l.remote.path, err)
				}
			}
			l.entries = append(l.entries, entry{
				key: strings.TrimPrefix(key, l.remote.prefix), etag: aws.ToString(object.ETag),
				size: aws.ToInt64(object.Size), modifiedAt: aws.ToTime(object.LastModified).UnixMilli(),
			})
		}
	}
	return &l.entries[0], nil
}
