package policy

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/cluster/model"
)

var (
	reader    = &model.AccessKey{ID: "READER", Rights: map[string]model.Right{"photos": read}}
	stranger  = &model.AccessKey{ID: "STRANGER", Rights: map[string]model.Right{"other": owner}}
	rootOwner = &model.AccessKey{ID: "ROOT", Rights: map[string]model.Right{model.AllBuckets: owner}}
	phones    = &model.AccessKey{ID: "role/phones", Role: &model.Role{}}
)

func newRequest(key *model.AccessKey, action Action, objectKey string) *Request {
	return &Request{Caller: Caller{AccessKey: key}, Bucket: "photos", Access: Access{Action: action, Key: objectKey}}
}

// buildStatement covers the bucket and its objects. members are further members of the JSON object.
func buildStatement(effect, action string, members ...string) string {
	return fmt.Sprintf(`{"Effect":%q,"Action":%q,%s}`,
		effect, action, strings.Join(append(members, `"Resource":"arn:aws:s3:::photos*"`), ","))
}

func requireBucketPolicy(t require.TestingT, statements ...string) *Policy {
	parsed, err := ParseBucketPolicy([]byte(`{"Statement":[`+strings.Join(statements, ",")+`]}`), "photos")
	require.NoError(t, err)
	return parsed
}

func requireIdentityPolicy(t require.TestingT, statements ...string) *Policy {
	parsed, err := ParseIdentityPolicy([]byte(`{"Statement":[` + strings.Join(statements, ",") + `]}`))
	require.NoError(t, err)
	return parsed
}

const everyone = `"Principal":"*"`

func TestEveryActionIsSpecified(t *testing.T) {
	for action := Action(1); action < actionCount; action++ {
		require.NotEmpty(t, specifications[action].name, int(action))
		require.Equal(t, Allowed, Authorize(newRequest(rootOwner, action, "key")), action)
		require.Equal(t, NotGranted, Authorize(newRequest(nil, action, "key")), action)
	}
	require.Equal(t, NotGranted, Authorize(newRequest(rootOwner, 0, "key")))
}

func TestPolicyGrantsOnlyItsActionAndPrefix(t *testing.T) {
	parsed, err := parseVariant()
	require.NoError(t, err)
	for request, expected := range map[*Request]Decision{
		newRequest(nil, GetObject, "public/a/b.jpg"):    AllowedPublicly,
		newRequest(stranger, GetObject, "public/a"):     AllowedPublicly,
		newRequest(reader, GetObject, "public/a"):       Allowed,
		newRequest(nil, GetObject, "public"):            NotGranted,
		newRequest(nil, GetObject, "private/public/a"):  NotGranted,
		newRequest(nil, GetObjectVersion, "public/a"):   NotGranted,
		newRequest(nil, GetObjectTagging, "public/a"):   NotGranted,
		newRequest(nil, ListBucket, ""):                 NotGranted,
		newRequest(reader, DeleteObject, "public/a/b."): NotGranted,
	} {
		request.BucketPolicy = parsed
		require.Equal(t, expected, Authorize(request), request.Access)
	}
}

func TestPrincipals(t *testing.T) {
	const readerARN = `{"AWS":"arn:aws:iam::000000000000:user/READER"}`
	const account = `"Principal":{"AWS":"arn:aws:iam::000000000000:root"}`
	allowAll := buildStatement("Allow", "s3:*", everyone)
	for _, test := range []struct {
		statements []string
		// expected is for an anonymous caller, reader, stranger and phones.
		expected [4]Decision
	}{
		{[]string{buildStatement("Allow", "s3:Put*", `"Principal":`+readerARN)},
			[...]Decision{1: Allowed, 3: NotGranted}},
		{[]string{buildStatement("Allow", "*", `"Principal":{"AWS":"arn:aws:iam::000000000000:role/phones"}`)}, [...]Decision{3: Allowed}},
		{[]string{buildStatement("Allow", "*", account)}, [4]Decision{}},
		{[]string{buildStatement("Allow", "*", `"Principal":{"AWS":"arn:aws:iam::123456789012:root"}`)}, [4]Decision{}},
		{[]string{allowAll, buildStatement("Deny", "*", account)},
			[...]Decision{AllowedPublicly, Denied, Denied, Denied}},
		{[]string{buildStatement("Deny", "*", `"NotPrincipal":`+readerARN), allowAll},
			[...]Decision{Denied, AllowedPublicly, Denied, Denied}},
		{[]string{buildStatement("Deny", "*", `"NotPrincipal":{"AWS":["`+reader.GetARN()+`","`+model.AccountARN+`"]}`), allowAll},
			[...]Decision{Denied, AllowedPublicly, Denied, Denied}},
		{[]string{buildStatement("Deny", "*", `"NotPrincipal":{"AWS":"`+model.AccountARN+`"}`), allowAll},
			[...]Decision{Denied, AllowedPublicly, AllowedPublicly, AllowedPublicly}},
	} {
		for index, key := range []*model.AccessKey{nil, reader, stranger, phones} {
			request := newRequest(key, PutObject, "key")
			request.BucketPolicy = requireBucketPolicy(t, test.statements...)
			require.Equal(t, test.expected[index], Authorize(request), "caller %d under %s", index, test.statements)
		}
	}
}

func TestBucketPolicyNeitherLocksOutTheRootOwnerNorLiftsARestriction(t *testing.T) {
	denyAll := requireBucketPolicy(t, buildStatement("Deny", "*", everyone))
	allowAll := requireBucketPolicy(t, buildStatement("Allow", "*", everyone))
	bucketOwner := &model.AccessKey{ID: "OWNER", Rights: map[string]model.Right{"photos": owner}}
	restricted := &model.AccessKey{ID: "RESTRICTED", DeniesDestruction: true}
	for _, test := range []struct {
		key      *model.AccessKey
		action   Action
		policy   *Policy
		expected Decision
	}{
		{rootOwner, DeleteBucketPolicy, denyAll, Allowed},
		{rootOwner, GetObject, denyAll, Denied},
		{bucketOwner, DeleteBucketPolicy, denyAll, Denied},
		{nil, PutBucketPolicy, allowAll, NotGranted},
		{nil, CreateBucket, allowAll, NotGranted},
		{restricted, DeleteObject, allowAll, AllowedPublicly},
		{restricted, DeleteObjectVersion, allowAll, Restricted},
		{restricted, PutLifecycleConfiguration, allowAll, Restricted},
	} {
		request := newRequest(test.key, test.action, "key")
		request.BucketPolicy = test.policy
		require.Equal(t, test.expected, Authorize(request), test.action)
	}
}

func TestConditions(t *testing.T) {
	tags := []model.Pair{{Name: "album", Value: "cats"}, {Name: "state", Value: ""}}
	client := Client{
		Address: netip.MustParseAddr("192.0.2.7"), Referer: "https://example.com/a",
		Time: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	upload := Access{Action: PutObject, Key: "key", NewTags: tags, Header: http.Header{
		"X-Amz-Acl": {"PUBLIC-READ"}, "X-Amz-Copy-Source": {"/photos/%70rivate/a?versionId=null"},
	}}
	download := Access{Action: GetObject, Key: "key", ExistingTags: tags}
	listing := Access{Action: ListBucket, Prefix: "READER/a", MaxKeys: "10"}
	for _, test := range []struct {
		block  string
		access Access
		holds  bool
	}{
		{`"IpAddress":{"aws:SourceIp":["2001:db8::/32","192.0.2.1/24"]}`, download, true},
		{`"IpAddress":{"aws:SourceIp":"::ffff:192.0.2.7"}`, download, true},
		{`"IpAddress":{"aws:SourceIp":"192.0.2.8"}`, download, false},
		{`"NotIpAddress":{"aws:SourceIp":["192.0.2.8","192.0.2.7"]}`, download, false},
		{`"Bool":{"aws:SecureTransport":false}`, download, true},
		{`"Bool":{"aws:SecureTransport":"True"}`, download, false},
		{`"StringLike":{"aws:referer":"https://example.com/*"}`, download, true},
		{`"StringEquals":{"aws:Referer":"https://example.com/*"}`, download, false},
		{`"StringEqualsIgnoreCase":{"aws:Referer":"HTTPS://example.com/a"}`, download, true},
		{`"StringLike":{"aws:UserAgent":"*"}`, download, false},
		{`"StringNotLike":{"aws:UserAgent":"*"}`, download, true},
		{`"StringLikeIfExists":{"aws:UserAgent":"curl"}`, download, true},
		{`"StringLikeIfExists":{"aws:Referer":"curl"}`, download, false},
		{`"DateLessThan":{"aws:CurrentTime":"2027-01-01T00:00:01Z"}`, download, true},
		{`"DateGreaterThan":{"aws:CurrentTime":"2027-01-01T00:00:00Z"}`, download, false},
		{`"StringEquals":{"s3:ExistingObjectTag/album":"cats","s3:ExistingObjectTag/state":""}`, download, true},
		{`"StringEquals":{"s3:ExistingObjectTag/state":"","s3:ExistingObjectTag/Album":"cats"}`, download, false},
		{`"Null":{"s3:ExistingObjectTag/state":"false"}`, download, true},
		{`"StringLike":{"s3:prefix":"*"}`, download, false},
		{`"StringLike":{"s3:prefix":"${aws:username}/*"},"StringEquals":{"s3:delimiter":""}`, listing, true},
		{`"StringLike":{"s3:prefix":"${jwt:sub}*"}`, listing, false},
		{`"StringLike":{"s3:prefix":"READER/${*}"}`, listing, false},
		{`"Null":{"s3:delimiter":true}`, listing, true},
		{`"NumericLessThanEquals":{"s3:max-keys":10}`, listing, true},
		{`"NumericLessThan":{"s3:max-keys":"10"}`, listing, false},
		{`"ArnEquals":{"aws:PrincipalArn":"arn:aws:iam::000000000000:user/READER"}`, listing, true},
		{`"StringEquals":{"s3:x-amz-acl":"public-read","s3:RequestObjectTag/album":"cats"}`, upload, true},
		{`"StringEquals":{"s3:x-amz-copy-source":"photos/private/a"}`, upload, true},
		{`"Null":{"s3:x-amz-server-side-encryption":"true"}`, upload, true},
		{`"ForAllValues:StringEquals":{"s3:RequestObjectTagKeys":["album","state","owner"]}`, upload, true},
		{`"ForAllValues:StringEquals":{"s3:RequestObjectTagKeys":"album"}`, upload, false},
		{`"ForAllValues:StringEquals":{"s3:RequestObjectTagKeys":"album"}`, download, true},
		{`"ForAnyValue:StringEquals":{"s3:RequestObjectTagKeys":"state"}`, upload, true},
		{`"ForAnyValue:StringNotEquals":{"s3:RequestObjectTagKeys":"state"}`, upload, true},
		{`"ForAnyValue:StringNotEquals":{"s3:RequestObjectTagKeys":"state"}`, download, false},
	} {
		request := &Request{Caller: Caller{AccessKey: reader}, Bucket: "photos", Access: test.access, Client: client}
		// A bucket policy refuses a Deny whose condition can never hold.
		request.Caller.SessionPolicy = requireIdentityPolicy(t,
			buildStatement("Deny", test.access.Action.String(), `"Condition":{`+test.block+`}`))
		require.Equal(t, test.holds, Authorize(request) == Denied, test.block)
	}
}

func TestSubjectIsNeverAPattern(t *testing.T) {
	role := requireIdentityPolicy(t,
		`{"Effect":"Allow","Action":"s3:PutObject","Resource":"arn:aws:s3:::photos/users/${jwt:sub}/*"}`)
	for _, subject := range []string{"alice", "*", "?ob", "${jwt:sub}"} {
		for key, expected := range map[string]Decision{"users/" + subject + "/a": Allowed, "users/bob/a": NotGranted} {
			request := newRequest(phones, PutObject, key)
			request.Caller.RolePolicy, request.Caller.Subject = role, subject
			require.Equal(t, expected, Authorize(request), "%s writes %s", subject, key)
		}
	}
}

func drawStatements(t *rapid.T, principals ...string) (statements []string) {
	for range rapid.IntRange(1, 3).Draw(t, "count") {
		members := []string{
			`"Effect":` + rapid.SampledFrom([]string{`"Allow"`, `"Allow"`, `"Deny"`}).Draw(t, "effect"),
			rapid.SampledFrom([]string{`"Action":"*"`, `"Action":"s3:Put*"`, `"NotAction":"s3:Get*"`}).Draw(t, "action"),
			rapid.SampledFrom([]string{`"Resource"`, `"NotResource"`}).Draw(t, "member") + `:"arn:aws:s3:::photos` +
				rapid.SampledFrom([]string{"", "*", "/a", "/${aws:userid}"}).Draw(t, "resource") + `"`,
			`"Condition":` + rapid.SampledFrom([]string{
				`{}`, `{"StringEquals":{"s3:RequestObjectTag/a":"b"}}`, `{"StringNotEquals":{"s3:x-amz-acl":"private"}}`,
			}).Draw(t, "condition"),
		}
		if len(principals) > 0 {
			members = append(members, rapid.SampledFrom(principals).Draw(t, "principal"))
		}
		statements = append(statements, "{"+strings.Join(members, ",")+"}")
	}
	return statements
}

func drawRequest(t *rapid.T) *Request {
	request := newRequest(rapid.SampledFrom([]*model.AccessKey{reader, stranger, rootOwner}).Draw(t, "caller"),
		Action(rapid.IntRange(1, int(actionCount)-1).Draw(t, "action")),
		rapid.SampledFrom([]string{"a", "b", "READER"}).Draw(t, "key"))
	request.BucketPolicy = requireBucketPolicy(t,
		drawStatements(t, everyone, `"Principal":{"AWS":"arn:aws:iam::000000000000:user/READER"}`)...)
	request.NewTags = rapid.SampledFrom([][]model.Pair{nil, {{Name: "a", Value: "b"}}}).Draw(t, "tags")
	request.Header = rapid.SampledFrom([]http.Header{nil, {"X-Amz-Acl": {"private"}}}).Draw(t, "header")
	return request
}

func TestSessionNeverExceedsItsParent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := drawRequest(t)
		byParent := Authorize(request)
		request.Caller.SessionPolicy = requireIdentityPolicy(t, drawStatements(t)...)
		if bySession := Authorize(request); bySession.IsAllowed() {
			require.Equal(t, byParent, bySession)
		}
	})
}

func TestUnknownFactsRefuseNothingThatIsAllowed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := drawRequest(t)
		isAllowed := Authorize(request).IsAllowed()
		request.Unknown, request.Key, request.NewTags, request.Header = ObjectKey|NewTags|NewHeaders, "", nil, nil
		require.True(t, !isAllowed || Authorize(request).IsAllowed())
	})
}

func BenchmarkAuthorize(b *testing.B) {
	withPolicy := newRequest(reader, GetObject, "users/0123456789/albums/2027/IMG_0001.jpg")
	withPolicy.Client = Client{Address: netip.MustParseAddr("192.0.2.7"), IsSecure: true}
	withoutPolicy := *withPolicy
	withPolicy.BucketPolicy = requireBucketPolicy(b,
		buildStatement("Deny", "*", everyone, `"Condition":{"Bool":{"aws:SecureTransport":"false"}}`),
		buildStatement("Allow", "s3:GetObject", everyone, `"Condition":{"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}}`))
	for name, request := range map[string]*Request{"without policy": &withoutPolicy, "with policy": withPolicy} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if Authorize(request) != Allowed {
					b.Fatal("the request was refused")
				}
			}
		})
	}
}

func BenchmarkParseSessionPolicy(b *testing.B) {
	for b.Loop() {
		requireIdentityPolicy(b,
			`{"Effect":"Allow","Action":["s3:PutObject","s3:GetObject"],"Resource":"arn:aws:s3:::photos/users/4711/*"}`)
	}
}
