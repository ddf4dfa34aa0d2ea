package notify

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
)

// message is an event in the form in which a sink sends it.
type message struct {
	sequence uint64
	// time is change.Entry.Time.
	time int64
	// key is BUCKET/KEY. Messages with equal keys stay in order.
	key string
	// record is an element of the array Records.
	record []byte
}

// record is version 2 of the S3 event structure. The index knows neither the client's address nor the request's ID,
// but the SDKs' parsers require those fields.
type record struct {
	Version  string   `json:"eventVersion"`
	Source   string   `json:"eventSource"`
	Region   string   `json:"awsRegion"`
	Time     string   `json:"eventTime"`
	Name     string   `json:"eventName"`
	Identity identity `json:"userIdentity"`
	Request  struct {
		Address string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	Response struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion string `json:"s3SchemaVersion"`
		RuleID        string `json:"configurationId"`
		Bucket        struct {
			Name  string   `json:"name"`
			Owner identity `json:"ownerIdentity"`
			ARN   string   `json:"arn"`
		} `json:"bucket"`
		Object struct {
			Key       string `json:"key"`
			Size      *int64 `json:"size,omitempty"`
			ETag      string `json:"eTag,omitempty"`
			VersionID string `json:"versionId,omitempty"`
			Sequencer string `json:"sequencer"`
		} `json:"object"`
	} `json:"s3"`
	Lifecycle struct {
		Transition struct {
			StorageClass string `json:"destinationStorageClass"`
		} `json:"transitionEventData"`
	} `json:"lifecycleEventData,omitzero"`
}

type identity struct {
	PrincipalID string `json:"principalId"`
}

// storeName stands for the owner of every bucket, and for the author of a change that no access key has signed.
const storeName = "photostore"

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format("2006-01-02T15:04:05.000Z")
}

func encodeMessage(event *change.QueuedEvent, ids *model.IDCodec) message {
	r := record{
		Version: "2.1", Source: "aws:s3", Region: "us-east-1", Time: formatTime(event.Entry.Time),
		Name: event.Type.String(), Identity: identity{event.AccessKeyID},
	}
	if event.AccessKeyID == "" {
		r.Identity.PrincipalID = storeName
	}
	if event.Type >= model.EventExpiry {
		r.Version = "2.3"
	}
	if event.Type == model.EventTransition {
		r.Lifecycle.Transition.StorageClass = event.StorageClass.String()
	}
	r.Request.Address, r.S3.SchemaVersion, r.S3.RuleID = "0.0.0.0", "1.0", event.RuleID
	bucket, object := &r.S3.Bucket, &r.S3.Object
	bucket.Name, bucket.Owner, bucket.ARN = event.Bucket, identity{storeName}, "arn:aws:s3:::"+event.Bucket
	object.Key = strings.ReplaceAll(url.QueryEscape(event.Key), "%2F", "/")
	object.Sequencer = fmt.Sprintf("%012X%012X%06X", event.Entry.Lineage, event.Entry.Index, event.Position)
	if !event.IsDeleteMarker {
		object.Size, object.ETag = &event.Size, string(model.AppendETag(nil, event.MD5, event.PartCount))
	}
	if event.Version == model.NullVersion {
		object.VersionID = "null"
	} else if event.Version != 0 {
		object.VersionID = ids.FormatID(uint64(event.Version))
	}
	encoded, _ := json.Marshal(&r) // Strings and integers cannot fail.
	return message{
		sequence: event.Sequence, time: event.Entry.Time, key: event.Bucket + "/" + event.Key, record: encoded,
	}
}

// encodeBody returns the JSON document that has the records of messages.
func encodeBody(messages []message) []byte {
	const start, end = `{"Records":[`, `]}`
	size := len(start) + len(end)
	for _, m := range messages {
		size += len(m.record) + 1
	}
	body := append(make([]byte, 0, size), start...)
	for position, m := range messages {
		if position > 0 {
			body = append(body, ',')
		}
		body = append(body, m.record...)
	}
	return append(body, end...)
}

// encodeLossNotice has an empty array Records, so that a receiver which does not know the notice accepts it.
func encodeLossNotice(loss change.Loss) []byte {
	return fmt.Appendf(nil,
		`{"Records":[],"Event":"photostore:EventsLost","Count":%d,"Since":%q,"Until":%q,"Restore":%t}`,
		loss.Count, formatTime(loss.Since), formatTime(loss.Until), loss.IsRestore)
}
