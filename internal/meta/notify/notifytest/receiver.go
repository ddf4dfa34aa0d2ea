// Package notifytest receives S3 events for tests and benchmarks. It decodes them with MinIO's client library, and
// verifies them with the reference library of Standard Webhooks.
package notifytest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/minio/minio-go/v7/pkg/notification"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// Secret is the signing secret that a Receiver expects.
const Secret = "whsec_dGhlIHNpZ25pbmcgc2VjcmV0IG9mIHRlc3Rz"

// Event is one record.
type Event = notification.Event

// Document is the body of a request, or the value of a Kafka record.
type Document struct {
	Records []Event
	// The remaining fields belong to the notice of a loss.
	Event, Since, Until string
	Count               int
	Restore             bool
}

// Receiver checks that the events of each key first arrive in the order of their sequencers, and that a repeated one
// is unchanged. The zero value is ready, and safe for concurrent use.
type Receiver struct {
	// ChooseStatus, unless nil, answers each request. Only a document with the status 200 is recorded.
	ChooseStatus func(*Document) int

	mutex          sync.Mutex
	events         []Event
	notices        []Document
	positions      map[string]int
	lastSequencers map[string]string
	violation      error
}

// ServeHTTP implements a webhook.
func (r *Receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		writer.WriteHeader(http.StatusBadRequest) // The sender has died.
		return
	}
	verifier, _ := standardwebhooks.NewWebhook(Secret)
	var document Document
	if err := errors.Join(verifier.Verify(body, request.Header), json.Unmarshal(body, &document)); err != nil {
		http.Error(writer, err.Error(), http.StatusUnauthorized)
		return
	}
	if r.ChooseStatus != nil {
		if status := r.ChooseStatus(&document); status != http.StatusOK {
			writer.WriteHeader(status)
			return
		}
	}
	r.RecordDocument(&document)
}

// RecordDocument accepts a document that has arrived in another way.
func (r *Receiver) RecordDocument(document *Document) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.positions == nil {
		r.positions, r.lastSequencers = map[string]int{}, map[string]string{}
	}
	if document.Event != "" {
		r.notices = append(r.notices, *document)
	}
	for _, event := range document.Records {
		key, sequencer := event.S3.Bucket.Name+"/"+event.S3.Object.Key, event.S3.Object.Sequencer
		if position, isRepeated := r.positions[sequencer]; isRepeated {
			if first := r.events[position]; fmt.Sprint(first) != fmt.Sprint(event) {
				r.violation = fmt.Errorf("one sequencer has the events %v and %v", first, event)
			}
			continue
		}
		if last := r.lastSequencers[key]; sequencer < last {
			r.violation = fmt.Errorf("the event %s of %s first arrived after %s", sequencer, key, last)
		}
		r.positions[sequencer], r.lastSequencers[key] = len(r.events), sequencer
		r.events = append(r.events, event)
	}
}

// ListEvents returns each event once, in the order of arrival, and a violation of the promises if there was one.
func (r *Receiver) ListEvents() ([]Event, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.events), r.violation
}

// ListNotices returns the notices of losses, with repetitions.
func (r *Receiver) ListNotices() []Document {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.notices)
}
