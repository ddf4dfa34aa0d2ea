package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/policy"
)

func buildStatement(effect, action string) string {
	return fmt.Sprintf(`{"Effect":%q,"Action":%q,"Principal":"*","Resource":"arn:aws:s3:::photos*"}`, effect, action)
}

func TestCopiedDenialsProtectTheCopies(t *testing.T) {
	reader := &model.AccessKey{ID: "READER", Rights: map[string]model.Right{model.AllBuckets: model.RightRead}}
	keys := []string{"a.jpg", "a.raw", "private/a.jpg", "b/private/a.jpg", "READER/a.jpg", "others"}
	copies := []bucketCopy{{name: "salvaged-0123"}, {name: "fragments-0123", hasKeySuffixes: true}}
	for _, element := range []string{"Resource", "NotResource"} {
		for resource, isExact := range map[string]bool{
			"photos/*": true, "photos*": true, "*": true, "photos/private/*": true, "ph?tos/*.raw": true,
			"*/private/*": true, "photos/${aws:userid}/*": true, "*s": false, "p*s/private/*": false,
		} {
			source := fmt.Appendf(nil, `{"Version":"2012-10-17","Statement":[%s,{"Effect":"Deny","Principal":"*",
				"Action":"s3:GetObject",%q:"arn:aws:s3:::%s","Condition":{"Bool":{"aws:SecureTransport":false}}}]}`,
				buildStatement("Allow", "s3:GetObject"), element, resource)
			isDenied := func(data []byte, bucket, key string) bool {
				parsed, err := policy.ParseBucketPolicy(data, bucket)
				require.NoError(t, err, string(data))
				return policy.Authorize(&policy.Request{
					Caller: policy.Caller{AccessKey: reader}, Bucket: bucket, BucketPolicy: parsed,
					Access: policy.Access{Action: policy.GetObject, Key: key},
				}) != policy.Allowed
			}
			for _, copied := range copies {
				data, err := copied.addDenials(nil, source)
				require.NoError(t, err)
				require.NotContains(t, string(data), "Allow")
				for _, key := range keys {
					expected := isDenied(source, "photos", key)
					if copied.hasKeySuffixes {
						key += "/00001"
					}
					if expected || (isExact && !copied.hasKeySuffixes) {
						require.Equal(t, expected, isDenied(data, copied.name, key), "%s in %s", key, data)
					}
				}
				repeated, err := copied.addDenials(data, source)
				require.NoError(t, err)
				require.Equal(t, data, repeated)
			}
		}
	}
}

func TestCopiedDenialsKeepTheOwnStatements(t *testing.T) {
	copied := bucketCopy{name: "photos-copy"}
	own := []byte(`{"Statement":` + buildStatement("Allow", "s3:ListBucket") + `}`)
	data, err := copied.addDenials(own, nil)
	require.NoError(t, err)
	require.Equal(t, own, data)

	data, err = copied.addDenials(own, []byte(`{"Statement":`+buildStatement("Deny", "s3:GetObject")+`}`))
	require.NoError(t, err)
	_, err = policy.ParseBucketPolicy(data, copied.name)
	require.NoError(t, err)
	require.Regexp(t, `"Allow".*"Deny"`, string(data))
}
