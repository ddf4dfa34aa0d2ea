package policy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiedDenialsProtectTheCopies(t *testing.T) {
	keys := []string{"a.jpg", "a.raw", "private/a.jpg", "b/private/a.jpg", "READER/a.jpg", "others"}
	copies := []BucketCopy{{Name: "salvaged-0123"}, {Name: "fragments-0123", HasKeySuffixes: true}}
	for _, element := range []string{"Resource", "NotResource"} {
		for resource, isExact := range map[string]bool{
			"photos/*": true, "photos*": true, "*": true, "photos/private/*": true, "ph?tos/*.raw": true,
			"*/private/*": true, "photos/${aws:userid}/*": true, "*s": false, "p*s/private/*": false,
		} {
			source := fmt.Appendf(nil, `{"Version":"2012-10-17","Statement":[%s,{"Effect":"Deny","Principal":"*",
				"Action":"s3:GetObject",%q:"arn:aws:s3:::%s","Condition":{"Bool":{"aws:SecureTransport":false}}}]}`,
				buildStatement("Allow", "s3:GetObject", everyone), element, resource)
			isDenied := func(data []byte, bucket, key string) bool {
				parsed, err := ParseBucketPolicy(data, bucket)
				require.NoError(t, err, string(data))
				request := newRequest(rootOwner, GetObject, key)
				request.Bucket, request.BucketPolicy = bucket, parsed
				return Authorize(request) != Allowed
			}
			for _, copied := range copies {
				data, err := copied.AddDenials(nil, source)
				require.NoError(t, err)
				require.NotContains(t, string(data), "Allow")
				for _, key := range keys {
					expected := isDenied(source, "photos", key)
					if copied.HasKeySuffixes {
						key += "/00001"
					}
					if expected || (isExact && !copied.HasKeySuffixes) {
						require.Equal(t, expected, isDenied(data, copied.Name, key), "%s in %s", key, data)
					}
				}
				repeated, err := copied.AddDenials(data, source)
				require.NoError(t, err)
				require.Equal(t, data, repeated)
			}
		}
	}
}

func TestCopiedDenialsKeepTheOwnStatements(t *testing.T) {
	copied := BucketCopy{Name: "photos-copy"}
	own := []byte(`{"Statement":` + buildStatement("Allow", "s3:ListBucket", everyone) + `}`)
	data, err := copied.AddDenials(own, nil)
	require.NoError(t, err)
	require.Equal(t, own, data)

	data, err = copied.AddDenials(own, []byte(`{"Statement":`+buildStatement("Deny", "s3:GetObject", everyone)+`}`))
	require.NoError(t, err)
	parsed, err := ParseBucketPolicy(data, copied.Name)
	require.NoError(t, err)
	require.Len(t, parsed.statements, 2)
}
