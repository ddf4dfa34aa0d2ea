package bench

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

const (
	testAccessKeyID = "TESTKEY"
	testSecret      = "test-secret"
	testRegion      = "eu-north-1"
)

// fakeStore is an in-memory S3 server with one bucket. It checks signatures with the AWS SDK.
type fakeStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// intercept answers a request itself if it returns true.
	intercept func(writer http.ResponseWriter, request *http.Request, content []byte) bool
}

func (s *fakeStore) setIntercept(intercept func(http.ResponseWriter, *http.Request, []byte) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

func hasValidSignature(request *http.Request) bool {
	signingTime, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
	payloadHash := request.Header.Get("X-Amz-Content-Sha256")
	expected := &http.Request{Method: request.Method, URL: request.URL, Host: request.Host, Header: http.Header{
		"X-Amz-Content-Sha256": {payloadHash},
	}}
	credentials := aws.Credentials{AccessKeyID: testAccessKeyID, SecretAccessKey: testSecret}
	err := v4.NewSigner().SignHTTP(request.Context(), credentials, expected, payloadHash, "s3", testRegion, signingTime)
	return err == nil && expected.Header.Get("Authorization") == request.Header.Get("Authorization")
}

func (s *fakeStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !hasValidSignature(request) {
		http.Error(writer, "SignatureDoesNotMatch", http.StatusForbidden)
		return
	}
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	body, _ := io.ReadAll(request.Body)
	s.mutex.Lock()
	content, exists := s.objects[key]
	intercept := s.intercept
	s.mutex.Unlock()
	if intercept != nil && intercept(writer, request, content) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case key == "":
		query := request.URL.Query()
		count := 0
		for _, key := range slices.Sorted(maps.Keys(s.objects)) {
			if strings.HasPrefix(key, query.Get("prefix")) && key > query.Get("start-after") && count < listPageSize {
				fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", key)
				count++
			}
		}
	case request.Method == http.MethodPut:
		s.objects[key] = body
	case request.Method == http.MethodDelete:
		delete(s.objects, key)
		writer.WriteHeader(http.StatusNoContent)
	case !exists:
		http.Error(writer, "NoSuchKey", http.StatusNotFound)
	default:
		http.ServeContent(writer, request, key, time.Time{}, bytes.NewReader(content))
	}
}

func newTestWorkload(mix string) Workload {
	return Workload{Mix: mix, Keys: "zipf,newest,uniform,viral", Sizes: "100-9000", Photos: 30, Skew: 0.99, Seed: 1}
}

// startGenerator returns a generator that has preloaded a fake store, which serves HTTP and HTTPS.
func startGenerator(t *testing.T, workload Workload, adjustTarget func(*Target)) (*Generator, *fakeStore) {
	store := &fakeStore{objects: map[string][]byte{}}
	plain, secure := httptest.NewServer(store), httptest.NewTLSServer(store)
	t.Cleanup(plain.Close)
	t.Cleanup(secure.Close)
	target := Target{
		Endpoints: []string{plain.URL, secure.URL}, Bucket: "photos", Region: testRegion, RootCAs: x509.NewCertPool(),
		AccessKeyID: testAccessKeyID, SecretAccessKey: testSecret, Connections: 4, Timeout: time.Minute,
	}
	target.RootCAs.AddCert(secure.Certificate())
	if adjustTarget != nil {
		adjustTarget(&target)
	}
	generator, err := NewGenerator(target, workload)
	require.NoError(t, err)
	t.Cleanup(generator.Close)
	require.NoError(t, generator.Preload(t.Context(), Shard{Count: 1}))
	return generator, store
}

// runLoad sends about 200 requests in an open loop.
func runLoad(t *testing.T, generator *Generator) *Result {
	result, err := generator.Run(t.Context(), Load{
		Rate: 1000, Duration: 200 * time.Millisecond, Limits: Limits{time.Minute, time.Minute},
	})
	require.NoError(t, err)
	return result
}
