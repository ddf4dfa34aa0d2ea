package operations

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/console"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
)

// stubCluster has every key. It answers no request for the status until ready is closed.
type stubCluster struct {
	fixedStatus
	ready <-chan struct{}
}

func (c stubCluster) ReadStatus(context.Context) (*statusapi.Status, error) {
	<-c.ready
	return c.status, nil
}

func (stubCluster) LocateObject(context.Context, string, string) (*fsck.Location, error) {
	var location fsck.Location
	return &location, json.Unmarshal([]byte(`{"blobs": []}`), &location)
}

// openStubConsole loads the console of a stubCluster.
func openStubConsole(t *testing.T, hangs bool) *browserPage {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	var status statusapi.Status
	require.NoError(t, json.Unmarshal([]byte(`{"leader": "meta-1", "safety": "degraded", "replicas": 3, "advice": [],
		"meta_nodes": [{"name": "meta-3", "role": "follower", "up": false}], "recoverable": false,
		"data_nodes": [], "gateways": [], "partitions": {"by_copy_count": []}}`), &status))
	ready := make(chan struct{})
	server := httptest.NewServer(console.NewHandler("token", stubCluster{fixedStatus{status: &status}, ready}))
	t.Cleanup(server.Close)
	if hangs {
		t.Cleanup(func() { close(ready) })
	} else {
		close(ready)
	}
	return openPage(t, server.URL+"/token/")
}

func TestConsoleReportsThatItsFirstRequestHangs(t *testing.T) {
	openStubConsole(t, true).waitForText("#reads", "no answer yet")
}

func TestConsoleGivesTheReasonsForDegraded(t *testing.T) {
	openStubConsole(t, false).waitForText("#safety", `(?s)DEGRADED.*Metadata node meta-3 is down.*not recoverable`)
}

func TestConsoleDropsALookupWhenItsKeyChanges(t *testing.T) {
	page := openStubConsole(t, false)
	page.waitForText("#safety", "DEGRADED")
	evaluate[bool](page, `{
		for (const input of document.querySelectorAll("#lookup input")) input.value = "first";
		document.querySelector("#lookup").requestSubmit();
		true;
	}`)
	page.waitForText("#lookup-result", "It is empty")
	require.Empty(t, evaluate[string](page, `{
		const input = document.querySelector("#lookup-key");
		input.value = "second";
		input.dispatchEvent(new Event("input", {bubbles: true}));
		document.querySelector("#lookup-result").textContent;
	}`))
}
