package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestSlowReadersOfListingsGetSlowDownAtTheMemoryLimit(t *testing.T) {
	// 200 connections have 9.6 MB, and each page has 1 MB.
	const clientCount, keyCount = 20, 200
	_, bucket := startSmallCluster(t, harness.Options{}, "--max-connections=200", "--spool-size=0")
	_, err := bucket.Client.PutBucketAcl(t.Context(),
		&s3.PutBucketAclInput{Bucket: &bucket.Name, ACL: types.BucketCannedACLPublicRead})
	require.NoError(t, err)
	bucket.PutRandomObjects(strings.Repeat("&", 1000), keyCount, 0)
	address := presignRequest(t, bucket, http.MethodGet, "key").URL.Host
	var connections []net.Conn
	requestPage := func() (status int) {
		connection := dialAsPhone(t, address)
		connections = append(connections, connection)
		_, err := fmt.Fprintf(connection, "GET /%s HTTP/1.1\r\nHost: %s\r\n\r\n", bucket.Name, address)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // It stays unread.
		require.NoError(t, err)
		return response.StatusCode
	}
	status := requestPage()
	require.Equal(t, http.StatusOK, status)
	for status == http.StatusOK && len(connections) < clientCount {
		status = requestPage()
	}
	require.Equal(t, http.StatusServiceUnavailable, status)

	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	harness.WaitUntil(t, func() error {
		if status := requestPage(); status != http.StatusOK {
			return fmt.Errorf("the memory of closed connections is not free: status %d", status)
		}
		return nil
	})
}

func TestIdleGatewayServesAListingBeyondItsConnectionMemory(t *testing.T) {
	// 32 connections have 1.5 MB, and the page is charged 2 MB.
	const keyCount = 200
	_, bucket := startSmallCluster(t, harness.Options{}, "--max-connections=32")
	for index := range keyCount {
		require.NoError(t, bucket.PutObject(t.Context(), fmt.Sprint(strings.Repeat("&", 1000), index), nil))
	}
	page, err := bucket.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket.Name})
	require.NoError(t, err)
	require.Len(t, page.Contents, keyCount)
}
