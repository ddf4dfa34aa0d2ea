package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// maxFieldCount bounds what a parser keeps between requests.
const maxFieldCount = 24

// parser parses the usual request into reused memory, with one allocation for the header's text.
//
// It accepts only a subset of HTTP/1.1 that has a single reading, and never refuses a request:
// whatever it does not accept goes to http.ReadRequest. For what it accepts, its result equals that
// of http.ReadRequest, which FuzzParserAgreesWithNetHTTP checks. The subset has:
//
//   - a method that S3 uses, a target that starts with a slash, and the version HTTP/1.1;
//   - lines that end with CR LF, are not folded, and have no other control characters;
//   - distinct field names of letters, digits and hyphens, with Host and without Transfer-Encoding.
type parser struct {
	request http.Request
	url     url.URL
	header  http.Header
	// values backs the one-element slices of header.
	values [maxFieldCount]string
	body   sizedBody
}

// parseRequest takes a header without its final empty line, and the reader of the bytes after that
// line. It returns nil if the header is outside the subset. The result is valid until the next call.
func (p *parser) parseRequest(text string, bodySource *bufio.Reader) *http.Request {
	// A handler may have added fields, and a map never shrinks.
	if p.header == nil || len(p.header) > maxFieldCount {
		p.header = http.Header{}
	}
	clear(p.header)
	p.request = http.Request{
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, URL: &p.url, Header: p.header, Body: http.NoBody,
	}
	line, text, isValid := cutLine(text)
	isValid = isValid && p.parseRequestLine(line)
	for isValid && text != "" {
		line, text, isValid = cutLine(text)
		isValid = isValid && p.parseField(line)
	}
	if !isValid || p.request.Host == "" {
		return nil
	}
	if p.request.ContentLength > 0 {
		p.body = sizedBody{source: bodySource, remainingSize: p.request.ContentLength}
		p.request.Body = &p.body
	}
	return &p.request
}

// cutLine fails unless text starts with a line that has no control character before its CR LF.
func cutLine(text string) (line, rest string, isValid bool) {
	end := findControlCharacter(text)
	rest, isValid = strings.CutPrefix(text[end:], "\r\n")
	return text[:end], rest, isValid
}

// findControlCharacter returns the index of the first byte below a space or equal to DEL, or len(text).
func findControlCharacter(text string) (index int) {
	// Skip eight printable ASCII bytes at a time. A byte below 0x20 sets its high bit in the
	// difference, and one above 0x7e in the sum or in the difference.
	const ones = 0x0101010101010101
	for ; index+8 <= len(text); index += 8 {
		part := text[index : index+8]
		word := uint64(part[0]) | uint64(part[1])<<8 | uint64(part[2])<<16 | uint64(part[3])<<24 |
			uint64(part[4])<<32 | uint64(part[5])<<40 | uint64(part[6])<<48 | uint64(part[7])<<56
		if ((word-' '*ones)|(word+ones))&(0x80*ones) != 0 {
			break
		}
	}
	for index < len(text) && text[index] >= ' ' && text[index] != 0x7f {
		index++
	}
	return index
}

func (p *parser) parseRequestLine(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete:
	default:
		return false
	}
	if version != "HTTP/1.1" || !strings.HasPrefix(target, "/") {
		return false
	}
	p.request.Method, p.request.RequestURI = method, target
	path, query, hasQuery := strings.Cut(target, "?")
	if isPlainPath(path) && (query != "" || !hasQuery) {
		p.url = url.URL{Path: path, RawQuery: query}
		return true
	}
	var err error
	p.request.URL, err = url.ParseRequestURI(target)
	return err == nil
}

// isPlainPathByte marks the bytes that net/url neither decodes nor encodes in a path.
var isPlainPathByte = func() (table [256]bool) {
	for _, character := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~/$&+,:;=@" {
		table[character] = true
	}
	return table
}()

func isPlainPath(path string) bool {
	for index := range len(path) {
		if !isPlainPathByte[path[index]] {
			return false
		}
	}
	return true
}

func (p *parser) parseField(line string) bool {
	rawName, value, hasColon := strings.Cut(line, ":")
	name := canonicalizeName(rawName)
	if !hasColon || name == "" {
		return false
	}
	value = strings.Trim(value, " ")
	switch name {
	case "Host":
		isFirst := p.request.Host == ""
		p.request.Host = value
		return isFirst && value != ""
	case "Content-Length":
		size, err := strconv.ParseUint(value, 10, 63)
		if err != nil {
			return false
		}
		p.request.ContentLength = int64(size)
	case "Connection":
		p.request.Close = value == "close"
		if !p.request.Close && value != "keep-alive" && value != "Keep-Alive" {
			return false
		}
	case "Transfer-Encoding":
		return false
	}
	index := len(p.header)
	if index == maxFieldCount {
		return false
	}
	p.values[index] = value
	p.header[name] = p.values[index : index+1 : index+1]
	isDistinct := len(p.header) > index
	return isDistinct
}

// canonicalizeName returns "" unless name consists of letters, digits and hyphens.
func canonicalizeName(name string) string {
	// Spare the usual names a scan and, in the lower case of some SDKs, an allocation.
	switch name {
	case "Host", "Authorization", "X-Amz-Date", "X-Amz-Content-Sha256", "Content-Length", "Content-Type", "User-Agent":
		return name
	case "x-amz-date":
		return "X-Amz-Date"
	case "x-amz-content-sha256":
		return "X-Amz-Content-Sha256"
	}
	for index := range len(name) {
		character := name[index]
		isLetter, isDigit := 'a' <= character|0x20 && character|0x20 <= 'z', '0' <= character && character <= '9'
		if !isLetter && !isDigit && character != '-' {
			return ""
		}
	}
	return http.CanonicalHeaderKey(name)
}

// sizedBody is a body with a Content-Length. As in net/http, io.EOF comes with its last bytes.
type sizedBody struct {
	source        *bufio.Reader
	remainingSize int64
}

func (b *sizedBody) Read(data []byte) (int, error) {
	count, err := b.source.Read(data[:min(int64(len(data)), b.remainingSize)])
	b.remainingSize -= int64(count)
	switch {
	case b.remainingSize == 0:
		return count, io.EOF
	case err == io.EOF:
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (*sizedBody) Close() error { return nil }
