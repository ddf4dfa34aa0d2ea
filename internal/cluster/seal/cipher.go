package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"photostore/internal/cluster/model"
)

const (
	keySize   = 32
	nonceSize = 12
)

// nonceKind is the last byte of a nonce.
type nonceKind byte

const (
	kindInnerBlock nonceKind = iota
	kindLastBlock
	kindDescriptor
)

// Cipher seals or opens one blob. It is not safe for concurrent use.
type Cipher struct {
	seal        model.Seal
	aead        cipher.AEAD
	contentSize int
	// nonce is a field because a local array would escape to the heap for each block.
	nonce [nonceSize]byte
}

// GenerateCipher returns the cipher of a new blob with contentSize bytes. Sealing two different
// contents or descriptors with it would reveal both.
func GenerateCipher(key *model.DataKey, contentSize int) *Cipher {
	seal := model.Seal{Key: key.ID}
	rand.Read(seal.Salt[:])
	return NewCipher(key, seal, contentSize)
}

// NewCipher returns the cipher that opens a blob with contentSize bytes. key is the one that seal names.
func NewCipher(key *model.DataKey, seal model.Seal, contentSize int) *Cipher {
	blobKey := deriveBlobKey(&key.Secret, &seal.Salt)
	return &Cipher{
		seal: seal, contentSize: contentSize,
		aead: requireSuccess(cipher.NewGCM(requireSuccess(aes.NewCipher(blobKey[:])))),
	}
}

// requireSuccess is for constructors that fail only for invalid sizes, which are constants here.
func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		panic(fmt.Errorf("create a cipher: %w", err))
	}
	return value
}

// GetSeal returns what a manifest stores in order to open the blob.
func (c *Cipher) GetSeal() model.Seal { return c.seal }

func (c *Cipher) getLastIndex() int { return max(c.contentSize-1, 0) / model.BlockContentSize }

func (c *Cipher) buildNonce(index int, kind nonceKind) []byte {
	binary.BigEndian.PutUint32(c.nonce[nonceSize-5:], uint32(index))
	c.nonce[nonceSize-1] = byte(kind)
	return c.nonce[:]
}

func (c *Cipher) buildBlockNonce(index int) []byte {
	if index == c.getLastIndex() {
		return c.buildNonce(index, kindLastBlock)
	}
	return c.buildNonce(index, kindInnerBlock)
}

// SealBlock encrypts the content of the block at index where it is, and appends the tag. The
// capacity of content must have room for the tag.
func (c *Cipher) SealBlock(index int, content []byte) []byte {
	return c.SealBlockInto(content, index, content)
}

// SealBlockInto is SealBlock with the result in the memory of target, whose capacity must have room for it.
func (c *Cipher) SealBlockInto(target []byte, index int, content []byte) []byte {
	return c.aead.Seal(target[:0:len(content)+model.SealTagSize], c.buildBlockNonce(index), content, nil)
}

// Clone returns a cipher with which another goroutine may seal other blocks of the same blob.
func (c *Cipher) Clone() *Cipher { return new(*c) }

// OpenBlock verifies and decrypts the block at index where it is, and returns its content. A caller
// that receives each block directly behind the previous block's content never moves a byte.
// It fails with model.CodeBlobCorrupt, and then leaves block unspecified.
func (c *Cipher) OpenBlock(index int, block []byte) ([]byte, error) {
	content, err := c.aead.Open(block[:0], c.buildBlockNonce(index), block, nil)
	if err != nil {
		return nil, model.Errorf(model.CodeBlobCorrupt,
			"block %d fails authentication under data key %s", index, c.seal.Key)
	}
	return content, nil
}

// Seal replaces the blob's whole content by the sealed blob, in the same memory. The capacity of
// content must be at least model.ComputeSealedSize(len(content)).
func (c *Cipher) Seal(content []byte) []byte {
	if len(content) != c.contentSize {
		panic(fmt.Sprintf("seal: the content has %d bytes, expected %d", len(content), c.contentSize))
	}
	sealed := content[:model.ComputeSealedSize(len(content))]
	// Each block moves up by the tags before it, so the last one goes first.
	for index := c.getLastIndex(); index >= 0; index-- {
		start := index * model.BlockContentSize
		source := content[start:min(start+model.BlockContentSize, len(content))]
		block := sealed[index*model.SealedBlockSize:]
		c.SealBlock(index, block[:copy(block, source)])
	}
	return sealed
}

// Span is the range of a sealed blob whose blocks cover a range of its content.
type Span struct {
	Offset, Length int
	// SkippedSize is the number of content bytes in the first block that precede the range.
	SkippedSize int
}

// LocateRange returns the blocks that cover length bytes of content from offset.
func (c *Cipher) LocateRange(offset, length int) Span {
	firstIndex, lastIndex := offset/model.BlockContentSize, max(offset+length-1, offset)/model.BlockContentSize
	start := firstIndex * model.SealedBlockSize
	end := min((lastIndex+1)*model.SealedBlockSize, model.ComputeSealedSize(c.contentSize))
	return Span{Offset: start, Length: end - start, SkippedSize: offset % model.BlockContentSize}
}

// Open replaces the blocks of span by their content, in the same memory. The content starts at
// blocks[0] and includes the skipped bytes. It fails with model.CodeBlobCorrupt.
func (c *Cipher) Open(span Span, blocks []byte) ([]byte, error) {
	if len(blocks) != span.Length {
		return nil, model.Errorf(model.CodeBlobCorrupt,
			"the sealed range has %d bytes, expected %d", len(blocks), span.Length)
	}
	contentSize := 0
	for start := 0; start < len(blocks); start += model.SealedBlockSize {
		block := blocks[start:min(start+model.SealedBlockSize, len(blocks))]
		content, err := c.OpenBlock((span.Offset+start)/model.SealedBlockSize, block)
		if err != nil {
			return nil, err
		}
		contentSize += copy(blocks[contentSize:], content)
	}
	return blocks[:contentSize], nil
}
