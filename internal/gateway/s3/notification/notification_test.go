package notification

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const (
	testQueue = "<Queue>arn:photostore:sqs::worker:webhook</Queue>"
	testEvent = "<Event>s3:ObjectRemoved:*</Event>"
)

func buildDocument(queues ...string) []byte {
	return []byte("<NotificationConfiguration><QueueConfiguration>" +
		strings.Join(queues, "</QueueConfiguration><QueueConfiguration>") +
		"</QueueConfiguration></NotificationConfiguration>")
}

func buildFilter(namesAndValues ...string) (filter string) {
	for position := 0; position < len(namesAndValues); position += 2 {
		filter += "<FilterRule><Name>" + namesAndValues[position] + "</Name><Value>" + namesAndValues[position+1] +
			"</Value></FilterRule>"
	}
	return "<Filter><S3Key>" + filter + "</S3Key></Filter>"
}

var validDocument = buildDocument(
	testQueue+testEvent+buildFilter("Prefix", "my+photos%2B/&lt;", "suffix", "100%"),
	"<Id>rule-1</Id><Queue>arn:aws:sqs:us-east-1:000000000000:kafka</Queue><Event>s3:LifecycleTransition</Event>"+
		"<Event>s3:ObjectCreated:Post</Event><Filter/>")

func TestRulesHaveDecodedFiltersAndUniqueIDs(t *testing.T) {
	t.Parallel()
	rules, _, err := Parse(validDocument)
	require.NoError(t, err)
	require.Equal(t, []model.NotificationRule{
		{
			ID: "rule-2", Destination: "worker", Events: 1<<model.EventDelete | 1<<model.EventDeleteMarker,
			Prefix: "my photos+/<", Suffix: "100%",
		},
		{ID: "rule-1", Destination: "kafka", Events: 1<<model.EventTransition | 1<<model.EventPost},
	}, rules)
	rules, document, err := Parse(BuildEmptyDocument())
	require.NoError(t, err)
	require.Empty(t, rules)
	require.Empty(t, document)
}

func TestWhatIsNotAppliedIsRefused(t *testing.T) {
	t.Parallel()
	const valid, invalid = testQueue + testEvent, model.CodeInvalidArgument
	for _, test := range []struct {
		document []byte
		expected model.Code
	}{
		{[]byte("<NotificationConfiguration><TopicConfiguration/></NotificationConfiguration>"), apierror.NotImplemented},
		{buildDocument(valid + "<Filter><S3Tags/></Filter>"), apierror.NotImplemented},
		{buildDocument(valid + "<Filter>tmp/</Filter>"), apierror.MalformedXML},
		{buildDocument(testQueue), apierror.MalformedXML},
		{buildDocument(testEvent), invalid},
		{buildDocument(testEvent + "<Queue>arn:aws:sns:us-east-1:000000000000:worker</Queue>"), invalid},
		{buildDocument(testQueue + "<Event>s3:ObjectAccessed:*</Event>"), invalid},
		{buildDocument(valid + buildFilter("prefix", "a", "Prefix", "b")), invalid},
		{buildDocument(valid + buildFilter("regex", "a")), invalid},
		{buildDocument(valid + buildFilter("prefix", strings.Repeat("a", 1025))), invalid},
		{buildDocument(valid + "<Id>" + strings.Repeat("a", 256) + "</Id>"), invalid},
		{buildDocument(valid+"<Id>a</Id>", valid+"<Id>a</Id>"), invalid},
	} {
		_, _, err := Parse(test.document)
		require.Equal(t, test.expected, model.CodeOf(err), "%s: %v", test.document, err)
	}
}

// A client must be able to write back the document that it has read.
func FuzzParse(f *testing.F) {
	f.Add(validDocument)
	f.Fuzz(func(t *testing.T, data []byte) {
		if rules, document, err := Parse(data); err == nil && len(rules) > 0 {
			sameRules, sameDocument, err := Parse(document)
			require.NoError(t, err)
			require.Equal(t, rules, sameRules)
			require.Equal(t, document, sameDocument)
		}
	})
}
