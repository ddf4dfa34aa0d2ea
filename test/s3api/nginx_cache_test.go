package s3api

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// cacheExpiry replaces the shipped time. nginx counts whole seconds, so it may serve a response for a second longer.
const cacheExpiry = 2 * time.Second

// nginxCache is the shipped cache in front of the prefix renditions/ of a client's bucket.
type nginxCache struct {
	client
	url, directory string
	// isOriginDown causes an outage without stopping the shared cluster.
	isOriginDown *atomic.Bool
}

func (c client) startNginxCache(t *testing.T) nginxCache {
	harness.SkipWithoutPrograms(t)
	gatewayURL, err := url.Parse(c.endpoint)
	require.NoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(gatewayURL)
	relay.Transport = c.httpClient.Transport
	var isOriginDown atomic.Bool
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isOriginDown.Load() {
			panic(http.ErrAbortHandler)
		}
		relay.ServeHTTP(writer, request)
	}))
	t.Cleanup(origin.Close)
	port, originAddress := harness.ReservePorts(t), origin.Listener.Addr().String()
	setup := proxySetup{
		t: t, directory: t.TempDir(), gatewayAddresses: []string{originAddress, originAddress},
		httpAddress: fmt.Sprintf("127.0.0.1:%d", port), httpsAddress: fmt.Sprintf("127.0.0.1:%d", port+1),
	}
	setup.writeFile("proxy.pem", generateCertificate(t))
	arguments := setup.configureNginxFile("nginx/photostore-cache.conf", map[string]string{
		"/var/cache/photostore-nginx": "cache", "/photos$1": "/" + c.bucket + "$1",
		"valid 200 50s": "valid 200 " + cacheExpiry.String(),
		// A loaded machine may exceed the shipped timeouts.
		"read_timeout 9s": "read_timeout 2m", "connect_timeout 500ms": "connect_timeout 1m",
	})
	command := harness.NewCommand(t, nil, "nginx", arguments...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	setup.waitForListener()
	return nginxCache{c, "http://" + setup.httpAddress + "/", filepath.Join(setup.directory, "cache"), &isOriginDown}
}

// waitForHit returns once the cache answers target by itself, which must be with body.
func (c nginxCache) waitForHit(target, body string) {
	harness.WaitUntil(c.t, func() error {
		response := c.sendToURL("GET", c.url+target, "").expectStatus(200).expectBody(body)
		if state := response.header.Get("X-Cache"); state != "HIT" {
			return fmt.Errorf("X-Cache of %s is %q", target, state)
		}
		return nil
	})
}

// readFiles returns the concatenated files of the cache.
func (c nginxCache) readFiles() (content string) {
	require.NoError(c.t, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, _ := os.ReadFile(path) // nginx may have renamed a temporary file.
		content += string(data)
		return nil
	}))
	return content
}

func (c client) TestNginxCacheSharesOnlyAnonymousResponses(t *testing.T) {
	const public, private, publicACL = "renditions/public", "renditions/private", "x-amz-acl: public-read"
	cache := c.startNginxCache(t)
	c.enableVersioning()
	c.send("PUT", private, "secret").expectStatus(200)
	c.send("PUT", "originals/public", "secret", publicACL).expectStatus(200)
	formerVersion := c.send("PUT", public, "secret", publicACL).expectStatus(200).header.Get("x-amz-version-id")
	c.send("PUT", public, "photo", publicACL, "Content-Type: image/jpeg").expectStatus(200)

	for _, method := range []string{"GET", "HEAD"} {
		// The signatures are valid for the request that nginx would pass on.
		signer := c
		signer.endpoint = "http://photostore-origin"
		request := signer.newRequest(method, private, "")
		_, query, _ := strings.Cut(signer.presignURL(method, private), "?")
		request.URL, _ = url.Parse(cache.url + private)
		c.sendRequest(request).expectStatus(403)
		for _, separator := range []string{"?", "%3F"} {
			c.sendToURL(method, cache.url+private+separator+query, "").expectStatus(403)
		}
		c.sendToURL(method, cache.url+private, "").expectStatus(403)
	}
	for _, target := range []string{"", "?list-type=2", "originals/public", "originals/../" + public} {
		c.sendToURL("GET", cache.url+target, "").expectStatus(404)
	}
	c.sendToURL("GET", cache.url+"renditions/../originals/public", "").expectStatus(403)
	c.sendToURL("PUT", cache.url+public, "other").expectStatus(403)
	c.sendToURL("DELETE", cache.url+public, "").expectStatus(403)

	// The first request fills the cache for everyone, whatever it asks for.
	query := "?response-content-type=text/html&versionId=" + formerVersion
	c.sendToURL("HEAD", cache.url+public+query, "", "Range: bytes=0-1").expectHeader("Content-Type", "image/jpeg")
	cache.waitForHit(public, "photo")
	c.sendToURL("GET", cache.url+public, "", "Range: bytes=1-2").expectStatus(206).expectBody("ho")
	require.NotContains(t, cache.readFiles(), "secret")

	keys := []string{"a b", "a+b", "a%20b", "a?b", "a#b", "a/b", "a//b", "a\r\nb", "ä"}
	for _, key := range keys {
		c.send("PUT", "renditions/"+escapeKey(key), key, publicACL).expectStatus(200)
	}
	for _, key := range keys {
		cache.waitForHit("renditions/"+escapeKey(key), key)
	}
}

func (c client) TestNginxCacheServesNothingAfterItsExpiry(t *testing.T) {
	cache := c.startNginxCache(t)
	for _, name := range []string{"private", "deleted", "denied", "replaced", "relabeled", "unchanged"} {
		c.send("PUT", "renditions/"+name, "content of "+name, "x-amz-acl: public-read",
			"Cache-Control: max-age=31536000, stale-if-error=3600, stale-while-revalidate=3600").expectStatus(200)
		cache.waitForHit("renditions/"+name, "content of "+name)
	}
	c.send("PUT", "renditions/private?acl", "", "x-amz-acl: private").expectStatus(200)
	c.send("DELETE", "renditions/deleted", "").expectStatus(204)
	c.send("PUT", "renditions/replaced", "new", "x-amz-acl: public-read").expectStatus(200)
	c.send("PUT", "renditions/relabeled", "content of relabeled", "x-amz-acl: public-read", "Content-Type: image/png").
		expectStatus(200)
	c.send("PUT", "?policy", `{"Statement": [{"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject",
		"Resource": "arn:aws:s3:::`+c.bucket+`/renditions/denied"}]}`).expectStatus(204)

	time.Sleep(cacheExpiry + 2*time.Second)
	for _, name := range []string{"private", "deleted", "denied"} {
		c.sendToURL("GET", cache.url+"renditions/"+name, "").expectStatus(403)
		harness.WaitUntil(t, func() error {
			if strings.Contains(cache.readFiles(), "content of "+name) {
				return fmt.Errorf("a file of the cache still has renditions/%s", name)
			}
			return nil
		})
	}
	c.sendToURL("GET", cache.url+"renditions/replaced", "").expectBody("new")
	c.sendToURL("GET", cache.url+"renditions/relabeled", "").expectHeader("Content-Type", "image/png")
	c.sendToURL("GET", cache.url+"renditions/unchanged", "").expectBody("content of unchanged").
		expectHeader("X-Cache", "EXPIRED").expectHeader("Cache-Control", "public, max-age=60")

	cache.isOriginDown.Store(true)
	time.Sleep(cacheExpiry + 2*time.Second)
	c.sendToURL("GET", cache.url+"renditions/unchanged", "").expectStatus(502)
}

// Two photos of one second have the same date, and only a gateway knows whether a key had two.
func (c client) TestNginxCacheValidatesOnlyByEntityTag(t *testing.T) {
	const key = "renditions/photo"
	cache := c.startNginxCache(t)
	c.send("PUT", key, "photo", "x-amz-acl: public-read").expectStatus(200)
	cache.waitForHit(key, "photo")
	header := c.send("HEAD", key, "").header
	date, etag := header.Get("Last-Modified"), header.Get("ETag")
	c.sendToURL("GET", cache.url+key, "", "If-Modified-Since: "+date).expectStatus(200).
		expectHeader("Last-Modified", "")
	c.sendToURL("GET", cache.url+key, "", "If-Range: "+date, "Range: bytes=1-").expectStatus(200)
	c.sendToURL("GET", cache.url+key, "", "If-None-Match: "+etag).expectStatus(304)
	c.sendToURL("GET", cache.url+key, "", "If-Range: "+etag, "Range: bytes=1-").expectStatus(206)
}
