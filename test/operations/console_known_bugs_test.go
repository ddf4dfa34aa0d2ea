package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/console"
	"photostore/internal/ops/fsck"
	"photostore/test/harness"
	"photostore/test/knownbug"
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
	var status statusapi.Status
	require.NoError(t, json.Unmarshal([]byte(`{"leader": "meta-1", "safety": "safe", "replicas": 3, "advice": [],
		"meta_nodes": [], "data_nodes": [], "gateways": [], "partitions": {"by_copy_count": []}}`), &status))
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

func TestKnownBugConsoleIsBlankOrKeepsAnOldLookup(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t)
	t.Run("first request hangs", func(t *testing.T) {
		page := openStubConsole(t, true)
		time.Sleep(5 * time.Second) // A later request gets this text after 3 s.
		var violation error
		if text := page.readText("#reads"); !strings.Contains(text, "no answer yet") {
			violation = fmt.Errorf(`the page shows %q, expected "no answer yet"`, text)
		}
		knownbug.ExpectFailure(t, violation)
	})
	t.Run("lookup under a new key", func(t *testing.T) {
		page := openStubConsole(t, false)
		page.waitForText("#safety", "SAFE")
		evaluate[bool](page, `{
			for (const input of document.querySelectorAll("#lookup input")) input.value = "first";
			document.querySelector("#lookup").requestSubmit();
			true;
		}`)
		page.waitForText("#lookup-result", "It is empty")
		text := evaluate[string](page, `{
			const input = document.querySelector("#lookup-key");
			input.value = "second";
			input.dispatchEvent(new Event("input", {bubbles: true}));
			document.querySelector("#lookup-result").textContent;
		}`)
		var violation error
		if text != "" && !strings.Contains(text, "first") {
			violation = errors.New("the answer for the former key stays under the new one, and does not name its key")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
