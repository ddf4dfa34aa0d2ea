package xmldoc

import (
	"encoding/xml"
	"runtime"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

type testDocument struct {
	XMLName xml.Name `xml:"Root"`
	Key     []string
	Time    time.Time
	Filter  *struct{ Prefix string }
	Other   *Unsupported `xml:",any"`
}

func FuzzTextSurvivesRoundTrip(f *testing.F) {
	f.Add("a&b<c>]]>\"'\r\n\t ä", uint32(1007))
	f.Add("</Key><Key>injected", uint32(0))
	f.Fuzz(func(t *testing.T, text string, milliseconds uint32) {
		isOutsideXML := func(c rune) bool {
			return (c < ' ' && !strings.ContainsRune("\t\r\n", c)) || c == 0xfffe || c == 0xffff
		}
		if !utf8.ValidString(text) || strings.ContainsFunc(text, isOutsideXML) {
			t.Skip("XML 1.0 cannot carry the text")
		}
		builder := NewBuilder("Root", 0)
		builder.AddText("Key", text)
		builder.AddTime("Time", int64(milliseconds))
		var parsed testDocument
		require.NoError(t, Parse(builder.Finish(), &parsed))
		require.Equal(t, []string{text}, parsed.Key)
		require.Equal(t, int64(milliseconds-milliseconds%1000), parsed.Time.UnixMilli())
	})
}

func TestParseRefusesBadDocuments(t *testing.T) {
	for document, expectedCode := range map[string]model.Code{
		"":                                   apierror.MalformedXML,
		"<Root><Key>a</Root>":                apierror.MalformedXML,
		"<Root><Key>a</Key>":                 apierror.MalformedXML,
		"<Root><Filter>tmp/</Filter></Root>": apierror.MalformedXML,
		"<Root><Filter/><Filter/></Root>":    apierror.MalformedXML,
		"<Root><Filter><Prefix>a</Prefix><Prefix/></Filter></Root>":        apierror.MalformedXML,
		"<Root><Key>a<b/>c</Key></Root>":                                   apierror.MalformedXML,
		"<Root>" + strings.Repeat("<Key/>", defaultMaxCount+1) + "</Root>": apierror.MalformedXML,
		"<Other/>":                   apierror.MalformedXML,
		"<Root><Transition/></Root>": apierror.NotImplemented,
		`<!DOCTYPE Root [<!ENTITY e "x">]><Root><Key>&e;</Key></Root>`: apierror.MalformedXML,
		"<Root><Filter>" + strings.Repeat("<a>", maxDepth) +
			strings.Repeat("</a>", maxDepth) + "</Filter></Root>": apierror.MalformedXML,
		"<Root><Filter>" + strings.Repeat("<a/>", maxElementCount) +
			"</Filter></Root>": apierror.MalformedXML,
	} {
		require.Equal(t, expectedCode, model.CodeOf(Parse([]byte(document), &testDocument{})), "%.60s", document)
	}
}

func TestAttributesAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	for _, attribute := range []string{` a=""`, ` a=">"`, ` a='"'`, ` xmlns:a="b"`} {
		for _, prefix := range []string{"<Root", "<Root> <Key", "<Root><Key/><Key", "<Root><!-- --><Key"} {
			data := []byte(prefix + strings.Repeat(attribute, 300_000) + "/></Root>")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			require.ErrorContains(t, Parse(data, &testDocument{}), "a tag exceeds")
			runtime.ReadMemStats(&after)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)))
		}
	}
}
