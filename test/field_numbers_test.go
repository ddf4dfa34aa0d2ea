package test

import (
	"cmp"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// fieldNumbersPath has one line for each CBOR field that ever existed: the type, the field's number or
// its position in an array, and its name. After a rename, edit the line. Never remove one.
const fieldNumbersPath = "testdata/field_numbers.txt"

var addsFieldNumbers = flag.Bool("add-field-numbers", false, "add the new CBOR fields to "+fieldNumbersPath)

// cborField is one field of a stored or transmitted struct.
type cborField struct{ typeName, number, name string }

func (f cborField) getSlot() string { return f.typeName + " " + f.number }

// listStructFields includes the fields of embedded structs, whose numbers share one map with the others. definitions
// has every struct, by package and name.
func listStructFields(
	typeName string, definition *ast.StructType, definitions map[string]*ast.StructType,
) (fields []cborField) {
	isArray := false
	for _, field := range definition.Fields.List {
		var tag string
		if field.Tag != nil {
			tag = reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor")
		}
		names := field.Names
		if names == nil {
			embeddedName := types.ExprString(field.Type)
			names = []*ast.Ident{ast.NewIdent(embeddedName)}
			packageName, _, _ := strings.Cut(typeName, ".")
			embedded := cmp.Or(definitions[embeddedName], definitions[packageName+"."+embeddedName])
			if embedded != nil && tag == "" && !isArray {
				fields = append(fields, listStructFields(typeName, embedded, definitions)...)
			}
		}
		for _, name := range names {
			switch number, options, _ := strings.Cut(tag, ","); {
			case options == "toarray":
				isArray = true
			case isArray && tag != "-" && (field.Names == nil || name.IsExported()):
				fields = append(fields, cborField{typeName, fmt.Sprintf("[%02d]", len(fields)), name.Name})
			case strings.Contains(options, "keyasint"):
				fields = append(fields, cborField{typeName, fmt.Sprintf("%03s", number), name.Name})
			}
		}
	}
	return fields
}

func listCBORFields(t *testing.T) (fields []cborField) {
	root := filepath.Join(harness.GetRepositoryRoot(), "internal")
	definitions := map[string]*ast.StructType{}
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			specification, isType := node.(*ast.TypeSpec)
			if !isType {
				continue
			}
			if definition, isStruct := specification.Type.(*ast.StructType); isStruct {
				definitions[file.Name.Name+"."+specification.Name.Name] = definition
			}
		}
		return nil
	}))
	for typeName, definition := range definitions {
		fields = append(fields, listStructFields(typeName, definition, definitions)...)
	}
	return fields
}

// A number that changes, or is used again, makes a node misread what an older one stored or sent.
func TestCBORFieldNumbersNeverChange(t *testing.T) {
	content, err := os.ReadFile(fieldNumbersPath)
	require.NoError(t, err)
	namesBySlot, numbersByName := map[string]string{}, map[string]string{}
	for line := range strings.Lines(string(content)) {
		words := strings.Fields(line)
		require.Len(t, words, 3, line)
		namesBySlot[words[0]+" "+words[1]] = words[2]
		numbersByName[words[0]+"."+words[2]] = words[1]
	}
	fields := listCBORFields(t)
	require.NotEmpty(t, fields)
	for _, field := range fields {
		name, isSlotRecorded := namesBySlot[field.getSlot()]
		number, isNameRecorded := numbersByName[field.typeName+"."+field.name]
		switch {
		case isSlotRecorded:
			assert.Equal(t, name, field.name, "%s belongs to another field", field.getSlot())
		case isNameRecorded:
			assert.Equal(t, number, field.number, "%s.%s has a new number", field.typeName, field.name)
		default:
			assert.True(t, *addsFieldNumbers,
				"%s.%s is new: run go test ./test -run CBOR -add-field-numbers", field.typeName, field.name)
			namesBySlot[field.getSlot()] = field.name
		}
	}
	if *addsFieldNumbers && !t.Failed() {
		var updated []byte
		for _, slot := range slices.Sorted(maps.Keys(namesBySlot)) {
			updated = fmt.Appendln(updated, slot, namesBySlot[slot])
		}
		require.NoError(t, os.WriteFile(fieldNumbersPath, updated, 0o644))
	}
}
