package migration

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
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

// isDirectory reports whether rclone takes listed for a directory, and not for an object.
func (r *Remote) isDirectory(listed *entry) bool {
	return listed.size == 0 && strings.HasSuffix(r.prefix+listed.key, "/")
}
