package s3api

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	"github.com/aws/smithy-go"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/webidentity/issuertest"
	"photostore/test/harness"
)

func (c client) newSTS() *sts.Client {
	return sts.New(sts.Options{
		BaseEndpoint: &c.endpoint, Region: "us-east-1", HTTPClient: c.httpClient,
		Credentials: credentials.StaticCredentialsProvider{Value: c.credentials},
	})
}

// withSession returns a client of the other gateway.
func (c client) withSession(issued *types.Credentials) client {
	return c.withOtherGateway().withCredentials(aws.Credentials{
		AccessKeyID: *issued.AccessKeyId, SecretAccessKey: *issued.SecretAccessKey, SessionToken: *issued.SessionToken,
	})
}

func (c client) tryAssumeRole(input sts.AssumeRoleInput) (*sts.AssumeRoleOutput, error) {
	input.RoleArn, input.RoleSessionName = new("arn:aws:iam::123456789012:role/any"), new("phone")
	return c.newSTS().AssumeRole(c.t.Context(), &input)
}

func (c client) assumeRole(statements ...string) client {
	var input sts.AssumeRoleInput
	if len(statements) > 0 {
		input.Policy = new(buildPolicy(statements...))
	}
	output, err := c.tryAssumeRole(input)
	require.NoError(c.t, err)
	return c.withSession(output.Credentials)
}

func requireAPIErrorCode(t testing.TB, expected string, err error) {
	t.Helper()
	var failure smithy.APIError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.ErrorCode(), failure.ErrorMessage())
}

func (c client) TestSessionWorksWithEveryKindOfSignature(t *testing.T) {
	phone := c.assumeRole(c.buildStatement("Allow", "PutObject GetObject", "/uploads/*"))
	phone.putKeys("uploads/header")
	phone.sendToURL("PUT", phone.presignURL("PUT", "uploads/url"), "hello").expectStatus(200)
	phone.sendToURL("GET", phone.presignURL("GET", "uploads/url"), "").expectBody("hello")
	phone.postForm(phone.presignForm(formLifetime), nil, "hello").expectStatus(204)
	body := generateBody(200 << 10)
	_, err := phone.newSDK().PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &c.bucket, Key: new("uploads/stream"), Body: strings.NewReader(body)})
	require.NoError(t, err)
	id := phone.createUpload("uploads/parts")
	phone.completeUpload("uploads/parts", id, phone.uploadPart("uploads/parts", id, 1, "hello")).expectStatus(200)

	phone.send("PUT", "other", "hello").expectDenial()
	phone.sendToURL("PUT", phone.presignURL("PUT", "other"), "hello").expectDenial()
	phone.postForm(phone.presignFormForKey("other", formLifetime), nil, "hello").expectDenial()
	phone.send("DELETE", "uploads/url", "").expectDenial()
	phone.send("GET", "", "").expectDenial()
	c.send("GET", "", "").expectTexts("Contents/Key",
		"uploads/cat.jpg", "uploads/header", "uploads/parts", "uploads/stream", "uploads/url")

	identity, err := phone.newSTS().GetCallerIdentity(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "arn:aws:sts::000000000000:assumed-role/any/phone", *identity.Arn)
	identity, err = c.newSTS().GetCallerIdentity(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "arn:aws:iam::000000000000:user/"+c.credentials.AccessKeyID, *identity.Arn)
}

func (c client) TestSessionCannotWidenItsRightsOrLife(t *testing.T) {
	c.putKeys("a", "b")
	parent := c.withNewKey("--read", c.bucket)
	wide, narrow := parent.assumeRole(c.buildStatement("Allow", "*", "*")),
		parent.assumeRole(c.buildStatement("Allow", "GetObject", "/a"))
	wide.send("GET", "b", "").expectBody("b")
	wide.send("PUT", "b", "hello").expectDenial()
	_, err := narrow.tryAssumeRole(sts.AssumeRoleInput{})
	requireAPIErrorCode(t, "AccessDenied", err)

	altered := narrow
	altered.credentials.SessionToken = wide.credentials.SessionToken
	altered.send("GET", "b", "").expectError(400, "InvalidToken")
	altered.credentials.AccessKeyID = wide.credentials.AccessKeyID
	altered.send("GET", "b", "").expectError(403, "SignatureDoesNotMatch")
	altered.credentials = narrow.credentials
	altered.credentials.SessionToken = ""
	altered.send("GET", "a", "").expectError(403, "InvalidAccessKeyId")

	c.putPolicy(c.buildStatement("Deny", "GetObject", "/b", parent.formatPrincipal()))
	wide.send("GET", "b", "").expectDenial()
	address := narrow.presignURL("GET", "a")
	c.runPhotostore("key", "revoke", parent.credentials.AccessKeyID)
	c.sendToURL("GET", address, "").expectError(403, "InvalidAccessKeyId")
	_, err = wide.newSTS().GetCallerIdentity(t.Context(), nil)
	requireAPIErrorCode(t, "InvalidClientTokenId", err)
}

func (c client) TestCreateBucketNeedsTheActionsOfItsSettings(_ *testing.T) {
	const tags = `<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>b</Value></Tag></Tags></CreateBucketConfiguration>`
	for action, request := range map[string]struct{ body, header string }{
		"PutBucketAcl":                     {"", "X-Amz-Acl: public-read"},
		"PutBucketOwnershipControls":       {"", "X-Amz-Object-Ownership: ObjectWriter"},
		"PutBucketObjectLockConfiguration": {"", "X-Amz-Bucket-Object-Lock-Enabled: true"},
		"PutBucketVersioning":              {"", "X-Amz-Bucket-Object-Lock-Enabled: true"},
		"PutBucketTagging":                 {tags, "X-Amz-Acl: private"},
	} {
		c.bucket = "bucket-" + strings.ToLower(rand.Text())
		session := c.assumeRole(c.buildStatement("Allow", "*", ""), c.buildStatement("Deny", action, ""))
		session.send("PUT", "", request.body, request.header).expectDenial()
		c.send("HEAD", "", "").expectStatus(404)
	}
	c.assumeRole(c.buildStatement("Allow", "CreateBucket", "")).
		send("PUT", "", "", "X-Amz-Acl: private").expectStatus(200)
}

func (c client) TestSTSRefusesWhatItWouldNotEnforce(t *testing.T) {
	for _, test := range []struct {
		expectedCode string
		input        sts.AssumeRoleInput
	}{
		{"ValidationError", sts.AssumeRoleInput{DurationSeconds: new(int32(43201))}},
		{"MalformedPolicyDocument", sts.AssumeRoleInput{Policy: new("")}},
		{"MalformedPolicyDocument", sts.AssumeRoleInput{Policy: new(buildPolicy())}},
		{"PackedPolicyTooLarge", sts.AssumeRoleInput{
			Policy: new(buildPolicy(c.buildStatement("Allow", "*", "/"+strings.Repeat("a", 2048)))),
		}},
		{"PackedPolicyTooLarge", sts.AssumeRoleInput{
			Policy: new(buildPolicy(c.buildStatement("Allow", "*", "/*"+strings.Repeat("?", 33)))),
		}},
		{"NotImplemented", sts.AssumeRoleInput{PolicyArns: []types.PolicyDescriptorType{{Arn: new("arn:aws:iam::a")}}}},
	} {
		_, err := c.tryAssumeRole(test.input)
		requireAPIErrorCode(t, test.expectedCode, err)
	}
	_, err := c.newSTS().GetSessionToken(t.Context(), nil)
	requireAPIErrorCode(t, "NotImplemented", err)

	// Neither a signature for S3 nor one without the body yields credentials.
	const call = "Action=AssumeRole&Version=2011-06-15"
	c.sendToURL("POST", c.endpoint+"/", call).expectStatus(403).expectTexts("Error/Code", "MissingAuthenticationToken")
	request := newUnsignedRequest(t, "POST", c.endpoint+"/", call)
	c.signRequest(request, call)
	c.sendRequest(request).expectStatus(400).expectTexts("Error/Code", "AuthorizationHeaderMalformed")
	request = newUnsignedRequest(t, "POST", c.endpoint+"/", call, "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD")
	require.NoError(t,
		newSigner().SignHTTP(t.Context(), c.credentials, request, "UNSIGNED-PAYLOAD", "sts", "us-east-1", time.Now()))
	c.sendRequest(request).expectStatus(403).expectTexts("Error/Code", "AccessDenied")
}

// defineRole runs `photostore role` for the role that is named after the bucket, and returns its ARN.
func (c client) defineRole(command string, issuer *issuertest.Issuer, statements ...string) string {
	path := filepath.Join(c.t.TempDir(), "policy.json")
	require.NoError(c.t, os.WriteFile(path, []byte(buildPolicy(statements...)), 0o600))
	c.runPhotostore("role", command, c.bucket,
		"--issuer", issuer.URL, "--audience", issuertest.Audience, "--policy", path)
	return "arn:aws:iam::000000000000:role/" + c.bucket
}

func (c client) TestWebIdentityWritesOnlyItsOwnPrefix(t *testing.T) {
	issuer := issuertest.Start(t)
	arn := c.defineRole("create", issuer,
		c.buildStatement("Allow", "PutObject GetObject", "/users/${jwt:sub}/*"),
		c.buildStatement("Allow", "ListBucket", "", buildCondition("StringLike", "s3:prefix", "users/${jwt:sub}/*")))
	assumeRole := func(input sts.AssumeRoleWithWebIdentityInput) (*sts.AssumeRoleWithWebIdentityOutput, error) {
		input.RoleArn, input.RoleSessionName = &arn, new("bob")
		return c.withoutCredentials().newSTS().AssumeRoleWithWebIdentity(t.Context(), &input)
	}
	token := issuer.SignToken("alice", nil)
	output, err := assumeRole(sts.AssumeRoleWithWebIdentityInput{
		WebIdentityToken: &token, Policy: new(buildPolicy(c.buildStatement("Allow", "*", "*"))),
	})
	require.NoError(t, err)
	require.Equal(t, "alice", *output.SubjectFromWebIdentityToken)
	alice := c.withSession(output.Credentials)
	alice.putKeys("users/alice/a")
	alice.send("GET", "?prefix=users/alice/", "").expectTexts("Contents/Key", "users/alice/a")
	alice.send("GET", "users/alice/missing", "").expectError(404, "NoSuchKey")
	alice.send("PUT", "users/bob/a", "hello").expectDenial()
	alice.send("GET", "users/bob/missing", "").expectDenial()
	alice.send("GET", "?prefix=users/", "").expectDenial()

	_, err = assumeRole(sts.AssumeRoleWithWebIdentityInput{WebIdentityToken: &token, DurationSeconds: new(int32(3601))})
	requireAPIErrorCode(t, "ValidationError", err)
	_, err = assumeRole(sts.AssumeRoleWithWebIdentityInput{
		WebIdentityToken: new(issuer.SignToken("alice", map[string]any{"aud": "another-app"})),
	})
	requireAPIErrorCode(t, "InvalidIdentityToken", err)

	finish := alice.beginRequest("PUT", "users/alice/late", "hello")
	c.defineRole("update", issuer, c.buildStatement("Allow", "GetObject", "/users/${jwt:sub}/*"))
	finish().expectDenial()
	alice.send("GET", "users/alice/a", "").expectBody("users/alice/a")
	require.Contains(t, c.runPhotostore("role", "list"), arn)
	c.runPhotostore("role", "revoke", c.bucket)
	alice.send("GET", "users/alice/a", "").expectError(403, "InvalidAccessKeyId")
	_, err = assumeRole(sts.AssumeRoleWithWebIdentityInput{WebIdentityToken: &token})
	requireAPIErrorCode(t, "AccessDenied", err)
}

func (c client) TestMinIOSDKAssumesRole(t *testing.T) {
	provider := &miniocredentials.STSAssumeRole{
		Client: c.httpClient, STSEndpoint: c.endpoint, Options: miniocredentials.STSAssumeRoleOptions{
			AccessKey: c.credentials.AccessKeyID, SecretKey: c.credentials.SecretAccessKey,
			Policy: buildPolicy(c.buildStatement("Allow", "PutObject", "/a")),
		},
	}
	value, err := provider.RetrieveWithCredContext(&miniocredentials.CredContext{Client: c.httpClient})
	require.NoError(t, err)
	phone := c.withSession(&types.Credentials{
		AccessKeyId: &value.AccessKeyID, SecretAccessKey: &value.SecretAccessKey, SessionToken: &value.SessionToken,
	})
	phone.putKeys("a")
	phone.send("PUT", "b", "hello").expectDenial()
}

func (c client) TestAWSCLIAssumesRoleWithWebIdentity(t *testing.T) {
	w, issuer := c.newWorkspace(), issuertest.Start(t)
	arn := c.defineRole("create", issuer, c.buildStatement("Allow", "PutObject", "/${jwt:sub}/*"))
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "token"), []byte(issuer.SignToken("alice", nil)), 0o600))
	w.credentials, w.variables = aws.Credentials{}, []string{"AWS_ROLE_ARN=" + arn, "AWS_WEB_IDENTITY_TOKEN_FILE=token"}
	w.runProgram("aws", "s3", "cp", "--recursive", "photos", "s3://"+c.bucket+"/alice/")
	c.send("GET", "alice/"+escapeKey(smallPhoto), "").expectBody(w.photos[smallPhoto])
}

// The debt of one download outlasts the test, so the result does not depend on the machine's speed.
func (c client) TestLimitOfAKeyHoldsForItsSessionsOnEveryGateway(t *testing.T) {
	c.send("PUT", "key", generateBody(4<<20)).expectStatus(200)
	limited := c.withNewKey("--read", c.bucket)
	session, id := limited.assumeRole(), limited.credentials.AccessKeyID
	require.Contains(t, c.runPhotostore("key", "limit", id, "--bandwidth", "4KiB", "--requests", "1000"),
		"1000 requests/s, 4.0 KiB/s")
	// The other gateway learns of the debt from the leader. Each probe costs less than the pause after it refills.
	// The download is repeated because a new leader forgives the debt.
	const probeInterval = 500 * time.Millisecond
	for deadline := time.Now().Add(harness.Timeout); ; time.Sleep(probeInterval) {
		download, probe := limited.send("GET", "key", ""), session.send("HEAD", "key", "")
		if download.status == 503 && probe.status == 503 {
			download.expectError(503, "SlowDown").expectTexts("Message",
				"the access key has reached its limit of 4096 bytes a second")
			break
		}
		require.True(t, time.Now().Before(deadline), "the statuses are %d and %d", download.status, probe.status)
	}
	c.send("GET", "key", "").expectStatus(200)
	c.runPhotostore("key", "limit", id, "--bandwidth", "0")
	session.send("GET", "key", "").expectStatus(200)
}
