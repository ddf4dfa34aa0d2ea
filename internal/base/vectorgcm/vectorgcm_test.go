package vectorgcm

import (
	"bytes"
	"crypto/cipher"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newCipherPair(t testing.TB, key *[KeySize]byte) (vector, standard cipher.AEAD) {
	if !isSupported {
		t.Skip("the processor lacks VAES or VPCLMULQDQ")
	}
	vector = New(key, minVectorBytes)
	require.IsType(t, &gcm{}, vector)
	return vector, newStandardGCM(key)
}

// requireStandardOutput seals and opens in place, with a key and a nonce that follow from seed.
func requireStandardOutput(t *testing.T, seed uint64, plaintext, additionalData []byte) {
	var key [KeySize]byte
	random := rand.New(rand.NewPCG(seed, 0))
	copy(key[:], generateBytes(random, KeySize))
	nonce := generateBytes(random, nonceSize)
	vector, standard := newCipherPair(t, &key)
	data := append(make([]byte, 0, len(plaintext)+tagSize), plaintext...)
	sealed := vector.Seal(data[:0], nonce, data, additionalData)
	require.True(t, bytes.Equal(standard.Seal(nil, nonce, plaintext, additionalData), sealed),
		"seed %d, %d bytes of plaintext, %d of additional data", seed, len(plaintext), len(additionalData))
	opened, err := vector.Open(sealed[:0], nonce, sealed, additionalData)
	require.NoError(t, err)
	require.True(t, bytes.Equal(plaintext, opened))
}

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func TestOutputEqualsThatOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sizes := []int{65_520, maxCallBytes - 1, maxCallBytes, maxCallBytes + groupBytes + 1, 8 << 20}
	for size := range 4 * groupBytes {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		// The offset varies the alignment.
		offset := random.IntN(64)
		data := generateBytes(random, offset+size)[offset:]
		requireStandardOutput(t, random.Uint64(), data, generateBytes(random, random.IntN(3*groupBytes)))
		requireStandardOutput(t, random.Uint64(), nil, data)
	}
}

func TestOpenRefusesEveryChangedBitAndLength(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	vector, _ := newCipherPair(t, &[KeySize]byte{1})
	nonce, additionalData := generateBytes(random, nonceSize), generateBytes(random, groupBytes+5)
	sealed := vector.Seal(nil, nonce, generateBytes(random, 2*groupBytes+21), additionalData)
	for _, input := range [][]byte{nonce, additionalData, sealed} {
		for bit := range 8 * len(input) {
			input[bit/8] ^= 1 << (bit % 8)
			destination := make([]byte, len(sealed))
			_, err := vector.Open(destination[:0], nonce, sealed, additionalData)
			require.ErrorIs(t, err, errAuthentication)
			require.Equal(t, make([]byte, len(sealed)), destination)
			input[bit/8] ^= 1 << (bit % 8)
		}
	}
	for size := range len(sealed) {
		_, err := vector.Open(nil, nonce, sealed[:size], additionalData)
		require.ErrorIs(t, err, errAuthentication)
	}
}

func FuzzSeal(f *testing.F) {
	f.Add(uint64(0), make([]byte, 2*groupBytes), bytes.Repeat([]byte{0xff}, 2*groupBytes+1))
	f.Fuzz(requireStandardOutput)
}

func BenchmarkSeal(b *testing.B) {
	vector, standard := newCipherPair(b, &[KeySize]byte{})
	data, nonce := make([]byte, 65_520, 65_536), make([]byte, nonceSize)
	for name, aead := range map[string]cipher.AEAD{"vector": vector, "standard": standard} {
		b.Run(name+"/plaintext", func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				aead.Seal(data[:0], nonce, data, nil)
			}
		})
		b.Run(name+"/additional-data", func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				aead.Seal(nil, nonce, nil, data)
			}
		})
	}
}
