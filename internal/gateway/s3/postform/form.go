// Package postform parses the form of a browser upload and checks it against its POST policy.
package postform

import (
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// MaxFieldsSize bounds the bytes of a form that precede the file, which are read before the
// signature can be verified, and those that follow it. The parser reads up to 4 KiB ahead, so 60 KiB always fit.
const MaxFieldsSize = 64 << 10

// Form is a browser upload whose file has not been read yet.
type Form struct {
	// Fields are the fields that precede the file, by lower-case name. S3 ignores the later ones.
	// ${filename} is expanded in them, and templates holds them as sent.
	Fields, templates map[string]string
	// CheckLateField, unless nil, receives the name of each field after the file. Its error fails Read.
	CheckLateField func(name string) error

	source *io.LimitedReader
	parts  *multipart.Reader
	// file is nil once it has been read.
	file             io.Reader
	size             int64
	minSize, maxSize int64
}

// Parse reads a multipart/form-data body up to the start of the field named "file".
func Parse(contentType string, body io.Reader) (*Form, error) {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || mediaType != "multipart/form-data" {
		return nil, model.Errorf(apierror.MalformedPOSTRequest,
			"the Content-Type of a POST to a bucket must be multipart/form-data, not %.100q", contentType)
	}
	// The multipart reader returns io.EOF for the closing boundary, but also for a body that ends after
	// another boundary. With this suffix, the closing boundary is the only cause.
	terminated := io.MultiReader(body, strings.NewReader("\r\n"), endOfBody{})
	limited := &io.LimitedReader{R: terminated, N: MaxFieldsSize}
	form := &Form{templates: map[string]string{}, source: limited, maxSize: math.MaxInt64}
	form.parts = multipart.NewReader(limited, parameters["boundary"])
	switch fileName, err := form.readFields(); {
	case err == nil:
		limited.N = math.MaxInt64
		return form, form.expandFields(fileName)
	case limited.N == 0:
		return nil, model.Errorf(apierror.MaxPostPreDataLengthExceeded,
			"the form fields before the file exceed %d bytes", MaxFieldsSize)
	default:
		return nil, model.Errorf(apierror.MalformedPOSTRequest, "the form is not valid: %.200s", err)
	}
}

var errEndOfBody = errors.New("the body has no closing boundary")

// endOfBody is an io.Reader that fails with errEndOfBody.
type endOfBody struct{}

func (endOfBody) Read([]byte) (int, error) { return 0, errEndOfBody }

func (f *Form) readFields() (fileName string, err error) {
	for {
		part, err := f.parts.NextRawPart()
		if errors.Is(err, io.EOF) {
			return "", errors.New(`it has no field named "file"`)
		} else if err != nil {
			return "", err
		}
		escapeFinalBackslash(part)
		name := strings.ToLower(part.FormName())
		if name == "file" {
			f.file, fileName = part, part.FileName()
			return fileName[strings.LastIndexByte(fileName, '\\')+1:], nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return "", err
		}
		switch previous, isRepeated := f.templates[name]; {
		case !isRepeated:
			f.templates[name] = string(value)
		case isListField(name):
			f.templates[name] = previous + "," + string(value)
		case previous != string(value):
			return "", errors.New("it has two values for the field " + name)
		}
	}
}

// escapeFinalBackslash repairs the Content-Disposition of a file name that ends in a backslash. A browser does
// not escape it, so the parser would take the closing quotation mark for text.
func escapeFinalBackslash(part *multipart.Part) {
	disposition := part.Header.Get("Content-Disposition")
	if start, hasBackslash := strings.CutSuffix(disposition, `\"`); hasBackslash {
		if _, _, err := mime.ParseMediaType(disposition); err != nil {
			part.Header.Set("Content-Disposition", start+`\\"`)
		}
	}
}

// isListField reports whether a field may repeat. As in S3, the policy applies to the joined values.
func isListField(name string) bool {
	return strings.HasPrefix(name, "x-amz-meta-") || strings.HasPrefix(name, "x-ignore-") ||
		name == "cache-control" || name == "content-encoding" || name == "content-language"
}

// expandFields fills f.Fields from f.templates.
func (f *Form) expandFields(fileName string) error {
	const variable = "${filename}"
	f.Fields = map[string]string{}
	insertedSize := 0
	for name, template := range f.templates {
		text := fileName
		if name == "tagging" {
			text = html.EscapeString(fileName) // The field is an XML document.
		}
		insertedSize += strings.Count(template, variable) * len(text)
		if insertedSize > MaxFieldsSize {
			return model.Errorf(apierror.MaxPostPreDataLengthExceeded,
				"%s expands to more than %d bytes", variable, MaxFieldsSize)
		}
		f.Fields[name] = strings.ReplaceAll(template, variable, text)
	}
	return nil
}

// GetKey returns the object key that the form names.
func (f *Form) GetKey() (string, error) {
	key := f.Fields["key"]
	if key == "" {
		return "", model.Errorf(model.CodeInvalidArgument, "the form needs a field named key before the file")
	}
	return key, nil
}

// Read reads the file. It fails instead of ending if the size is outside the policy's range, or
// the rest of the form is incomplete.
func (f *Form) Read(buffer []byte) (int, error) {
	if f.file == nil {
		return 0, io.EOF
	}
	count, err := f.file.Read(buffer)
	f.size += int64(count)
	isComplete := errors.Is(err, io.EOF)
	switch {
	case f.size > f.maxSize:
		return 0, model.Errorf(model.CodeEntityTooLarge, "the file exceeds the policy's maximum of %d bytes", f.maxSize)
	case isComplete && f.size < f.minSize:
		return 0, model.Errorf(apierror.EntityTooSmall,
			"the file has %d bytes, and the policy's minimum is %d", f.size, f.minSize)
	case err != nil && !isComplete:
		return 0, model.Errorf(model.CodeIncompleteBody, "the form ended within the file: %.200s", err)
	case isComplete:
		if err := f.discardRest(); err != nil {
			return 0, model.Errorf(apierror.MalformedPOSTRequest, "the form is not valid after the file: %.200s", err)
		}
		f.file = nil
	}
	return count, err
}

// discardRest reads the fields after the file, the closing boundary and the rest of the body.
func (f *Form) discardRest() (err error) {
	f.source.N = MaxFieldsSize
	for err == nil {
		var part *multipart.Part
		part, err = f.parts.NextRawPart()
		if err == nil && f.CheckLateField != nil {
			escapeFinalBackslash(part)
			err = f.CheckLateField(part.FormName())
		}
	}
	if errors.Is(err, io.EOF) {
		_, err = io.Copy(io.Discard, f.source)
		if errors.Is(err, errEndOfBody) {
			return nil
		}
	}
	if f.source.N == 0 {
		return fmt.Errorf("it exceeds %d bytes", MaxFieldsSize)
	}
	return err
}
