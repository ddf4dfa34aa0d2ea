package postform

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const (
	testContentType = "multipart/form-data; boundary=B"
	testPolicy      = `{"expiration":"2030-01-01T00:00:00Z","conditions":[{"bucket":"photos"},["starts-with","$key","up/"],["starts-with","$Content-Type","image/"],["content-length-range",1,"10"]]}`
)

func buildField(name, value string) string {
	return "--B\r\nContent-Disposition: form-data; name=\"" + name + "\"\r\n\r\n" + value + "\r\n"
}

func buildForm(policy, fields, file string) string {
	return buildField("policy", base64.StdEncoding.EncodeToString([]byte(policy))) + fields +
		"--B\r\nContent-Disposition: form-data; name=\"file\"; filename=\"C:\\\\pictures\\\\cat.jpg\"\r\n\r\n" +
		file + "\r\n--B--\r\n"
}

// submitForm performs the steps of an upload and returns its key and bytes.
func submitForm(body string) (key string, content []byte, err error) {
	form, err := Parse(testContentType, strings.NewReader(body))
	if err != nil {
		return "", nil, err
	}
	key, err = form.GetKey()
	if err != nil {
		return "", nil, err
	}
	if err := form.CheckPolicy("photos", time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC)); err != nil {
		return "", nil, err
	}
	content, err = io.ReadAll(form)
	return key, content, err
}

func TestFormIsCheckedAgainstPolicy(t *testing.T) {
	fields := buildField("Key", "up/${filename}") + buildField("content-type", "image/jpeg")
	valid := buildForm(testPolicy, fields, "hello")
	key, content, err := submitForm(valid)
	require.NoError(t, err)
	require.Equal(t, "up/cat.jpg", key)
	require.Equal(t, "hello", string(content))

	for body, expectedCode := range map[string]model.Code{
		strings.Replace(valid, "image/jpeg",
			"image/jpeg, text/html", 1): apierror.AccessDenied,
		strings.Replace(valid, "up/$",
			"other/$", 1): apierror.AccessDenied,
		buildForm(testPolicy, fields+buildField("acl", "public-read"),
			"hello"): apierror.AccessDenied,
		buildForm(strings.Replace(testPolicy, "2030", "2028", 1),
			fields, "hello"): apierror.AccessDenied,
		buildForm(strings.Replace(testPolicy, "photos", "other", 1),
			fields, "hello"): apierror.AccessDenied,
		buildForm(strings.Replace(testPolicy, "starts-with", "matches", 1),
			fields, "hello"): apierror.InvalidPolicyDocument,
		buildForm(testPolicy, fields+buildField("key", "up/second"),
			"hello"): apierror.MalformedPOSTRequest,
		buildForm(testPolicy, buildField("x-ignore-a", strings.Repeat("a", MaxFieldsSize)),
			""): apierror.MaxPostPreDataLengthExceeded,
		buildForm(testPolicy, fields,
			"hello world"): model.CodeEntityTooLarge,
		buildForm(testPolicy, fields,
			""): apierror.EntityTooSmall,
		strings.TrimSuffix(valid, "\r\n"): "",
		strings.TrimSuffix(valid, "--B--\r\n") + buildField("submit", "Upload") + "--B--\r\nepilogue": "",
		strings.TrimSuffix(valid,
			"--\r\n"): apierror.MalformedPOSTRequest,
		strings.TrimSuffix(valid, "--\r\n") +
			"\r\n": apierror.MalformedPOSTRequest,
		strings.TrimSuffix(valid, "--B--\r\n") +
			buildField("submit", "Upload"): apierror.MalformedPOSTRequest,
		buildForm(testPolicy, fields,
			"a\r\n--B b"): apierror.MalformedPOSTRequest,
		valid + strings.Repeat("a",
			2*MaxFieldsSize): apierror.MalformedPOSTRequest,
		strings.TrimSuffix(valid,
			"o\r\n--B--\r\n"): model.CodeIncompleteBody,
	} {
		_, _, err := submitForm(body)
		require.Equal(t, expectedCode, model.CodeOf(err), "%.600s", body)
	}
}

func FuzzAcceptedFormObeysPolicy(f *testing.F) {
	f.Add(buildField("key", "up/${filename}")+buildField("Content-Type", "image/png"), "hello")
	f.Fuzz(func(t *testing.T, fields, file string) {
		key, content, err := submitForm(buildForm(testPolicy, fields, file))
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
		if err == nil {
			require.True(t, strings.HasPrefix(key, "up/") && len(content) >= 1 && len(content) <= 10,
				"key %q, %d bytes", key, len(content))
		}
	})
}

func FuzzPolicyErrorsAreClassified(f *testing.F) {
	f.Add(testPolicy)
	f.Fuzz(func(t *testing.T, policy string) {
		_, _, err := submitForm(buildForm(policy, buildField("key", "up/a"), "hello"))
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
	})
}

func TestPolicySyntaxBeyondJSON(t *testing.T) {
	require.JSONEq(t,
		`{"a":["$1,]\u000b","\\$\",}"]}`, string(convertToStrictJSON([]byte(`{"a":["\$1,]\v","\\$\",}", ] ,
}`))))
}

func FuzzStrictJSONIsUnchanged(f *testing.F) {
	f.Add([]byte(testPolicy))
	f.Fuzz(func(t *testing.T, data []byte) {
		if converted := convertToStrictJSON(data); json.Valid(data) {
			require.Equal(t, data, converted)
		}
	})
}

func TestFileNameMayEndInABackslash(t *testing.T) {
	form := buildForm(testPolicy, buildField("key", "up/1${filename}")+buildField("content-type", "image/png"), "hello")
	for fileName, expectedKey := range map[string]string{`cat\`: "up/1", `cat\\`: "up/1", `cat\"`: `up/1cat"`} {
		key, content, err := submitForm(strings.Replace(form, "cat.jpg", fileName, 1))
		require.NoError(t, err, fileName)
		require.Equal(t, expectedKey, key)
		require.Equal(t, "hello", string(content))
	}
}
