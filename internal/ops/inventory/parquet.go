package inventory

import (
	"fmt"
	"io"
	"reflect"

	"github.com/parquet-go/parquet-go"
)

const parquetSchemaName = "s3.inventory"

var parquetFormat = fileFormat{extension: ".parquet", describeSchema: describeParquetSchema, writeFile: writeParquet}

// parquetTypes has, for each columnType, its declaration in the manifest and its Go type and tag for the library.
var parquetTypes = [...]struct {
	declaration string
	goType      reflect.Type
	tag         string
}{
	typeText:    {"binary %s (STRING)", reflect.TypeFor[string](), ""},
	typeKey:     {"binary %s (STRING)", reflect.TypeFor[string](), ""},
	typeBoolean: {"boolean %s", reflect.TypeFor[bool](), ""},
	typeInteger: {"int64 %s", reflect.TypeFor[int64](), ""},
	typeTime:    {"int64 %s (TIMESTAMP(MILLIS,true))", reflect.TypeFor[int64](), ",timestamp(millisecond)"},
}

func describeParquetSchema(columns []column) string {
	text := "message " + parquetSchemaName + " {"
	for index, column := range columns {
		repetition := "optional"
		if index < requiredColumnCount {
			repetition = "required"
		}
		text += fmt.Sprintf("  %s "+parquetTypes[column.valueType].declaration+";", repetition, column.parquetName)
	}
	return text + "}"
}

// buildParquetSchema goes through a struct type, because parquet.Group would sort the columns by name.
func buildParquetSchema(columns []column) *parquet.Schema {
	var fields []reflect.StructField
	for index, column := range columns {
		described := parquetTypes[column.valueType]
		tag := column.parquetName + described.tag
		if index >= requiredColumnCount {
			tag += ",optional"
		}
		fields = append(fields, reflect.StructField{
			Name: column.csvName, Type: described.goType, Tag: reflect.StructTag(`parquet:"` + tag + `"`),
		})
	}
	return parquet.NewSchema(parquetSchemaName, parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))
}

func writeParquet(output io.Writer, columns []column, entries []entry) error {
	const rowsPerWrite = 256
	writer := parquet.NewWriter(output, buildParquetSchema(columns), parquet.Compression(&parquet.Snappy))
	rows := make([]parquet.Row, rowsPerWrite)
	for ; len(entries) > 0; entries = entries[len(rows):] {
		rows = rows[:min(len(rows), len(entries))]
		for index := range rows {
			rows[index] = appendValues(rows[index][:0], columns, &entries[index])
		}
		if _, err := writer.WriteRows(rows); err != nil {
			return err
		}
	}
	return writer.Close()
}

func appendValues(row parquet.Row, columns []column, version *entry) parquet.Row {
	for index, column := range columns {
		value, definitionLevel := column.getValue(version), 0
		if index >= requiredColumnCount && !value.IsNull() {
			definitionLevel = 1
		}
		row = append(row, value.Level(0, definitionLevel, index))
	}
	return row
}
