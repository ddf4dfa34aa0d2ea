package inventory

import (
	"io"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"
)

var csvFormat = fileFormat{extension: ".csv.gz", describeSchema: describeCSVSchema, writeFile: writeCSV}

func describeCSVSchema(columns []column) string {
	var names []string
	for _, column := range columns {
		names = append(names, column.csvName)
	}
	return strings.Join(names, ", ")
}

// writeCSV quotes every field, as S3 does. No value contains a quotation mark, because a key is URL-encoded.
func writeCSV(output io.Writer, columns []column, entries []entry) error {
	compressor := gzip.NewWriter(output)
	var line []byte
	for index := range entries {
		line = line[:0]
		for _, column := range columns {
			line = append(appendField(append(line, '"'), column.valueType, column.getValue(&entries[index])), '"', ',')
		}
		line[len(line)-1] = '\n'
		if _, err := compressor.Write(line); err != nil {
			return err
		}
	}
	return compressor.Close()
}

func appendField(line []byte, valueType columnType, value parquet.Value) []byte {
	switch {
	case value.IsNull():
		return line
	case valueType == typeKey:
		return append(line, escapeKey(string(value.ByteArray()))...)
	case valueType == typeBoolean:
		return strconv.AppendBool(line, value.Boolean())
	case valueType == typeInteger:
		return strconv.AppendInt(line, value.Int64(), 10)
	case valueType == typeTime:
		return time.UnixMilli(value.Int64()).UTC().AppendFormat(line, "2006-01-02T15:04:05.000Z")
	}
	return append(line, value.ByteArray()...)
}

// A space becomes %20, which every decoder reads back, while only some take a plus sign for a space.
var keyReplacer = strings.NewReplacer("+", "%20", "%2F", "/")

// escapeKey also encodes a leading hyphen, the only unreserved character with which a spreadsheet's formula can begin.
func escapeKey(key string) string {
	escaped := keyReplacer.Replace(url.QueryEscape(key))
	if rest, hasHyphen := strings.CutPrefix(escaped, "-"); hasHyphen {
		return "%2D" + rest
	}
	return escaped
}
