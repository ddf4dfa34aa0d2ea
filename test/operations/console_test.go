package operations

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/console"
	"photostore/test/harness"
)

// startConsole runs the console until the test ends, and returns its URL.
func startConsole(t *testing.T, cluster *harness.Cluster) string {
	url, _ := startHTTPCommand(t, cluster, "console")
	return url
}

// startHTTPCommand runs a command that prints a URL and serves it until the test ends.
func startHTTPCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) (url string, _ *os.Process) {
	command := cluster.NewCommand(cluster.Dev.Executable, append(arguments, "--json")...)
	// The end of the test's context asks the command to stop.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // It reports the canceled context.
		require.Zero(t, command.ProcessState.ExitCode())
	})
	var printed struct{ URL string }
	require.NoError(t, json.NewDecoder(output).Decode(&printed))
	return printed.URL, command.Process
}

func fetchPage(t *testing.T, url string) (statusCode int, body string) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestConsoleServesOnlyItsToken(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	url := startConsole(t, cluster)
	require.Regexp(t, `^http://127\.0\.0\.1:\d+/[A-Z2-7]{26}/$`, url)
	statusCode, body := fetchPage(t, url+"status")
	require.Equal(t, http.StatusOK, statusCode)
	require.Contains(t, body, `"leader":"meta-1"`)
	statusCode, _ = fetchPage(t, url[:len(url)-27]+"status")
	require.Equal(t, http.StatusForbidden, statusCode)
}

func TestConsoleShowsWhatClientsExperience(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	cluster := harness.StartCluster(t, harness.Options{
		// The capacity keeps a nearly full file system from causing advice.
		DataNodeCount: 3, GatewayCount: 1, Arguments: map[string][]string{"data": {"--capacity=1GiB"}},
	})
	load := cluster.StartLoad(harness.LoadOptions{Rate: 50})
	page := openPage(t, startConsole(t, cluster))
	page.waitForText("title", "^SAFE")
	page.waitForText("#reads", `WORKING\s+[1-9]\d*/s`)
	page.waitForText("#advice", "Nothing needs an operator")
	load.Stop()
	cluster.Run("notify", "add", "unused", "--webhook", "http://"+cluster.GetNode("gateway-1").Address)
	page.waitForText("#events", `unused\s+delivering`)

	cluster.Kill("gateway-1")
	page.waitForText("#reads", `REFUSED\s+no gateway is up`)
	page.waitForText("#advice", "gateway-1: gateway down")
	page.waitForText("title", "^REFUSED")
	cluster.Start("gateway-1")
	page.waitForText("title", "^SAFE")

	// The page stops showing the last status before its request has failed.
	cluster.Pause("meta-1", "meta-2", "meta-3")
	page.waitForText("#reads", `UNKNOWN\s+no answer yet`)
	cluster.Resume("meta-1", "meta-2", "meta-3")
	page.waitForText("title", "^SAFE")

	cluster.Kill("data-3")
	page.waitForText("#writes", `REFUSED\s+fewer than 3 data nodes`)
	page.waitForText("#reads", "WORKING")
	require.NotContains(t, page.readText("#advice"), "retire", "the command would be refused")

	cluster.Kill("meta-1", "meta-2")
	page.waitForText("#safety", "UNKNOWN")
	page.waitForText("title", "^REFUSED")
	page.waitForText("#advice", "2 of 3 metadata nodes do not answer: "+cluster.GetNode("meta-1").Address)
	require.NotRegexp(t, "SAFE|WORKING|dial", page.readText("body"))
	page.saveScreenshot("no-majority")
}

func TestHungConsoleShowsNeitherAnOldOutageNorANewTime(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	url, process := startHTTPCommand(t, cluster, "console")
	page := openPage(t, url)
	cluster.Kill("meta-1", "meta-2")
	page.waitForText("title", "^REFUSED")
	require.NoError(t, process.Signal(syscall.SIGSTOP))
	defer func() { require.NoError(t, process.Signal(syscall.SIGCONT)) }()

	// This text shows that the status has expired before its request has failed.
	page.waitForText("#reads", `UNKNOWN\s+no answer yet`)
	// The next failure of a request must not change the time.
	evaluate[string](page, `(Date.prototype.toLocaleTimeString = () => "later")()`)
	page.waitForText("#reads", "the console does not answer")
	require.Regexp(t, `^Updated \d`, page.readText("#updated"))
}

func TestConsoleFollowsDataNodes(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 7, GatewayCount: 1, RackCount: 3,
		Arguments: map[string][]string{"data-7": {"--rack=<b>rack</b>"}},
	})
	cluster.CreateBucket("photos").PutRandomObjects("photo-", 300, 1000)
	page := openPage(t, startConsole(t, cluster))
	page.waitForText("#racks", "<b>rack</b>")
	page.waitForText("#safety", "Cannot lose a rack: without meta-1")
	page.clickElement(`.node[aria-label^="data-2 "]`)
	page.waitForText("#node-detail", `^data-2 on \S+: up; [1-9]\d* blobs`)
	cluster.Kill("data-2", "data-5")
	page.waitForText("#node-detail", `^data-2 on \S+: down`)
	page.waitForText("#advice code", "^photostore node retire --wait data-2 data-5$")
	page.clickElement("#advice code")
	countdown := page.readText("#advice p")
	harness.WaitUntil(t, func() error {
		if page.readText("#advice p") == countdown {
			return errors.New("the time until the repair has not changed")
		}
		return nil
	})
	require.Contains(t, evaluate[string](page, "getSelection().toString()"), "photostore node retire")
	page.waitForText("#racks", "no usable disk")
	page.waitForText("title", "^DEGRADED")

	// A new leader has never heard from the nodes that are down.
	cluster.Kill("meta-1")
	cluster.Start("meta-1")
	page.waitForText("#node-detail", "down; usage unknown")
	page.waitForText("#fleet-totals", "at least")

	// The repairs start and cannot copy, so the nodes' copies are still needed.
	cluster.Run("background", "pause")
	cluster.Run("node", "retire", "data-2")
	page.waitForText("#movement", "^Paused")
	page.waitForText("#nodes", `data-2\s.*\+ \d+ still needed`)
	require.NotContains(t, page.readText("#advice"), "cannot confirm")
	page.waitForText("#movement", `Vnodes: [1-9]\d* done`)
	page.run(chromedp.Reload())
	page.waitForText("#movement", `Vnodes: [1-9]\d* done`)
	page.saveScreenshot("desktop")

	page.run(chromedp.EmulateViewport(360, 740))
	page.run(chromedp.Focus("#node-filter"), chromedp.KeyEvent("down"), chromedp.KeyEvent(kb.Tab))
	require.Equal(t, "Data nodes", evaluate[string](page, "document.activeElement.ariaLabel"))
	require.Equal(t, 2, evaluate[int](page, `document.querySelectorAll("#nodes tr:has(td)").length`))
	require.LessOrEqual(t, evaluate[int](page, "document.documentElement.scrollWidth"), 360)
	page.saveScreenshot("phone")
}

func TestConsoleListsBucketsAndLocatesPhotos(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1,
		Arguments: map[string][]string{"data-2": {"--host=" + strings.Repeat("storage", 9) + ".example.com"}},
	})
	const key = "2026/<i>lake & view+1.jpg"
	bucket := cluster.CreateBucket("photos")
	_, err := cluster.NewS3Client("gateway-1").PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket:                  new("photos"),
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	bucket.PutRandomObject(key, 3072)
	bucket.PutRandomObject(key, 2048)
	page := openPage(t, startConsole(t, cluster))
	page.waitForText("#buckets", `photos\s+1\s+5 KiB\s+3 KiB`)

	page.run(chromedp.Focus("#lookup-bucket"), chromedp.KeyEvent("photos"+kb.Tab+key+kb.Enter))
	page.waitForText("#lookup-result", "^3 of 3 copies are intact")
	cluster.Kill("data-1")
	page.run(chromedp.KeyEvent(kb.Enter))
	page.waitForText("#lookup-result", `(?s)^2 of 3 copies are intact.*data-1\s.*unreachable`)
	page.saveScreenshot("lookup")
	page.run(chromedp.EmulateViewport(360, 740))
	require.LessOrEqual(t, evaluate[int](page, "document.documentElement.scrollWidth"), 360)
	page.saveScreenshot("lookup-phone")
	page.run(chromedp.KeyEvent("x" + kb.Enter))
	page.waitForText("#lookup-result", `no object with the key "2026/<i>lake`)
}

func TestOutageReportOfHungMembersArrivesWithinItsLifetime(t *testing.T) {
	t.Parallel()
	const reportLifetime, attemptCount = 3 * time.Second, 5
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	url := startConsole(t, cluster)
	cluster.Pause("meta-1", "meta-2")
	defer cluster.Resume("meta-1", "meta-2")
	// The load of the machine can only lengthen a request, so one quick report shows the console's own timeouts.
	for range attemptCount {
		requestedAt := time.Now()
		_, body := fetchPage(t, url+"status")
		if time.Since(requestedAt) < reportLifetime && strings.Contains(body, "2 of 3 metadata nodes do not answer") {
			return
		}
		time.Sleep(time.Second) // The console repeats a newer report.
	}
	t.Fatalf("none of %d reports of the outage arrived within %v", attemptCount, reportLifetime)
}

// Erasure coding needs a dozen data nodes, so a fixed status stands for the cluster.
func TestConsoleShowsTheCodedShare(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	var status statusapi.Status
	require.NoError(t, json.Unmarshal([]byte(`{"leader": "meta-1", "safety": "safe", "replicas": 3, "advice": [],
		"meta_nodes": [], "data_nodes": [], "gateways": [], "partitions": {"by_copy_count": []},
		"erasure_coding": {"code": "7+5", "coded_fraction": 0.8, "queued_blobs": 1200},
		"stripe_groups": {"total": 64, "incomplete": 2}}`), &status))
	server := httptest.NewServer(console.NewHandler("token", fixedStatus{status: &status}))
	t.Cleanup(server.Close)
	openPage(t, server.URL+"/token/").waitForText("#safety",
		`About 80% of the bytes are erasure-coded with 7\+5, 1,200 blobs queued\s+2 of 64 stripe groups without all`)
}

// fixedStatus is a console.Cluster without buckets.
type fixedStatus struct {
	console.Cluster
	status *statusapi.Status
}

func (c fixedStatus) ReadStatus(context.Context) (*statusapi.Status, error) { return c.status, nil }

func (fixedStatus) ListBuckets(context.Context) ([]indexquery.BucketUsage, error) { return nil, nil }
