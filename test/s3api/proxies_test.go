package s3api

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// proxySetup holds what the shipped configurations leave to the operator.
type proxySetup struct {
	t         *testing.T
	directory string
	// httpAddress is an additional listener for the load generator, which has no setting for certificates.
	httpAddress, httpsAddress string
	gatewayAddresses          []string
	// pid is set by startProxyForHandlers.
	pid int
}

// writeConfiguration copies a file of deploy/, in which each text to replace must occur.
func (s proxySetup) writeConfiguration(name string, replacements map[string]string) string {
	data, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(), "deploy", name))
	require.NoError(s.t, err)
	text := string(data)
	replacements["/etc/photostore"] = s.directory
	replacements["192.0.2.1:9000"], replacements["192.0.2.2:9000"] = s.gatewayAddresses[0], s.gatewayAddresses[1]
	for original, replacement := range replacements {
		require.Contains(s.t, text, original)
		text = strings.ReplaceAll(text, original, replacement)
	}
	return s.writeFile(filepath.Base(name), text)
}

func (s proxySetup) writeFile(name, text string) string {
	path := filepath.Join(s.directory, name)
	require.NoError(s.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (s proxySetup) configureHAProxy() []string {
	listeners := map[string]string{"bind :443": "bind " + s.httpAddress + "\n    bind " + s.httpsAddress}
	return []string{"-db", "-f", s.writeConfiguration("haproxy/haproxy.cfg", listeners)}
}

func (s proxySetup) configureNginx() []string { return s.configureNginxWith(map[string]string{}) }

func (s proxySetup) configureNginxWith(replacements map[string]string) []string {
	return s.configureNginxFile("nginx/photostore.conf", replacements)
}

func (s proxySetup) configureNginxFile(name string, replacements map[string]string) []string {
	replacements["listen 443"] = "listen " + s.httpAddress + "; listen " + s.httpsAddress
	main := "daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections " +
		"4096; } http { "
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += module + "_temp_path " + module + "; "
	}
	main += "include " + s.writeConfiguration(name, replacements) + "; }"
	return []string{"-e", "stderr", "-p", s.directory, "-c", s.writeFile("nginx.conf", main)}
}

func (c client) waitForReadiness(endpoint string) {
	harness.WaitUntil(c.t, func() error {
		response, err := c.httpClient.Get(endpoint + "/-/ready")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the status is %d", response.StatusCode)
		}
		return nil
	})
}

func TestHAProxy(t *testing.T) { testProxy(t, "haproxy", proxySetup.configureHAProxy) }

func TestNginx(t *testing.T) { testProxy(t, "nginx", proxySetup.configureNginx) }

// testProxy runs clients through a shipped configuration, and then restarts every gateway under load.
func testProxy(t *testing.T, program string, configure func(proxySetup) []string) {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	e := startEnvironment(t, 0, "--drain-delay", "5s")
	port := harness.ReservePorts(t)
	setup := proxySetup{
		t: t, directory: t.TempDir(), gatewayAddresses: e.cluster.GetLayout().ListAddresses(harness.RoleGateway, ""),
		httpAddress: fmt.Sprintf("127.0.0.1:%d", port), httpsAddress: fmt.Sprintf("127.0.0.1:%d", port+1),
	}
	certificate, err := os.ReadFile(e.certificatePath)
	require.NoError(t, err)
	key, err := os.ReadFile(e.cluster.Dev.GetTLSKeyPath())
	require.NoError(t, err)
	setup.writeFile("proxy.pem", string(certificate)+string(key))
	proxy := harness.NewCommand(t, nil, program, configure(setup)...)
	proxy.Stderr = t.Output()
	require.NoError(t, proxy.Start())
	defer func() {
		_ = proxy.Process.Signal(syscall.SIGKILL)
		_ = proxy.Wait()
	}()

	c := e.newClient(t, "https")
	c.endpoint, c.otherEndpoint = "https://"+setup.httpsAddress, "https://"+setup.httpsAddress
	c.waitForReadiness(c.endpoint)
	for _, test := range []func(client, *testing.T){
		client.TestUnusualKeysStayDistinct, client.TestUnsignedChunksWithTrailer, client.TestStoredHeadersSurviveProxy,
		client.TestVirtualHostURL, client.TestFormUpload, client.TestAWSCLI, client.TestBoto3, client.TestRclone,
		client.TestSessionWorksWithEveryKindOfSignature,
	} {
		test(c.withNewBucket(), t)
	}
	id := c.createUpload("key")
	c.completeUpload("key", id, c.uploadPart("key", id, 1, "hello")).
		expectTexts("Location", c.endpoint+"/"+c.bucket+"/key")

	load := e.cluster.StartLoad(harness.LoadOptions{
		Concurrency: 16, Endpoints: []string{"http://" + setup.httpAddress},
	})
	for index, name := range e.cluster.ListNames(harness.RoleGateway) {
		load.WaitForRequests(500)
		e.cluster.Terminate(name)
		load.WaitForRequests(500)
		e.cluster.Start(name)
		c.waitForReadiness("http://" + setup.gatewayAddresses[index])
	}
	load.StopAndVerify()
}

func (c client) TestStoredHeadersSurviveProxy(_ *testing.T) {
	disposition := strings.Repeat("d", 6000)
	c.send("PUT", "key", "hello", "X-Amz-Meta-A_b.c: x", "Content-Disposition: "+disposition).expectStatus(200)
	c.send("GET", "key", "").expectHeader("x-amz-meta-a_b.c", "x").expectHeader("Content-Disposition", disposition)
}

func (c client) TestHealthURLHidesNoObject(t *testing.T) {
	c.sendToURL("GET", c.endpoint+"/-/ready", "").expectBody("ready\n")
	c.send("PUT", "-/ready", "hello", publicACLHeader).expectStatus(200)
	request := newUnsignedRequest(t, "GET", c.endpoint+"/-/ready", "")
	request.Host = c.bucket + "." + virtualHostDomain
	c.sendRequest(request).expectBody("hello")
}

func TestHealthURLFailsWithoutMetadataMajority(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.cluster.Kill("meta-1", "meta-2")
	c.sendToURL("GET", c.endpoint+"/-/ready", "").expectStatus(503)
	c.cluster.Start("meta-1")
	c.waitForReadiness(c.endpoint)
}
