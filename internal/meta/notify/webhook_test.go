package notify

import (
	"encoding/json"
	"encoding/pem"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/notify/notifytest"
)

func TestRecordHasTheStructureOfS3(t *testing.T) {
	t.Parallel()
	event := change.QueuedEvent{
		Event: change.Event{
			Type: model.EventCompleteUpload, Bucket: "photos", Key: "a b/ä+\"<%.jpg", Version: 7, Size: 5,
			MD5: [16]byte{0xab}, PartCount: 2, RuleID: `"id"`, AccessKeyID: "KEY", Position: 17,
		},
		Entry: change.Entry{Lineage: 1, Index: 255, Time: 1_800_000_000_050},
	}
	require.JSONEq(t, `{"Records": [{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": "us-east-1",
		"eventTime": "2027-01-15T08:00:00.050Z", "eventName": "ObjectCreated:CompleteMultipartUpload",
		"userIdentity": {"principalId": "KEY"}, "requestParameters": {"sourceIPAddress": "0.0.0.0"},
		"responseElements": {"x-amz-request-id": "", "x-amz-id-2": ""},
		"s3": {"s3SchemaVersion": "1.0", "configurationId": "\"id\"",
			"bucket": {"name": "photos", "ownerIdentity": {"principalId": "photostore"}, "arn": "arn:aws:s3:::photos"},
			"object": {"key": "a+b/%C3%A4%2B%22%3C%25.jpg", "size": 5, "eTag": "ab000000000000000000000000000000-2",
				"versionId": "0000000000000007", "sequencer": "0000000000010000000000FF000011"}}}]}`,
		string(encodeBody([]message{encodeMessage(&event, model.NewIDCodec(model.IDKey{}))})))
}

func TestEventsArriveInOrderThroughFailuresAndNewTerms(t *testing.T) {
	t.Parallel()
	f, receiver, random := newFixture(t), new(notifytest.Receiver), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	receiver.ChooseStatus = func(document *notifytest.Document) int {
		mutex.Lock()
		defer mutex.Unlock()
		switch draw := random.IntN(20); {
		case len(document.Records) > 12:
			return http.StatusRequestEntityTooLarge
		case draw == 0:
			receiver.RecordDocument(document) // Its answer is lost.
			return http.StatusBadGateway
		case draw == 1:
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}
	f.addDestination(buildWebhook("worker", f.serveReceiver(receiver)))
	for range 3 {
		stop := f.startTerm()
		for range 10 {
			f.putObjects(50)
		}
		f.waitForStatus(0, func(status statusapi.EventDestination) bool { return status.Backlog < 500 })
		stop()
	}
	f.startTerm()
	f.waitForStatus(0, isDrained)
	f.requireEvents(receiver, 1500)
}

func TestNoEventPrecedesTheRecoveryLog(t *testing.T) {
	t.Parallel()
	f, receiver := newFixture(t), new(notifytest.Receiver)
	f.addDestination(buildWebhook("worker", f.serveReceiver(receiver)))
	f.storedIndex.Store(uint64(f.index.GetState().Index))
	f.putObjects(5)
	f.startTerm()
	require.Eventually(t, func() bool { return f.refusedCount.Load() > 2 }, testTimeout, time.Millisecond)
	f.requireEvents(receiver, 0)
	f.storedIndex.Store(math.MaxUint64)
	f.waitForStatus(0, isDrained)
	f.requireEvents(receiver, 5)
}

func TestRestoredBackupSendsItsLossAndItsBacklogOnceItIsOpened(t *testing.T) {
	t.Parallel()
	f, receiver := newFixture(t), new(notifytest.Receiver)
	f.addDestination(buildWebhook("worker", f.serveReceiver(receiver)))
	f.putObjects(5)
	require.NoError(t, f.index.StartLineage(f.index.GetPosition(), model.RestoreBackup))
	d := delivery{Runner: f.Runner, queueID: uint64(testBucket) + 1}
	queue, _, _, err := d.readPage(t.Context(), 1)
	require.NoError(t, err)
	require.Nil(t, queue)

	f.commit(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{Open: true}})
	queue, _, _, err = d.readPage(t.Context(), 1)
	require.NoError(t, err)
	require.NotNil(t, queue)
	f.startTerm()
	require.True(t, f.waitForStatus(0, isDrained).Loss.IsRestore)
	f.requireEvents(receiver, 5)
	require.True(t, receiver.ListNotices()[0].Restore)
}

func TestHungDestinationDelaysNoOtherAndLearnsOfItsOverflow(t *testing.T) {
	t.Parallel()
	f, healthy, repaired := newFixture(t), new(notifytest.Receiver), new(notifytest.Receiver)
	hung := buildWebhook("hung", f.serveReceiver(&notifytest.Receiver{ChooseStatus: func(*notifytest.Document) int {
		<-t.Context().Done()
		return http.StatusServiceUnavailable
	}}))
	hung.MaxBacklog = 30
	f.addDestination(hung)
	f.addDestination(buildWebhook("healthy", f.serveReceiver(healthy)))
	f.startTerm()
	for range 4 {
		f.putObjects(25)
		f.waitForStatus(1, isDrained)
	}
	f.requireEvents(healthy, 100)
	var status statusapi.Status
	require.NoError(t, f.AddToStatus(&status))
	require.EqualValues(t, 70, status.EventDestinations[0].Loss.Count)
	require.Equal(t, "photostore notify clear-loss hung", status.Advice[0].Command)

	replaced := buildWebhook("hung", f.serveReceiver(repaired))
	f.commit(indexcmd.Command{
		UpdateDestination: &indexcmd.UpdateDestination{Name: "hung", Store: &replaced, IsForced: true},
	})
	require.NotNil(t, f.waitForStatus(0, isDrained).Loss)
	f.requireEvents(repaired, 30)
	notice := repaired.ListNotices()[0]
	require.Equal(t, []any{"photostore:EventsLost", 70}, []any{notice.Event, notice.Count})
	all, _ := healthy.ListEvents()
	require.True(t, notice.Since <= all[0].EventTime && all[69].EventTime <= notice.Until, notice)
}

func TestDiscardRemovesTheEventThatAReceiverRefuses(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	receiver := &notifytest.Receiver{ChooseStatus: func(document *notifytest.Document) int {
		if slices.ContainsFunc(document.Records, func(e notifytest.Event) bool { return e.S3.Object.Key == "key-6" }) {
			return http.StatusBadRequest
		}
		return http.StatusOK
	}}
	f.addDestination(buildWebhook("worker", f.serveReceiver(receiver)))
	f.putObjects(15)
	f.startTerm()
	f.waitForStatus(0, func(status statusapi.EventDestination) bool { return status.Backlog == 9 })
	f.commit(indexcmd.Command{UpdateDestination: &indexcmd.UpdateDestination{Name: "worker", DiscardCount: 1}})
	require.Nil(t, f.waitForStatus(0, isDrained).Loss)
	f.requireEvents(receiver, 14)
}

func TestDiscardOfTheLastPendingEventAcknowledgesThoseBehindIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	receiver := &notifytest.Receiver{ChooseStatus: func(document *notifytest.Document) int {
		if len(document.Records) > 0 && document.Records[0].S3.Object.Key == "key-0" {
			return http.StatusBadRequest
		}
		return http.StatusOK
	}}
	destination := buildWebhook("worker", f.serveReceiver(receiver))
	destination.Webhook.BatchSize, destination.Webhook.ConnectionCount = 1, 64
	f.addDestination(destination)
	f.putObjects(2)
	f.startTerm()
	f.waitForStatus(0, isFailing)
	f.requireEvents(receiver, 1)
	f.commit(indexcmd.Command{UpdateDestination: &indexcmd.UpdateDestination{Name: "worker", DiscardCount: 1}})
	f.waitForStatus(0, isDrained)
}

func TestWebhookVerifiesTLSFollowsNoRedirectAndShowsNoSecret(t *testing.T) {
	t.Parallel()
	f, receiver := newFixture(t), new(notifytest.Receiver)
	var authorization atomic.Value
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/moved" {
			http.Redirect(writer, request, "/", http.StatusTemporaryRedirect)
			return
		}
		authorization.Store(request.Header.Get("Authorization"))
		receiver.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	base := strings.Replace(server.URL, "//", "//hidden:hidden@", 1)
	untrusted, moved := buildWebhook("untrusted", base+"/hidden?hidden"), buildWebhook("moved", base+"/moved")
	trusted := buildWebhook("trusted", base)
	trusted.Authorities = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	moved.Authorities = trusted.Authorities
	for _, destination := range []model.Destination{untrusted, moved, trusted} {
		f.addDestination(destination)
	}
	f.putObjects(1)
	f.startTerm()
	statuses := []statusapi.EventDestination{f.waitForStatus(0, isFailing), f.waitForStatus(1, isFailing)}
	require.Contains(t, statuses[0].LastError, "certificate")
	require.Contains(t, statuses[1].LastError, "307")
	encoded, err := json.Marshal(append(statuses, f.waitForStatus(2, isDrained)))
	require.NoError(t, err)
	require.NotRegexp(t, "hidden|whsec", string(encoded))
	require.Equal(t, "Basic aGlkZGVuOmhpZGRlbg==", authorization.Load())
}

func TestInvalidDestinationsAreRefusedWithoutTheirSecrets(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil)
	server.Close()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for expected, edit := range map[string]func(*model.Destination){
		"the name":         func(d *model.Destination) { d.Name = "a:b" },
		"maximum backlog":  func(d *model.Destination) { d.MaxBacklog = 0 },
		"PEM":              func(d *model.Destination) { d.Authorities = []byte("hidden") },
		"webhook URL must": func(d *model.Destination) { d.Webhook.URL = "ftp://hidden@127.0.0.1" },
		"signing secret":   func(d *model.Destination) { d.Webhook.Secret = "hidden!" },
		"batch size":       func(d *model.Destination) { d.Webhook.BatchSize = 0 },
		"connections":      func(d *model.Destination) { d.Webhook.ConnectionCount = 257 },
		"either":           func(d *model.Destination) { d.Webhook = nil },
		"the topic":        func(d *model.Destination) { d.Webhook, d.Kafka = nil, &model.Kafka{Topic: "a b"} },
		"SASL": func(d *model.Destination) {
			d.Webhook, d.Kafka = nil, &model.Kafka{Topic: "a", Mechanism: "x"}
		},
		"1 to 65535":   func(d *model.Destination) { d.Webhook.URL = "http://hidden@127.0.0.1:99999" },
		"has no https": func(d *model.Destination) { d.Authorities = certificate },
		"the broker": func(d *model.Destination) {
			d.Webhook, d.Kafka = nil, &model.Kafka{Topic: "a", Brokers: []string{""}}
		},
		"port": func(d *model.Destination) {
			d.Webhook, d.Kafka = nil, &model.Kafka{Topic: "a", Brokers: []string{"127.0.0.1:x"}}
		},
	} {
		destination := buildWebhook("name", "http://127.0.0.1")
		edit(&destination)
		err := ValidateDestination(&destination)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hidden")
	}
}
