package textpack

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const uuid = "1b4e28ba-2fa1-4d2e-883f-0016d3cca427"

var storedExamples = []struct{ text, reference, packed string }{
	{"photo.jpg", "", "photo.jpg"},
	{"a\xffb", "", "a\xff\x00b"},
	{"x=0123456789abc;", "", "x=\xff\x02\x0d\x01\x23\x45\x67\x89\xab\xc0;"},
	{"0123456789ABCD", "", "\xff\x03\x0e\x01\x23\x45\x67\x89\xab\xcd"},
	{"2026-06-14T15:30:12Z", "", "\xff\x04\x14\x20\x26\xa0\x6a\x14\xe1\x5c\x30\xc1\x2f"},
	{uuid + ".jpg", "", "\xff\x05\x08\x1b\x4e\x28\xba\x2f\xa1\x4d\x2e\x88\x3f\x00\x16\xd3\xcc\xa4\x27.jpg"},
	{strings.ToUpper(uuid[7:]), "", "\xff\x06\x01\xa0\x2f\xa1\x4d\x2e\x88\x3f\x00\x16\xd3\xcc\xa4\x27"},
	{`name="holiday photo.jpg"`, "albums/holiday photo.jpg", "name=\"\xff\x01\x11\x07\x00\""},
}

func TestTokensHaveTheirStoredForm(t *testing.T) {
	t.Parallel()
	for _, example := range storedExamples {
		text, err := AppendText(nil, []byte(example.packed), []byte(example.reference))
		require.NoError(t, err)
		require.Equal(t, example.text, string(text))
		require.Equal(t, example.packed, string(AppendPacked(nil, text, []byte(example.reference))))
	}
}

func TestMalformedTokensAreRefused(t *testing.T) {
	t.Parallel()
	for _, packed := range []string{
		"\xff", "\xff\x02", "\xff\x02\x03\x12", "\xff\x05\x00\x12", "\xff\x08\x00",
		"\xff\x01\x01\x00", "\xff\x01\x02\x02\x00",
	} {
		_, err := AppendText(nil, []byte(packed), []byte("key"))
		require.ErrorIs(t, err, ErrMalformed, "%q", packed)
	}
}

func FuzzPackedTextDecodesToItself(f *testing.F) {
	for _, example := range storedExamples {
		f.Add([]byte(example.text), []byte(example.reference))
		f.Add([]byte(example.packed), []byte(example.reference))
	}
	f.Add([]byte(strings.Repeat("a", 240)+uuid+strings.Repeat("7", 600)+uuid), []byte("a/"+uuid+"/"+uuid))
	f.Add([]byte("12345678-1234-1234-1234-123456789012"), []byte(nil))
	f.Fuzz(func(t *testing.T, text, reference []byte) {
		_, _ = AppendText(nil, text, reference) // Arbitrary input must not panic.
		decoded, err := AppendText([]byte("prefix"), AppendPacked(nil, text, reference), reference)
		require.NoError(t, err)
		require.Equal(t, "prefix"+string(text), string(decoded))
	})
}
