package lifecycle

import (
	"encoding/xml"
	"testing"

	minio "github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/require"
)

func buildFilteredDocument(filter string) []byte {
	return []byte("<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status><Filter>" + filter +
		"</Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
}

// mc edits a configuration by decoding and encoding it with minio-go, which keeps one predicate outside And.
func TestFilterSurvivesEditByClient(t *testing.T) {
	const prefix, tag = "<Prefix>tmp/</Prefix>", "<Tag><Key>a</Key><Value>b</Value></Tag>"
	const lower, upper = "<ObjectSizeGreaterThan>5</ObjectSizeGreaterThan>", "<ObjectSizeLessThan>9</ObjectSizeLessThan>"
	for _, filter := range []string{
		"", prefix, tag, prefix + lower, prefix + tag, lower + upper, "<Prefix/>" + tag, "<Prefix/>" + upper,
		tag + "<Tag><Key>c</Key><Value>d</Value></Tag>", "<And>" + prefix + tag + "</And>",
	} {
		expected, stored, err := Parse(buildFilteredDocument(filter), "")
		require.NoError(t, err)
		storedByOlderRelease, err := NormalizeFilters(buildFilteredDocument(filter))
		require.NoError(t, err)
		for _, document := range [][]byte{stored, storedByOlderRelease} {
			var decoded minio.Configuration
			require.NoError(t, xml.Unmarshal(document, &decoded))
			edited, err := xml.Marshal(decoded)
			require.NoError(t, err)
			actual, _, err := Parse(edited, "")
			require.NoError(t, err)
			require.Equal(t, expected, actual, filter)
		}
	}
}

func TestPredicateThatClientsTakeAsAbsentIsRefused(t *testing.T) {
	for _, filter := range []string{"<ObjectSizeLessThan>0</ObjectSizeLessThan>", "<Tag><Key/><Value>a</Value></Tag>"} {
		_, _, err := Parse(buildFilteredDocument(filter), "")
		require.Error(t, err, filter)
		storedByOlderRelease, err := NormalizeFilters(buildFilteredDocument(filter))
		require.NoError(t, err)
		require.Contains(t, string(storedByOlderRelease), "<Status>Disabled</Status>")
	}
}

func TestStoredDocumentCanBeSentBack(t *testing.T) {
	_, stored, err := Parse(buildFilteredDocument(""), "varies_by_storage_class")
	require.NoError(t, err)
	_, _, err = Parse(stored, "")
	require.NoError(t, err)
}
