package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/uncached"
)

// agePrefix begins every encrypted file and frame, and no unencrypted one.
const agePrefix = "age-encryption.org/"

var (
	errNoRecoveryKey    = errors.New("it is encrypted; pass --recovery-key")
	errOtherRecoveryKey = errors.New("it is encrypted to another recovery key")
)

// PublicKey encrypts backups. It holds one or more recipients of the age format.
type PublicKey struct {
	recipients []age.Recipient
	text       string
}

// getText returns the empty string if k is nil.
func (k *PublicKey) getText() string {
	if k == nil {
		return ""
	}
	return k.text
}

// RecoveryKey decrypts backups. It holds one or more identities of the age format.
type RecoveryKey struct{ identities []age.Identity }

// GenerateKeys returns the texts of a new recovery key and of its public key.
func GenerateKeys() (recoveryKey, publicKey string, err error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", "", err
	}
	return identity.String(), identity.Recipient().String(), nil
}

// ParsePublicKey takes one key on each line.
func ParsePublicKey(text string) (*PublicKey, error) {
	recipients, err := age.ParseRecipients(strings.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("expected a public key that begins with age1: %w", err)
	}
	return &PublicKey{recipients, strings.TrimSpace(text)}, nil
}

// ParseRecoveryKey takes one key on each line.
func ParseRecoveryKey(text string) (*RecoveryKey, error) {
	identities, err := age.ParseIdentities(strings.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("expected a recovery key that begins with AGE-SECRET-KEY: %w", err)
	}
	return &RecoveryKey{identities}, nil
}

// encryptBytes returns content itself if key is nil.
func encryptBytes(content []byte, key *PublicKey) ([]byte, error) {
	if key == nil {
		return content, nil
	}
	reader, err := age.EncryptReader(bytes.NewReader(content), key.recipients...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func decryptBytes(stored []byte, key *RecoveryKey) ([]byte, error) {
	reader, err := openDecrypted(bytes.NewReader(stored), int64(len(stored)), key)
	if reader == nil {
		return stored, err
	}
	return io.ReadAll(reader)
}

// openDecrypted returns nil if stored is not encrypted. key may be nil.
func openDecrypted(stored io.ReaderAt, storedSize int64, key *RecoveryKey) (*io.SectionReader, error) {
	prefix, err := io.ReadAll(io.NewSectionReader(stored, 0, int64(len(agePrefix))))
	if err != nil || string(prefix) != agePrefix {
		return nil, err
	}
	if key == nil {
		return nil, errNoRecoveryKey
	}
	reader, size, err := age.DecryptReaderAt(stored, storedSize, key.identities...)
	if _, isOtherKey := errors.AsType[*age.NoIdentityMatchError](err); isOtherKey {
		return nil, errOtherRecoveryKey
	} else if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return io.NewSectionReader(reader, 0, size), nil
}

// encryptedFS encrypts and decrypts the index files of the backup in backupDirectory. The manifest, which
// has only sizes and checksums, stays readable.
type encryptedFS struct {
	vfs.FS
	backupDirectory string
	publicKey       *PublicKey
	recoveryKey     *RecoveryKey
}

// newEncryptingFS also encrypts to a key that exists only in memory. The copy can thus be read back and
// verified, although no plaintext reaches the disk and the host lacks the recovery key.
func newEncryptingFS(backupDirectory string, key *PublicKey) (vfs.FS, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	return encryptedFS{
		FS: uncached.Wrap(vfs.Default), backupDirectory: backupDirectory,
		publicKey:   &PublicKey{recipients: append([]age.Recipient{identity.Recipient()}, key.recipients...)},
		recoveryKey: &RecoveryKey{[]age.Identity{identity}},
	}, nil
}

func (e encryptedFS) isIndexFile(path string) bool {
	return filepath.Dir(path) == filepath.Join(e.backupDirectory, "index")
}

func (e encryptedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := e.FS.Create(path, category)
	if err != nil || e.publicKey == nil || !e.isIndexFile(path) {
		return file, err
	}
	writer, err := age.Encrypt(file, e.publicKey.recipients...)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return encryptingFile{file, writer}, nil
}

func (e encryptedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := e.FS.Open(path, options...)
	if err != nil || !e.isIndexFile(path) {
		return file, err
	}
	var reader *io.SectionReader
	info, err := file.Stat()
	if err == nil {
		reader, err = openDecrypted(file, info.Size(), e.recoveryKey)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", path, err), file.Close())
	} else if reader == nil {
		return file, nil
	}
	return decryptedFile{file, reader, resizedInfo{info, reader.Size()}}, nil
}

func (e encryptedFS) Stat(path string) (vfs.FileInfo, error) {
	if !e.isIndexFile(path) {
		return e.FS.Stat(path)
	}
	file, err := e.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

type encryptingFile struct {
	vfs.File
	writer io.WriteCloser
}

func (f encryptingFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

// Close syncs, because only it writes the last chunk.
func (f encryptingFile) Close() error { return errors.Join(f.writer.Close(), f.Sync(), f.File.Close()) }

type decryptedFile struct {
	vfs.File
	reader *io.SectionReader
	info   resizedInfo
}

func (f decryptedFile) Read(data []byte) (int, error) { return f.reader.Read(data) }

func (f decryptedFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.reader.ReadAt(data, offset)
	if count == len(data) && errors.Is(err, io.EOF) {
		return count, nil // Pebble takes io.EOF after a complete read for a failure.
	}
	return count, err
}

func (f decryptedFile) Stat() (vfs.FileInfo, error) { return f.info, nil }

// Fd hides the descriptor, which would give the encrypted bytes.
func (decryptedFile) Fd() uintptr { return vfs.InvalidFd }

type resizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i resizedInfo) Size() int64 { return i.size }
