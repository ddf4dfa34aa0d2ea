package textfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestEachFormOfAFileHasTheSameValues(t *testing.T) {
	const plain = "# comment\nfirst\n\nsecond\n"
	encodeUTF16 := func(order unicode.Endianness) string {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(plain)
		require.NoError(t, err)
		return encoded
	}
	for name, content := range map[string]string{
		"plain":                plain,
		"byte order mark":      "\ufeff" + plain,
		"two marks":            "\ufeff\ufeff" + plain,
		"concatenated files":   "\ufeff# comment\nfirst\n\ufeff# comment\n\ufeffsecond",
		"CRLF":                 strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":                   strings.ReplaceAll(plain, "\n", "\r"),
		"whitespace":           "\t# comment\n first\u00a0\n  \nsecond \n \n",
		"zero-width space":     "\u200b# comment\nfirst\u200b\n\u200b\n\u202asecond\u202c\n",
		"UTF-16 little-endian": encodeUTF16(unicode.LittleEndian),
		"UTF-16 big-endian":    encodeUTF16(unicode.BigEndian),
	} {
		text, err := Read(strings.NewReader(content))
		require.NoError(t, err, name)
		assert.Equal(t, []Value{{2, "first"}, {4, "second"}}, ListValues(text), name)
	}
}

func FuzzNoValueIsACommentOrSpansLines(f *testing.F) {
	f.Add("\ufeff# comment\r\nvalue\r")
	f.Add("\xff\xfe#\x00\n\x00a\x00")
	f.Fuzz(func(t *testing.T, content string) {
		text, err := Read(strings.NewReader(content))
		require.NoError(t, err)
		for _, value := range ListValues(text) {
			require.NotRegexp(t, `^$|^[#\s\x{feff}]|[\r\n]`, value.Text)
		}
	})
}
