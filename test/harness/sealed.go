package harness

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/seal"
)

// readDataKeys returns the data keys that the cluster secret unwraps from the disk of any data node.
func (c *Cluster) readDataKeys() map[model.DataKeyID]*model.DataKey {
	c.t.Helper()
	credentials, err := rpc.LoadCredentials(c.Dev.GetSecretPath())
	require.NoError(c.t, err)
	keys := map[model.DataKeyID]*model.DataKey{}
	for _, name := range c.ListNames(RoleData) {
		paths, err := filepath.Glob(filepath.Join(c.Dev.GetNodeDirectory(name), "*.key"))
		require.NoError(c.t, err)
		for _, path := range paths {
			wrapped, _ := os.ReadFile(path) // A running node may have removed the file.
			for _, wrapper := range seal.NewWrappers(credentials.GetSecrets()) {
				if key, err := wrapper.UnwrapKey(wrapped); err == nil {
					keys[key.ID] = &key
				}
			}
		}
	}
	return keys
}

// decryptRecords returns a segment file with the content of each sealed block in the place of its
// ciphertext. It follows package seal's comment and verifies nothing, so it also decrypts damaged blocks.
func decryptRecords(file []byte, keys map[model.DataKeyID]*model.DataKey) []byte {
	const magic, headerSize, sizeOffset, nameLengthsSize = "\xb1PS\x02", 40, 24, 4
	decrypted := slices.Clone(file)
	for rest := decrypted; ; rest = rest[len(magic):] {
		start := bytes.Index(rest, []byte(magic))
		if start < 0 || len(rest) < start+headerSize {
			return decrypted
		}
		rest = rest[start:]
		size := int(binary.LittleEndian.Uint32(rest[sizeOffset:]))
		labelOffset := headerSize + size + 4*((size-1)/model.SealedBlockSize)
		if size < model.SealTagSize || labelOffset+nameLengthsSize > len(rest) {
			continue
		}
		label := rest[labelOffset:]
		nameEnd := nameLengthsSize + int(binary.LittleEndian.Uint16(label)) + int(binary.LittleEndian.Uint16(label[2:]))
		blobSeal, err := seal.ParseSeal(label[min(nameEnd, len(label)):])
		if err != nil || keys[blobSeal.Key] == nil {
			continue
		}
		cipher := seal.NewCipher(keys[blobSeal.Key], blobSeal, model.ComputeContentSize(size))
		// GCM encrypts in counter mode, so sealing a ciphertext gives its content.
		for index, block := range slices.Collect(slices.Chunk(rest[headerSize:][:size], model.SealedBlockSize)) {
			cipher.SealBlock(index, block[:max(0, len(block)-model.SealTagSize)])
		}
	}
}
