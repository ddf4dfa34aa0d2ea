package sigv4

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"photostore/internal/cluster/model"
)

const (
	// maxLineSize bounds a chunk header or a trailer line. Larger reads of data bypass the buffer.
	maxLineSize = 1024
	// maxTrailerLineCount allows for a trailer, its signature and the empty lines that clients add.
	maxTrailerLineCount = 8
)

// chunkReader decodes the aws-chunked encoding:
//
//	HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF    (repeated)
//	0[;chunk-signature=SIGNATURE] CRLF
//	[NAME:VALUE CRLF [x-amz-trailer-signature:SIGNATURE CRLF]] CRLF
//
// Each signature covers the previous one, so chunks cannot be reordered or dropped. Memory use
// does not depend on the chunk size. Read must not be called again after an error.
type chunkReader struct {
	source *bufio.Reader
	// signature and hash are nil if the chunks are unsigned.
	signature         *Signature
	hash              hash.Hash
	previousSignature string
	chunkSignature    string

	hasOpenChunk  bool
	remainingSize uint64
	trailerName   string
	trailerValue  string
}

func newChunkReader(source io.Reader, signature *Signature, trailerName string) *chunkReader {
	reader := &chunkReader{
		source: bufio.NewReaderSize(source, maxLineSize), signature: signature, trailerName: trailerName,
	}
	if signature != nil {
		reader.hash, reader.previousSignature = sha256.New(), signature.value
	}
	return reader
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if r.remainingSize == 0 {
		if err := r.advanceChunk(); err != nil {
			return 0, err
		}
	}
	count, err := r.source.Read(buffer[:min(uint64(len(buffer)), r.remainingSize)])
	r.remainingSize -= uint64(count)
	if r.hash != nil {
		r.hash.Write(buffer[:count])
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// advanceChunk ends the open chunk and starts the next. It returns io.EOF after a valid last chunk.
func (r *chunkReader) advanceChunk() error {
	if r.hasOpenChunk {
		line, err := r.readRequiredLine()
		if err != nil {
			return err
		}
		if line != "" {
			return model.Errorf(model.CodeIncompleteBody, "A chunk is longer than its declared size.")
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readRequiredLine()
	if err != nil {
		return err
	}
	sizeText, extension, _ := strings.Cut(line, ";")
	r.remainingSize, err = strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return model.Errorf(model.CodeIncompleteBody, "The chunk size %.32q is not a hexadecimal number.", sizeText)
	}
	r.chunkSignature, r.hasOpenChunk = strings.TrimPrefix(extension, "chunk-signature="), true
	if r.remainingSize > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (r *chunkReader) verifyChunk() error {
	if r.signature == nil {
		return nil
	}
	if !r.signature.key.matchesDigest(r.chunkSignature, r.hash.Sum(nil),
		algorithmV4+"-PAYLOAD", r.signature.timestamp, r.signature.scope, r.previousSignature, emptySHA256) {
		return newMismatchError("chunk")
	}
	r.hash.Reset()
	r.previousSignature = r.chunkSignature
	return nil
}

// readTrailer consumes the rest of the body.
func (r *chunkReader) readTrailer() error {
	var trailerSignature string
	for range maxTrailerLineCount {
		line, err := r.readLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		switch name, value = strings.ToLower(name), strings.TrimSpace(value); {
		case line == "":
		case name == "x-amz-trailer-signature":
			trailerSignature = value
		case name != "" && name == r.trailerName && r.trailerValue == "":
			r.trailerValue = value
		default:
			return model.Errorf(CodeMalformedTrailer,
				"The trailer %.64q is repeated or is not announced in x-amz-trailer.", name)
		}
		if errors.Is(err, io.EOF) {
			return r.verifyTrailer(trailerSignature)
		}
	}
	return model.Errorf(CodeMalformedTrailer, "The trailer has more than %d lines.", maxTrailerLineCount)
}

func (r *chunkReader) verifyTrailer(trailerSignature string) error {
	if r.trailerName == "" {
		return nil
	}
	if r.trailerValue == "" {
		return model.Errorf(CodeMalformedTrailer,
			"The trailer %.64q is announced in x-amz-trailer but is missing.", r.trailerName)
	}
	if r.signature == nil {
		return nil
	}
	digest := sha256.Sum256([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
	if !r.signature.key.matchesDigest(trailerSignature, digest[:],
		algorithmV4+"-TRAILER", r.signature.timestamp, r.signature.scope, r.previousSignature) {
		return newMismatchError("trailer")
	}
	return nil
}

// readLine returns a line without its terminator. With io.EOF the line had none.
func (r *chunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", model.Errorf(model.CodeIncompleteBody,
			"A chunk header or trailer is longer than %d bytes.", maxLineSize)
	}
	return strings.TrimRight(string(line), "\r\n"), err
}

func (r *chunkReader) readRequiredLine() (string, error) {
	line, err := r.readLine()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return line, err
}
