package bench

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
)

// responseHead holds the parts of an HTTP/1.1 response head that the generator uses.
// http.ReadResponse would allocate a map and strings for every header.
type responseHead struct {
	status int
	// contentLength is -1 if the header is absent.
	contentLength int64
	chunked       bool
	closes        bool
}

func readResponseHead(reader *bufio.Reader) (responseHead, error) {
	head := responseHead{contentLength: -1}
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return head, err
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return head, fmt.Errorf("malformed status line %.40q", line)
	}
	head.status, err = strconv.Atoi(string(line[9:12]))
	if err != nil || head.status < http.StatusOK {
		return head, fmt.Errorf("unexpected status line %.40q", line)
	}
	head.closes = line[7] == '0'
	for {
		line, err = reader.ReadSlice('\n')
		if err != nil {
			return head, err
		}
		name, value, isHeader := bytes.Cut(line, []byte(":"))
		if !isHeader {
			return head, nil
		}
		value = bytes.TrimSpace(value)
		switch {
		case equalsToken(name, "content-length"):
			head.contentLength, err = strconv.ParseInt(string(value), 10, 64)
			if err != nil || head.contentLength < 0 {
				return head, fmt.Errorf("malformed Content-Length %.40q", value)
			}
		case equalsToken(name, "transfer-encoding"):
			head.chunked = equalsToken(value, "chunked")
		case equalsToken(name, "connection"):
			head.closes = equalsToken(value, "close")
		}
	}
}

func equalsToken(text []byte, token string) bool {
	return len(text) == len(token) && bytes.EqualFold(text, []byte(token))
}

// readResponseBody passes the body to consume in pieces, using buffer. A body that ends early is
// an error.
func readResponseBody(reader *bufio.Reader, head *responseHead, buffer []byte, consume func([]byte)) error {
	if !head.chunked && head.contentLength >= 0 {
		for remaining := head.contentLength; remaining > 0; {
			count, err := reader.Read(buffer[:min(int64(len(buffer)), remaining)])
			if err != nil {
				return fmt.Errorf("read the last %d bytes of the body: %w", remaining, err)
			}
			consume(buffer[:count])
			remaining -= int64(count)
		}
		return nil
	}
	var body io.Reader = reader
	if head.chunked {
		body = httputil.NewChunkedReader(reader)
	} else {
		head.closes = true
	}
	for {
		count, err := body.Read(buffer)
		consume(buffer[:count])
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	for inTrailer := head.chunked; inTrailer; {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return err
		}
		inTrailer = len(line) > len("\r\n")
	}
	return nil
}
