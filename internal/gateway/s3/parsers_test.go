package s3

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
	"photostore/internal/gateway/sigv4"
)

func FuzzRangeStaysWithinObject(f *testing.F) {
	for _, text := range []string{
		"bytes=1-2", "bytes=-2", "bytes=0-", "bytes=-0", "bytes=3-1", "bytes=0-1,3-4", "bytes=0-99999999999999999999",
	} {
		f.Add(text, uint32(5))
		f.Add(text, uint32(0))
	}
	f.Fuzz(func(t *testing.T, text string, objectSize uint32) {
		size := int64(objectSize)
		for _, parse := range []func(string, int64) (byteRange, error){parseRange, parseCopyRange} {
			selected, err := parse(text, size)
			require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
			require.True(t, selected.offset >= 0 && selected.length >= 0 && selected.offset+selected.length <= size,
				"%+v", selected)
			require.False(t, selected.isPartial && selected.length == 0)
		}
	})
}

func FuzzRequestDocuments(f *testing.F) {
	f.Add(
		[]byte(
			`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"00000000000000000000000000000000"</ETag><ChecksumCRC32/></Part></CompleteMultipartUpload>`))
	f.Add([]byte(`<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId></Object></Delete>`))
	f.Add([]byte(`<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>`))
	f.Add(
		[]byte(
			`<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>photostore</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>`))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := parseACLDocument(data)
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))

		if tags, err := parseTagDocument(data, maxObjectTagCount); err == nil {
			reparsed, err := parseTagDocument(buildTagDocument(tags).Finish(), maxObjectTagCount)
			require.NoError(t, err)
			require.Equal(t, tags, reparsed)
		}

		var deletions deleteList
		if xmldoc.Parse(data, &deletions) == nil {
			for _, entry := range deletions.Entries {
				if command, err := entry.buildCommand(model.NewIDCodec(model.IDKey{}), 1); err == nil {
					require.NotEmpty(t, command.Target.Key)
					require.Equal(t, entry.VersionID == nil, command.Version == model.LatestVersion)
				}
			}
		}

		var parts partList
		if xmldoc.Parse(data, &parts) == nil {
			if _, err := parts.computeMD5(); err == nil {
				if selected, err := parts.selectParts([]model.Part{{Number: 1}}); err == nil {
					require.Len(t, selected, 1)
				}
			}
		}
	})
}

func FuzzEscapedKeyIsDecodedOnce(f *testing.F) {
	f.Add("a b+c%2F//../ä?versionId=null")
	f.Fuzz(func(t *testing.T, key string) {
		decoded, err := url.QueryUnescape(escapeKey(key))
		require.NoError(t, err)
		require.Equal(t, key, decoded)
		if key != "" && validateKey(key) == nil {
			_, sourceKey, version, err := parseCopySource(model.NewIDCodec(model.IDKey{}), "/photos/"+escapeKey(key))
			require.NoError(t, err)
			require.Equal(t, key, sourceKey)
			require.Equal(t, model.LatestVersion, version)
		}
	})
}

func TestCombinedCRCEqualsCRCOfWholeBody(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 100 {
		for _, algorithm := range []model.ChecksumAlgorithm{
			model.ChecksumCRC32, model.ChecksumCRC32C, model.ChecksumCRC64NVME,
		} {
			var body []byte
			var parts []model.PartSummary
			for range 1 + random.IntN(6) {
				part := make([]byte, random.IntN(4)*(1+random.IntN(3)*333))
				_, _ = source.Read(part)
				body = append(body, part...)
				parts = append(parts, model.PartSummary{
					Size: int64(len(part)), Checksum: computeChecksum(algorithm, part).Value,
				})
			}
			require.Equal(t, computeChecksum(algorithm, body),
				combineChecksums(model.Checksum{Algorithm: algorithm}, parts))
		}
	}
}

func TestDocumentReaderHasADeadline(t *testing.T) {
	readHello := func(timeout time.Duration) model.Code {
		_, err := io.ReadAll(documentReader{strings.NewReader("hello"), time.Now().Add(timeout)})
		return model.CodeOf(err)
	}
	require.Empty(t, readHello(time.Hour))
	require.Equal(t, sigv4.CodeRequestTimeout, readHello(-time.Second))
}

func TestRoutingNeverFallsThrough(t *testing.T) {
	table := newOperationTable()
	const refused = string(apierror.NotImplemented)
	for _, example := range []struct{ method, target, expected string }{
		{"PUT", "/bkt/key?x-id=PutObject", "PutObject"},
		{"PUT", "/bkt/key?partNumber=1&uploadId=1", "UploadPart"},
		{"GET", "/bkt/key?v=2&response-expires=0", "GetObject"},
		{"GET", "/bkt/?prefix=a;b&list-type=2", "ListObjectsV2"},
		{"GET", "/bkt//", "GetObject"},
		{"PUT", "/bkt/key?restore", refused},
		{"PUT", "/bkt/key?futureSubresource", refused},
		{"PUT", "/bkt/key?partNumber=1", refused},
		{"PUT", "/bkt/key?versionId=null", refused},
		{"PUT", "/bkt/key?acl&tagging", refused},
		{"GET", "/bkt/key?torrent", refused},
		{"HEAD", "/bkt/key?tagging", refused},
		{"DELETE", "/bkt/key?acl", refused},
		{"DELETE", "/bkt?website", refused},
		{"DELETE", "/bkt?versioning", refused},
		{"GET", "/bkt?accelerate", refused},
		{"POST", "/bkt/key?select&select-type=2", refused},
		{"PATCH", "/bkt/key", string(model.CodeMethodNotAllowed)},
	} {
		r := &request{Request: httptest.NewRequest(example.method, example.target, nil)}
		require.NoError(t, r.parseTarget(nil))
		found, err := table.findOperation(r)
		actual := string(model.CodeOf(err))
		if found != nil {
			actual = found.name
		}
		require.Equal(t, example.expected, actual, "%s %s", example.method, example.target)
	}
}

func TestVirtualHostNamesBucket(t *testing.T) {
	for target, expected := range map[string][2]string{
		"http://my.photos.s3.example.com:9000/a/b": {"my.photos", "a/b"},
		"http://s3.example.com/photos/a/b":         {"photos", "a/b"},
		"http://[::1]:9000/photos//a":              {"photos", "/a"},
	} {
		r := &request{Request: httptest.NewRequest(http.MethodGet, target, nil)}
		require.NoError(t, r.parseTarget(domainList{"s3.example.com"}))
		require.Equal(t, expected, [2]string{r.bucketName, r.key})
	}
}

func FuzzHTTPTimeAgreesWithFormat(f *testing.F) {
	for _, milliseconds := range []int64{0, -1, 1799399999999, 1 << 50, -1 << 50} {
		f.Add(milliseconds)
	}
	f.Fuzz(func(t *testing.T, milliseconds int64) {
		instant := time.UnixMilli(milliseconds)
		require.Equal(t, instant.UTC().Format(http.TimeFormat), formatHTTPTime(instant))
	})
}

func TestTagThatXMLCannotCarryIsRefused(t *testing.T) {
	for _, header := range []string{"title=%EF%BF%BF", "title=%EF%BF%BE", "%EF%BF%BF=cat"} {
		_, err := parseTagHeader(header)
		require.ErrorContains(t, err, "printable characters", header)
	}
	_, err := parseTagHeader("title=%EF%BF%BD")
	require.NoError(t, err)
}
