package s3api

import (
	"fmt"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mutationCount is the number of changed copies of each signed request.
const mutationCount = 400

// addedFields each change the effect of some request. They omit what S3 leaves to the sender unless
// it is signed: Range, conditions, checksums, and content headers other than Content-Type.
var addedFields = []field{
	{"acl", ""}, {"attributes", ""}, {"cors", ""}, {"delete", ""}, {"encryption", ""}, {"lifecycle", ""},
	{"ownershipControls", ""}, {"policy", ""}, {"policyStatus", "true"}, {"publicAccessBlock", ""}, {"tagging", ""},
	{"uploads", ""}, {"versioning", ""}, {"versions", ""}, {"versionId", "null"}, {"partNumber", "1"},
	{"response-content-type", "text/html"}, {"response-Content-Language", "fi"},
	{"x-amz-acl", "public-read"}, {"X-Amz-Meta-Added", "1"}, {"x-amz-tagging", "state=deleted"},
	{"x-amz-metadata-directive", "REPLACE"},
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// mutateFields applies one change to fields. It may move a field to others.
func mutateFields(random *rand.Rand, fields, others []field) (mutatedFields, mutatedOthers []field) {
	fields = slices.Clone(fields)
	if len(fields) == 0 || random.IntN(4) == 0 {
		return slices.Insert(fields, random.IntN(len(fields)+1), pickElement(random, addedFields...)), others
	}
	index := random.IntN(len(fields))
	chosen, next := fields[index], fields[(index+1)%len(fields)]
	if chosen.name == "Content-Length" {
		return fields, others // mutateBody keeps the framing consistent.
	}
	different := field{chosen.name, pickElement(random, "", "text/html", "public-read", chosen.value+"2")}
	head, tail, _ := strings.Cut(chosen.value, ",")
	replacement := pickElement(random,
		nil, []field{different}, []field{chosen, different}, []field{different, chosen}, []field{chosen, chosen},
		[]field{{strings.ToUpper(chosen.name), chosen.value}},
		[]field{{chosen.name, head}, {chosen.name, tail}},
		[]field{{chosen.name + "=" + chosen.value, ""}})
	switch random.IntN(6) {
	case 0:
		others = slices.Concat(others, []field{chosen})
	case 1:
		if next.name != "Content-Length" {
			chosen.value += pickElement(random, "&", ",") + next.name + "=" + next.value
			return slices.Replace(fields, index, min(index+2, len(fields)), chosen), others
		}
	}
	return slices.Replace(fields, index, index+1, replacement...), others
}

// mutateBody sends another body, in one of the three framings.
func mutateBody(random *rand.Rand, request rawRequest) rawRequest {
	request.header = slices.Clone(request.header)
	switch random.IntN(3) {
	case 0:
		request.body, request.isChunked = request.body+" ", true
	case 1:
		request.body += " "
		index := slices.IndexFunc(request.header, func(header field) bool { return header.name == "Content-Length" })
		request.header[index].value = strconv.Itoa(len(request.body))
	default:
		request.body = encodeChunk(request.body[len(encodeChunk(request.body))-len(request.body):])
		request.header = append(request.header, field{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"})
	}
	return request
}

// mutateRequest applies one or two changes. mayChangeBody means that the signature covers the body's
// length or digest.
func mutateRequest(random *rand.Rand, request rawRequest, mayChangeBody bool) rawRequest {
	for range 1 + random.IntN(2) {
		switch kind := random.IntN(16); {
		case kind == 0:
			request.method = pickElement(random, "GET", "PUT", "POST", "DELETE")
		case kind == 1:
			request.path = pickElement(random, request.path+"/", strings.TrimSuffix(request.path, "key"),
				strings.Replace(request.path, "/key", "/source", 1))
		case kind == 2 && mayChangeBody:
			request = mutateBody(random, request)
		case kind%2 == 0:
			request.query, request.header = mutateFields(random, request.query, request.header)
		default:
			request.header, request.query = mutateFields(random, request.header, request.query)
		}
	}
	return request
}

// describeReply omits the headers and timestamps that differ between two equal requests.
func describeReply(result reply) string {
	header := result.header.Clone()
	for _, name := range []string{"Date", "Last-Modified", "X-Amz-Request-Id", "Connection"} {
		header.Del(name)
	}
	body, _, _ := strings.Cut(result.body, "<LastModified>")
	return fmt.Sprintln(result.status, header, body)
}

// observeEffect describes an accepted request's reply and the state after it, and resets that state.
func (c client) observeEffect(result reply) string {
	effect := describeReply(result) + fmt.Sprintln(c.send("GET", "", "").findTexts("Contents/ETag"))
	for _, target := range []string{"key", "key?acl", "key?tagging", "?acl", "?publicAccessBlock", "?tagging"} {
		if state := c.send("GET", target, ""); state.status == 200 {
			effect += describeReply(state)
		}
	}
	c.putKeys("key")
	return effect
}

// requireSameEffects requires that each mutation is refused, or has the effect of the original.
// A change by a refused request shows in the next observation. Each request is signed anew, because the attempt rule
// refuses a signature that is seconds older than the client's last change.
func requireSameEffects[T any](c client, signOriginal func() T, mutate func(*rand.Rand, T) T, send func(T) reply) {
	c.putKeys("key", "source", "source,2")
	result := send(signOriginal())
	require.Equal(c.t, 2, result.status/100, "the original was refused: %s", result.body)
	expected := c.observeEffect(result)
	for seed := range uint64(mutationCount) {
		mutated := mutate(rand.New(rand.NewPCG(seed, 0)), signOriginal())
		if result := send(mutated); result.status < 400 {
			require.Equal(c.t, expected, c.observeEffect(result), "seed %d: %+v", seed, mutated)
		}
	}
	require.Equal(c.t, expected, c.observeEffect(send(signOriginal())))
}

func (c client) listSignedRequests() map[string]rawRequest {
	const body = "the forty bytes of a very small picture."
	const tags = "<Tagging><TagSet><Tag><Key>album</Key><Value>lake</Value></Tag></TagSet></Tagging>"
	return map[string]rawRequest{
		"GetObject": c.newRawRequest("GET", "key", "", []field{
			{"response-content-disposition", "attachment"}, {"response-content-type", "image/png"},
			{"versionId", "null"},
		}),
		"PutObject": c.newRawRequest("PUT", "key", body, nil, field{"Content-Type", "image/png"},
			field{"X-Amz-Acl", "private"}, field{"X-Amz-Meta-Empty", ""}, field{"X-Amz-Meta-Name", "a,b"},
			field{"X-Amz-Tagging", "place=lake,north"}),
		"PutObjectTagging": c.newRawRequest("PUT", "key", tags, []field{{"tagging", ""}},
			field{"Content-MD5", computeContentMD5(tags)}),
		"CopyObject":   c.newRawRequest("PUT", "key", "", nil, field{"X-Amz-Copy-Source", c.bucket + "/source,2"}),
		"DeleteObject": c.newRawRequest("DELETE", "key", "", nil),
		"GetBucketAcl": c.newRawRequest("GET", "", "", []field{{"acl", "true"}}),
	}
}

func removeHeaders(request rawRequest, prefix string) rawRequest {
	request.header = slices.DeleteFunc(slices.Clone(request.header),
		func(header field) bool { return strings.HasPrefix(header.name, prefix) })
	return request
}

// No change to a signed request changes its effect and keeps its signature.
func TestSignatureDeterminesEffect(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, 0)
	for operation := range (client{}).listSignedRequests() {
		for _, kind := range []string{"Version2Header", "Version2URL", "Version4Header", "Version4URL"} {
			t.Run(operation+"/"+kind, func(t *testing.T) {
				c := e.newClient(t, "http")
				request, sign := c.listSignedRequests()[operation], c.signVersion2
				mayChangeBody := findValue(request.header, "Content-MD5") != ""
				if strings.HasPrefix(kind, "Version4") {
					sign, mayChangeBody = c.signVersion4, request.body != ""
				}
				requests := []rawRequest{request}
				if operation == "PutObject" && kind == "Version2URL" {
					// Such a URL may have metadata or tags, but not both.
					c.sendRawRequest(sign(request, true)).expectError(400, "InvalidArgument")
					requests = []rawRequest{
						removeHeaders(request, "X-Amz-Meta-"), removeHeaders(request, "X-Amz-Tagging"),
					}
				}
				for _, request := range requests {
					requireSameEffects(c, func() rawRequest { return sign(request, strings.HasSuffix(kind, "URL")) },
						func(random *rand.Rand, signed rawRequest) rawRequest {
							return mutateRequest(random, signed, mayChangeBody)
						}, c.sendRawRequest)
				}
			})
		}
	}
	for _, version := range []int{2, 4} {
		t.Run(fmt.Sprint("PostObject/Version", version), func(t *testing.T) {
			c := e.newClient(t, "http")
			requireSameEffects(c, func() rawForm { return c.signRawForm(version) }, mutateForm, c.postRawForm)
		})
	}
}

// rawForm is a browser upload with fields on both sides of its file.
type rawForm struct {
	leadingFields, trailingFields []field
	content                       string
}

// signRawForm returns a form whose policy allows one value for each field, and one size.
func (c client) signRawForm(version int) rawForm {
	fields := []field{{"key", "key"}, {"acl", "private"}, {"Content-Type", "image/png"}, {"x-amz-meta-album", "a,b"}}
	conditions := []any{[]any{"content-length-range", 5, 5}}
	for _, entry := range fields {
		conditions = append(conditions, map[string]string{entry.name: entry.value})
	}
	signed := c.presignFormForKey("key", time.Hour, conditions...)
	if version == 2 {
		signed = c.signVersion2Policy(conditions)
	}
	for name, value := range signed {
		if name != "key" {
			fields = append(fields, field{name, value})
		}
	}
	slices.SortFunc(fields, compareFieldNames)
	return rawForm{leadingFields: fields, content: "hello"}
}

func mutateForm(random *rand.Rand, form rawForm) rawForm {
	for range 1 + random.IntN(2) {
		if random.IntN(16) == 0 {
			form.content += "!"
		} else {
			form.leadingFields, form.trailingFields = mutateFields(random, form.leadingFields, form.trailingFields)
		}
	}
	return form
}

func (c client) postRawForm(form rawForm) reply {
	var body strings.Builder
	writer := multipart.NewWriter(&body)
	for _, entry := range form.leadingFields {
		require.NoError(c.t, writer.WriteField(entry.name, entry.value))
	}
	file, err := writer.CreateFormFile("file", "cat.jpg")
	require.NoError(c.t, err)
	_, err = io.WriteString(file, form.content)
	require.NoError(c.t, err)
	for _, entry := range form.trailingFields {
		require.NoError(c.t, writer.WriteField(entry.name, entry.value))
	}
	require.NoError(c.t, writer.Close())
	return c.withoutCredentials().send("POST", "", body.String(), "Content-Type: "+writer.FormDataContentType())
}
